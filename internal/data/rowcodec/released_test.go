package rowcodec

import (
	"crypto/sha256"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Replicas of different releases run Convert on the same log entries. The file has the digests
// of the results and error messages of commit f897b38, and must never be regenerated.
func TestConvertMatchesFirstRelease(t *testing.T) {
	var values []Value
	for _, literal := range testLiterals {
		values = append(values, parseLiteral(t, literal))
	}
	for _, number := range []float64{59.99999999999999, 1.0000004999999, 20240229235959.9999, 0.1 + 0.2, math.Copysign(0, -1)} {
		values = append(values, NewDouble(number), NewDouble(-number), NewFloat(float32(number)))
	}
	var actual strings.Builder
	for _, target := range append(slices.Clone(testTypes),
		testType{"TIME", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TIME}},
		testType{"TIME(6)", &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_TIME, Scale: 6}},
	) {
		column, digest := compileTable(t, newTestTable(1, findType("INT"), target.definition)).Columns[1], sha256.New()
		for _, value := range values {
			converted, err := column.Convert(value, 1)
			fmt.Fprintf(digest, "%d %d %d %q %v\n", converted.kind, converted.scale, converted.number, converted.text, err)
		}
		fmt.Fprintf(&actual, "%x %s\n", digest.Sum(nil)[:8], target.sql)
	}
	expected, err := os.ReadFile("testdata/conversions-f897b38.txt")
	require.NoError(t, err)
	require.Equal(t, string(expected), actual.String())
}

// The first release stored a document's numbers as the client spelled them.
func TestJSONOfFirstReleaseEqualsNewJSON(t *testing.T) {
	const text = `{"a": 19.90, "b": [1e2, 0.12345678901234567890, 18446744073709551616, -0, 7]}`
	stored, err := NewJSON(text).ParseJSON()
	require.NoError(t, err)
	written, err := NewString(text).ParseJSON()
	require.NoError(t, err)
	require.Equal(t, written, stored)

	decimal, err := NewJSON("[19.90\t]").ParseJSON()
	require.NoError(t, err)
	require.Equal(t, "[19.90]", decimal.String())
}
