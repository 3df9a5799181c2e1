package sqlengine

import (
	"slices"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// loginCharacterSets lists, as inclusive ranges, the collation ids of MySQL that a login may name.
// Zero asks for the server's default.
var loginCharacterSets = map[string][][2]uint16{
	"utf8mb4": {{0, 0}, {45, 46}, {224, 247}, {255, 323}},
	"utf8mb3": {{33, 33}, {76, 76}, {83, 83}, {192, 215}, {223, 223}},
	"latin1":  {{5, 5}, {8, 8}, {15, 15}, {31, 31}, {47, 49}, {94, 94}},
	"ascii":   {{11, 11}, {65, 65}},
	"binary":  {{63, 63}},
}

// lookupLoginCollation returns the default of its character set for a collation that hotsplit lacks.
//
// It refuses other character sets. A client escapes values for the one that it named, and in GBK,
// Big5 or Shift JIS the second byte of a character can be a backslash, which UTF-8 reads as an escape.
func lookupLoginCollation(id uint16) (*rowcodec.Collation, error) {
	for _, collation := range rowcodec.ListCollations() {
		if collation.ID == id {
			return collation, nil
		}
	}
	for name, ranges := range loginCharacterSets {
		if slices.ContainsFunc(ranges, func(ids [2]uint16) bool { return ids[0] <= id && id <= ids[1] }) {
			return rowcodec.LookupCharacterSet(name)
		}
	}
	return nil, sqlerror.New(sqlerror.UnknownCharacterSet,
		"the client's character set (collation id %d) is not supported; connect with utf8mb4", id)
}

// CheckClientText refuses a statement or a string parameter that cannot be read as UTF-8.
// Converting it instead would corrupt the binary values that clients send as strings.
func (s *Session) CheckClientText(text []byte) error {
	if !s.settings.isSingleByteClient || !slices.ContainsFunc(text, func(b byte) bool { return b >= utf8.RuneSelf }) {
		return nil
	}
	return s.FailStatement(syntax.NewUnsupportedError(
		"non-ASCII input in the character set %s; connect with utf8mb4, as with --default-character-set=utf8mb4",
		s.settings.clientCharacterSet))
}

func (s *settings) setClientCharacterSet(name string) {
	s.clientCharacterSet, s.isSingleByteClient = name, name == "latin1" || name == "ascii"
}

// setCharacterSet assigns character_set_client, character_set_connection or character_set_results.
func (s *settings) setCharacterSet(variable string, value rowcodec.Value) error {
	if value.IsNull() && variable == "character_set_results" {
		s.resultCharacterSet = ""
		return nil
	}
	collation, err := rowcodec.LookupCharacterSet(value.String())
	switch {
	case err != nil:
	case variable == "character_set_client":
		s.setClientCharacterSet(collation.CharacterSet)
	case variable == "character_set_results":
		s.resultCharacterSet = collation.CharacterSet
	default:
		s.collation = collation
	}
	return err
}

func (s *settings) hasBinaryResults() bool { return s.resultCharacterSet == "binary" }

// hasBinaryCharacterSet reports whether the client sends or receives latin1 values in latin1 instead of UTF-8.
func (s *settings) hasBinaryCharacterSet() bool {
	return s.collation == rowcodec.BinaryCollation || s.hasBinaryResults()
}

// encodeResultRow returns the values of fields in row. With hasBinaryResults, each is in the character set of its field.
func (s *settings) encodeResultRow(fields []scalar.Field, row []rowcodec.Value) []rowcodec.Value {
	if row = row[:len(fields)]; !s.hasBinaryResults() {
		return row
	}
	encoded := slices.Clone(row)
	for index, field := range fields {
		if field.Collation != nil && field.Collation.CharacterSet == "latin1" && row[index].Kind().IsString() {
			encoded[index] = rowcodec.NewBytes(field.Collation.EncodeText(row[index].Text()))
		}
	}
	return encoded
}

func (s *Session) reportCharacterSet() {
	if s.options.SetResultCharacterSet != nil {
		s.options.SetResultCharacterSet(s.settings.resultCharacterSet)
	}
}
