package rowcodec

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// DefaultCollationName applies where a definition names no collation.
const DefaultCollationName = "utf8mb4_general_ci"

// Collation orders strings. Text is always held as UTF-8; the character set
// only restricts which characters a column accepts.
type Collation struct {
	Name         string
	CharacterSet string
	// ID is MySQL's collation number.
	ID uint16
	// PadSpace means that strings compare as if padded with spaces to equal length.
	PadSpace bool
	// MaxCharacterBytes is the longest character of the character set in MySQL.
	MaxCharacterBytes int

	// Nil if each byte is its own weight.
	weights *weightTable
}

// BinaryCollation orders binary strings.
var BinaryCollation = &Collation{"binary", "binary", 63, false, 1, nil}

// collations lists the default collation of each character set first. Compiled
// expressions in the Raft log refer to its indexes, so new entries go at the end.
var collations = []*Collation{
	BinaryCollation,
	{"utf8mb4_general_ci", "utf8mb4", 45, true, 4, generalWeights},
	{"utf8mb4_bin", "utf8mb4", 46, true, 4, nil},
	{"utf8mb4_unicode_ci", "utf8mb4", 224, true, 4, unicode400Weights},
	{"utf8mb4_unicode_520_ci", "utf8mb4", 246, true, 4, unicode520Weights},
	{"utf8mb4_0900_ai_ci", "utf8mb4", 255, false, 4, unicode900Weights},
	{"utf8mb4_0900_bin", "utf8mb4", 309, false, 4, nil},
	{"utf8mb3_general_ci", "utf8mb3", 33, true, 3, generalWeights},
	{"utf8mb3_bin", "utf8mb3", 83, true, 3, nil},
	{"utf8mb3_unicode_ci", "utf8mb3", 192, true, 3, unicode400Weights},
	{"ascii_general_ci", "ascii", 11, true, 1, generalWeights},
	{"ascii_bin", "ascii", 65, true, 1, nil},
	{"latin1_swedish_ci", "latin1", 8, true, 1, latin1SwedishWeights},
	{"latin1_bin", "latin1", 47, true, 1, latin1BinaryWeights},
}

// ListCollations returns the supported collations. The caller must not modify them.
func ListCollations() []*Collation { return collations }

// LookupCollation returns a supported collation, or the default for "".
func LookupCollation(name string) (*Collation, error) {
	canonicalName := strings.Replace(strings.ToLower(name), "utf8_", "utf8mb3_", 1)
	if name == "" {
		canonicalName = DefaultCollationName
	}
	for _, collation := range collations {
		if collation.Name == canonicalName {
			return collation, nil
		}
	}
	return nil, sqlerror.New(sqlerror.UnknownCollation, "Unknown collation: '%.64s'; use a supported one such as %s or utf8mb4_bin", name, DefaultCollationName)
}

// LookupCharacterSet returns the default collation of a supported character set.
func LookupCharacterSet(name string) (*Collation, error) {
	for _, collation := range collations {
		if strings.EqualFold(collation.CharacterSet, name) || collation.CharacterSet == "utf8mb3" && strings.EqualFold(name, "utf8") {
			return collation, nil
		}
	}
	return nil, sqlerror.New(sqlerror.UnknownCharacterSet, "Unknown character set: '%.64s'; use utf8mb4, utf8mb3, ascii, latin1 or binary", name)
}

// CanRepresent reports whether text is valid in the collation's character set.
func (c *Collation) CanRepresent(text string) bool {
	switch c.CharacterSet {
	case "binary":
		return true
	case "utf8mb4":
		return utf8.ValidString(text)
	}
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		switch {
		case character < utf8.RuneSelf:
			return false
		case c.CharacterSet == "utf8mb3":
			return character > 0xffff
		case c.CharacterSet == "latin1" && character < 0x100:
			return decodeLatin1(byte(character)) != character
		case c.CharacterSet == "latin1":
			_, ok := charmap.Windows1252.EncodeRune(character)
			return !ok
		default:
			return true
		}
	})
}

// decodeLatin1 follows MySQL: Windows-1252, with its five gaps as control characters.
func decodeLatin1(code byte) rune {
	if character := charmap.Windows1252.DecodeByte(code); character != utf8.RuneError {
		return character
	}
	return rune(code)
}

