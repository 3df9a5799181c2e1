package mysqlserver

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// resultEncoding is the collation id of a single-byte character set to which results are
// converted from UTF-8. Zero means no conversion.
type resultEncoding uint16

const (
	encodingLatin1 resultEncoding = 8
	encodingASCII  resultEncoding = 11
)

var latin1Collation, _ = rowcodec.LookupCollation("latin1_bin") // It is built in.

// setResultCharacterSet implements Client.SetResultCharacterSet.
func (s *packetStream) setResultCharacterSet(name string) {
	s.encoding = map[string]resultEncoding{"latin1": encodingLatin1, "ascii": encodingASCII}[name]
}

// encodeText writes "?" for a character that the character set lacks, as MySQL does.
func (e resultEncoding) encodeText(text string) string {
	if e == 0 {
		return text
	}
	return string(latin1Collation.EncodeText(strings.Map(func(character rune) rune {
		if character >= utf8.RuneSelf && (e == encodingASCII || !latin1Collation.CanRepresent(string(character))) {
			return '?'
		}
		return character
	}, text)))
}

func (e resultEncoding) encodeValue(value rowcodec.Value) rowcodec.Value {
	if value.Kind() == rowcodec.KindString || value.Kind() == rowcodec.KindEnum {
		return rowcodec.NewString(e.encodeText(value.Text()))
	}
	return value
}

func (e resultEncoding) encodeColumns(set *ColumnSet) *ColumnSet {
	if e == 0 || len(set.columns) == 0 {
		return set
	}
	columns := slices.Clone(set.columns)
	for index := range columns {
		c := &columns[index]
		for _, name := range []*string{&c.Database, &c.Table, &c.OriginalTable, &c.Name, &c.OriginalName} {
			*name = e.encodeText(*name)
		}
		if c.CollationID != binaryCollationID {
			c.CollationID, c.Length = uint16(e), c.Length/utf8.UTFMax
		}
	}
	return NewColumnSet(columns)
}
