package rowcodec

import (
	"compress/gzip"
	"embed"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
)

// Each file lists the characters whose weights differ from getDefaultWeights:
// gzip of (uvarint code point increment, byte length, big-endian 16-bit
// weights). TestWeightsMatchServer checks them against a server's WEIGHT_STRING
// function and can regenerate them.
//
//go:embed weights/*.gz
var weightFiles embed.FS

var (
	generalWeights       = &weightTable{name: "utf8mb4_general_ci"}
	unicode400Weights    = &weightTable{name: "utf8mb4_unicode_ci", isUCA: true}
	unicode520Weights    = &weightTable{name: "utf8mb4_unicode_520_ci", isUCA: true, hasSupplementary: true}
	unicode900Weights    = &weightTable{name: "utf8mb4_0900_ai_ci", isUCA: true, hasSupplementary: true, hasIdeographExtensions: true}
	latin1SwedishWeights = &weightTable{name: "latin1_swedish_ci"}
	latin1BinaryWeights  = &weightTable{name: "latin1_bin"}
)

// weightTable maps characters to collation weights. It is immutable after load.
type weightTable struct {
	name string
	// Unlisted characters have the implicit weights of the Unicode Collation Algorithm.
	isUCA bool
	// If false, all characters above U+FFFF are equal.
	hasSupplementary bool
	// CJK extensions B to E sort as ideographs rather than as unassigned characters.
	hasIdeographExtensions bool

	once      sync.Once
	firstPage [256]string
	listed    map[rune]string
}

func (t *weightTable) load() *weightTable {
	t.once.Do(func() {
		data, err := readWeightFile(t.name)
		if err != nil {
			panic(fmt.Sprintf("read the embedded weights of %s: %v", t.name, err))
		}
		t.listed = map[rune]string{}
		for character := rune(0); len(data) > 0; {
			increment, length := binary.Uvarint(data)
			end := length + 1 + int(data[length])
			character += rune(increment)
			t.listed[character], data = aliasString(data[length+1:end]), data[end:]
		}
		for character := range rune(len(t.firstPage)) {
			t.firstPage[character] = t.findWeights(character, new([4]byte))
		}
	})
	return t
}

func readWeightFile(name string) ([]byte, error) {
	file, err := weightFiles.Open("weights/" + name + ".gz")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// getWeights returns the weights of character, which may alias scratch.
func (t *weightTable) getWeights(character rune, scratch *[4]byte) string {
	if uint32(character) < uint32(len(t.firstPage)) {
		return t.firstPage[character]
	}
	return t.findWeights(character, scratch)
}

func (t *weightTable) findWeights(character rune, scratch *[4]byte) string {
	if weights, ok := t.listed[character]; ok {
		return weights
	}
	return t.getDefaultWeights(character, scratch)
}

func (t *weightTable) getDefaultWeights(character rune, scratch *[4]byte) string {
	if character > 0xffff && !t.hasSupplementary {
		return "\xff\xfd"
	}
	if !t.isUCA {
		return aliasString(binary.BigEndian.AppendUint16(scratch[:0], uint16(character)))
	}
	base := uint32(0xfbc0)
	switch {
	case character >= 0x4e00 && character <= 0x9fa5:
		base = 0xfb40
	case character >= 0x3400 && character <= 0x4db5, t.hasIdeographExtensions && character >= 0x20000 && character <= 0x2cea1:
		base = 0xfb80
	}
	code := uint32(character)
	return aliasString(binary.BigEndian.AppendUint32(scratch[:0], (base+code>>15)<<16|code&0x7fff|0x8000))
}
