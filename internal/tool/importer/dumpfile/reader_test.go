package dumpfile

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const exampleFile = "\uFEFF/*!40101 SET NAMES binary*/;\r\n/*!40103 SET TIME_ZONE='+00:00' */;\n\n" +
	"INSERT INTO `t` VALUES\n(1,\"a\\nINSERT \\\"\\\\\\0\\%\",NULL),\n(-2.5e3,'it''s',0x00FF);\n" +
	"-- comment\nREPLACE INTO `t``` (`a`, `b```) VALUES(18446744073709551615,CONVERT(\"{}\" USING UTF8MB4))\n,(0,_binary \"\")\n;"

func readRange(content string, start, end int64) (rows []string, _ error) {
	input := strings.NewReader(content)
	reader := NewReader(input)
	if _, err := reader.ReadSettings(); err != nil {
		return nil, err
	} else if err := reader.SkipTo(input, start); err != nil {
		return nil, err
	}
	err := reader.ReadRows(end, func(row []rowcodec.Value) error {
		rows = append(rows, fmt.Sprintf("%v%q", reader.ColumnNames, row))
		return nil
	})
	return rows, err
}

func TestReadsEachFormOfLiteral(t *testing.T) {
	settings, err := NewReader(strings.NewReader(exampleFile)).ReadSettings()
	require.NoError(t, err)
	require.Equal(t, Settings{CharacterSet: "binary", TimeZone: "+00:00"}, settings)
	rows, err := readRange(exampleFile, 0, math.MaxInt64)
	require.NoError(t, err)
	require.Equal(t, []string{
		`[]["1" "a\nINSERT \"\\\x00\\%" "NULL"]`, `[]["-2.5e3" "it's" "\x00\xff"]`, "[a b`][\"18446744073709551615\" \"{}\"]", "[a b`][\"0\" \"\"]",
	}, rows)
}

func TestRefusesOtherContent(t *testing.T) {
	const insert = "INSERT INTO `t` VALUES "
	for content, expected := range map[string]string{
		insert + "(1),\n":                                   "ends inside a statement",
		insert + "(\"a\nb\");":                              "does not end in its line",
		insert + "(NOW());":                                 "expected a literal",
		insert + "(0x0);":                                   "odd length",
		insert + "(1); DROP t;":                             "expected INSERT",
		insert + "(1);" + insert + "(2);":                   "expected INSERT",
		insert + "(1);\nSET NAMES latin1;":                  "expected INSERT",
		"/*!40101 SET SQL_MODE='NO_BACKSLASH_ESCAPES'*/;\n": "unsupported statement",
	} {
		_, err := readRange(content, 0, math.MaxInt64)
		require.ErrorContains(t, err, expected, content)
	}
}

// Two ranges must have each row of a valid file once, and one of them must report an invalid file.
func FuzzRangesEqualTheWholeFile(f *testing.F) {
	for offset := range len(exampleFile) {
		f.Add(exampleFile, uint16(offset))
	}
	f.Fuzz(func(t *testing.T, content string, offset uint16) {
		expected, err := readRange(content, 0, math.MaxInt64)
		first, firstErr := readRange(content, 0, int64(offset))
		second, secondErr := readRange(content, int64(offset), math.MaxInt64)
		if require.Equal(t, err != nil, firstErr != nil || secondErr != nil); err == nil {
			require.Equal(t, expected, append(first, second...))
		}
	})
}