// DecodeText returns a string value as UTF-8, taking the bytes of a binary
// string to be in the collation's character set.
func (c *Collation) DecodeText(value Value) string {
	if (value.kind != KindBytes && value.kind != KindHex) || c.CharacterSet != "latin1" {
		return value.text
	}
	var text []byte
	for _, code := range value.Bytes() {
		text = utf8.AppendRune(text, decodeLatin1(code))
	}
	return aliasString(text)
}

// EncodeText returns the bytes that MySQL holds for text in the collation's character set.
func (c *Collation) EncodeText(text string) []byte {
	if c.CharacterSet != "latin1" {
		return NewString(text).Bytes()
	}
	data := make([]byte, 0, len(text))
	for _, character := range text {
		code, ok := charmap.Windows1252.EncodeRune(character)
		if !ok {
			code = byte(character)
		}
		data = append(data, code)
	}
	return data
}

// Compare orders two strings.
func (c *Collation) Compare(left, right string) int {
	if left == right || c.weights == nil && !c.PadSpace {
		return strings.Compare(left, right)
	}
	// Most comparisons are decided by an ASCII character, without building keys.
	for c.weights != nil && left != "" && right != "" && left[0]|right[0] < utf8.RuneSelf {
		if left[0] != right[0] {
			firstPage := &c.weights.load().firstPage
			leftWeight, rightWeight := firstPage[left[0]], firstPage[right[0]]
			if len(leftWeight) != 2 || len(rightWeight) != 2 || leftWeight == firstPage[' '] || rightWeight == firstPage[' '] {
				break
			}
			if leftWeight != rightWeight {
				return strings.Compare(leftWeight, rightWeight)
			}
		}
		left, right = left[1:], right[1:]
	}
	var leftKey, rightKey [128]byte
	return bytes.Compare(c.AppendKey(leftKey[:0], left), c.AppendKey(rightKey[:0], right))
}

// In a key, each weight of the padding character is followed by one of these
// markers. The end of the string stands for endless padding, so it sorts
// between padding that precedes a lower weight and padding that precedes a
// higher one. Under NO PAD the padding weight is zero and none is lower.
const (
	markerBeforeLower  = 1
	markerEnd          = 2
	markerBeforeHigher = 3
)

// AppendKey appends the canonical encoding of text. Encodings compare as the
// strings do, and none is a prefix of another.
func (c *Collation) AppendKey(key []byte, text string) []byte {
	if c.weights == nil {
		return c.appendByteKey(key, text)
	}
	table := c.weights.load()
	padding := "\x00\x00"
	if c.PadSpace {
		padding = table.firstPage[' ']
	}
	paddingCount := 0
	var scratch [4]byte
	for _, character := range text {
		for weights := table.getWeights(character, &scratch); weights != ""; weights = weights[2:] {
			weight := weights[:2]
			if weight == padding {
				paddingCount++
				continue
			}
			for ; paddingCount > 0; paddingCount-- {
				key = append(key, padding[0], padding[1], getMarker(weight < padding))
			}
			key = append(key, weight[0], weight[1])
		}
	}
	return append(key, padding[0], padding[1], markerEnd)
}

func (c *Collation) appendByteKey(key []byte, text string) []byte {
	var padding byte
	if c.PadSpace {
		padding, text = ' ', strings.TrimRight(text, " ")
	}
	paddingCount := 0
	for index := range len(text) {
		weight := text[index]
		if weight == padding && c.PadSpace {
			paddingCount++
			continue
		}
		for ; paddingCount > 0; paddingCount-- {
			key = append(key, padding, getMarker(weight < padding))
		}
		if key = append(key, weight); weight == padding {
			key = append(key, markerBeforeHigher)
		}
	}
	return append(key, padding, markerEnd)
}

func getMarker(isNextLower bool) byte {
	if isNextLower {
		return markerBeforeLower
	}
	return markerBeforeHigher
}

// AppendWeights appends the collation weights of one character, big-endian.
// It appends nothing for a character that the collation ignores.
func (c *Collation) AppendWeights(buffer []byte, character rune) []byte {
	if c.weights == nil {
		return utf8.AppendRune(buffer, character)
	}
	var scratch [4]byte
	return append(buffer, c.weights.load().getWeights(character, &scratch)...)
}

// ReplaceMissingCharacters returns valid UTF-8 text with "?" for each character that the character set lacks.
func (c *Collation) ReplaceMissingCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if c.CanRepresent(string(character)) {
			return character
		}
		return '?'
	}, text)
}
