package rowcodec

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

var updateGolden = flag.Bool("update-golden", false, "rewrite testdata/encodings.txt; a changed line is a change of the on-disk format")

func TestGoldenEncodings(t *testing.T) {
	var actual strings.Builder
	write := func(name string, columnType *protocol.ColumnType, literals ...string) {
		schema := compileTable(t, newTestTable(2, findType("BIGINT"), columnType))
		for _, literal := range literals {
			row := convertRow(t, schema, "88", literal)
			encoded, _ := schema.AppendRow(nil, row)
			fmt.Fprintf(&actual, "%s %s\n  key %x\n  row %x\n  hash %x\n", name, literal, schema.AppendKey(nil, row), encoded,
				compileTable(t, newTestTable(1, columnType)).AppendHashPrefix(nil, row[1:])[4:])
		}
	}
	for _, line := range []string{
		"BIGINT|0|-1|255|256|-257|-9223372036854775808", "BIGINT UNSIGNED|18446744073709551615", "DECIMAL(5,2)|0|-1.5|120",
		"DECIMAL(50,20)|120.5", "FLOAT|-1.5", "DOUBLE|1e300", "VARBINARY(40)|0x610062", "ENUM('new','Paid','7')|'paid'",
		"DATE|'2024-02-29'", "DATETIME(3)|'1969-12-31 23:59:58.25'", "TIME(1)|'-1:02:03.4'",
	} {
		fields := strings.Split(line, "|")
		write(fields[0], findType(fields[0]), fields[1:]...)
	}
	for _, collation := range collations[1:] {
		literal := map[int]string{1: "'a b '", 3: "'aß 漢 '", 4: "'aß 漢😀 '"}[collation.MaxCharacterBytes]
		write(collation.Name, &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_VARCHAR, Length: 9, Collation: collation.Name}, literal)
	}
	const path = "testdata/encodings.txt"
	if *updateGolden {
		if err := os.WriteFile(path, []byte(actual.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(path); err != nil || string(expected) != actual.String() {
		t.Errorf("encodings differ from %s (%v):\n%s", path, err, actual.String())
	}
}

func TestSpellingsOfOneKey(t *testing.T) {
	for _, test := range []struct{ columnType, stored, matching, none, unroutable string }{
		{"BIGINT", "7", "7|'7'|'007'|7.0|7e0|' 7'|0x07", "7.5|'7.1'|NULL|9223372036854775808", "'7abc'|''|9007199254740992e0"},
		{"BIGINT UNSIGNED", "18446744073709551615", "'18446744073709551615'|18446744073709551615.0", "-1|18446744073709551616", "1.8446744073709552e19"},
		{"TINYINT", "127", "127", "128|383|-129", "'x'"},
		{"VARCHAR(40)", "'Cafe'", "'cafe'|'CAFÉ'|'café  '|0x63616665", "NULL", "7|0|0xA1"},
		{"VARBINARY(40)", "0xA1", "0xA1|'\xa1'", "NULL", "161"},
		{"DATE", "'2024-02-29'", "20240229|'24/2/29'|'2024-02-29 00:00:00'", "NULL", "'2023-02-29'"},
	} {
		schema := compileTable(t, newTestTable(1, findType(test.columnType)))
		storedKey := schema.AppendKey(nil, convertRow(t, schema, test.stored))
		for expected, literals := range []string{MatchKey: test.matching, MatchNone: test.none, MatchUnroutable: test.unroutable} {
			for literal := range strings.SplitSeq(literals, "|") {
				value, match := schema.Columns[0].ConvertKey(parseLiteral(t, literal))
				if match != KeyMatch(expected) || match == MatchKey && !bytes.Equal(schema.AppendKey(nil, []Value{value}), storedKey) {
					t.Errorf("%s = %s gives %q and match %d, expected %s and match %d", test.columnType, literal, value, match, test.stored, expected)
				}
			}
		}
	}
}

func TestHashesIgnoreWidthAndScale(t *testing.T) {
	for _, names := range [][]string{{"TINYINT", "BIGINT", "BIGINT UNSIGNED"}, {"DECIMAL(5,2)", "DECIMAL(50,20)"}, {"CHAR(4)", "VARCHAR(40)"}} {
		var keys []string
		for _, name := range names {
			schema := compileTable(t, newTestTable(1, findType(name)))
			keys = append(keys, string(schema.AppendKey(nil, convertRow(t, schema, "100"))))
		}
		if len(slices.Compact(keys)) != 1 {
			t.Errorf("the keys of 100 differ between %v", names)
		}
	}
}

func checkKeyOrder(t *rapid.T, left, right []byte, expected int) {
	if bytes.Compare(left, right) != expected || expected != 0 && (bytes.HasPrefix(left, right) || bytes.HasPrefix(right, left)) {
		t.Fatalf("keys %x and %x: expected order %d and neither a prefix of the other", left, right, expected)
	}
}

func drawExact(t *rapid.T) Value {
	switch rapid.IntRange(0, 2).Draw(t, "kind") {
	case 0:
		return NewInt(rapid.Int64().Draw(t, "int"))
	case 1:
		return NewUint(rapid.Uint64().Draw(t, "uint"))
	}
	coefficient := big.NewInt(rapid.Int64().Draw(t, "coefficient"))
	return NewBigDecimal(coefficient.Mul(coefficient, big.NewInt(rapid.Int64().Draw(t, "factor"))), rapid.IntRange(0, 25).Draw(t, "scale"))
}

func parseRational(value Value) *big.Rat {
	number, _ := new(big.Rat).SetString(value.String())
	return number
}

func TestNumberKeysPreserveOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var anyType Type
		left, right := drawExact(t), drawExact(t)
		expected := parseRational(left).Cmp(parseRational(right))
		if order, _ := Compare(left, right, nil); order != expected {
			t.Fatalf("Compare(%s, %s) = %d", left, right, order)
		}
		if left.kind.IsInteger() && right.kind.IsInteger() {
			checkKeyOrder(t, anyType.AppendKey(nil, left), anyType.AppendKey(nil, right), expected)
		}
		checkKeyOrder(t, anyType.AppendKey(nil, left.Rescale(25)), anyType.AppendKey(nil, right.Rescale(right.Scale())), expected)
		left, right = NewDouble(rapid.Float64().Draw(t, "left")), NewDouble(rapid.Float64().Draw(t, "right"))
		checkKeyOrder(t, anyType.AppendKey(nil, left), anyType.AppendKey(nil, right), anyType.Compare(left, right))
	})
}

func TestStringKeysPreserveOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		texts := rapid.StringOfN(rapid.RuneFrom([]rune("  \x00\x01\t\u00a0aAß漢😀")), 0, 4, -1)
		for _, collation := range collations {
			left, right := texts.Draw(t, "left"), texts.Draw(t, "right")
			getWeights := func(text string) (weights []byte) {
				for _, character := range text {
					weights = collation.AppendWeights(weights, character)
				}
				for collation.PadSpace && len(weights) < 64 {
					weights = collation.AppendWeights(weights, ' ')
				}
				return weights
			}
			expected := bytes.Compare(getWeights(left), getWeights(right))
			checkKeyOrder(t, collation.AppendKey(nil, left), collation.AppendKey(nil, right), expected)
			if order := collation.Compare(left, right); order != expected {
				t.Fatalf("%s orders %q and %q as %d", collation.Name, left, right, order)
			}
		}
	})
}

func TestExactArithmetic(t *testing.T) {
	type operation struct {
		actual   func(left, right Value) (Value, error)
		expected func(result, left, right *big.Rat) *big.Rat
	}
	rapid.Check(t, func(t *rapid.T) {
		left, right := drawExact(t), drawExact(t)
		for _, operation := range []operation{{Add, (*big.Rat).Add}, {Subtract, (*big.Rat).Sub}, {Multiply, (*big.Rat).Mul}} {
			expected := operation.expected(new(big.Rat), parseRational(left), parseRational(right))
			kind := GetArithmeticKind(left.kind, right.kind)
			overflows := kind == KindInt && !expected.Num().IsInt64() || kind == KindUint && !expected.Num().IsUint64()
			actual, err := operation.actual(left, right)
			if (err != nil) != overflows || err == nil && (actual.kind != kind || parseRational(actual).Cmp(expected) != 0) {
				t.Fatalf("%s and %s give %s, %v; expected %s", left, right, actual, err, expected)
			}
		}
		if right.IsTrue() {
			actual, _ := Divide(left, right)
			expected, _ := ParseDecimal(new(big.Rat).Quo(parseRational(left), parseRational(right)).FloatString(left.Scale() + 4))
			if actual != expected {
				t.Fatalf("%s / %s = %s, expected %s", left, right, actual, expected)
			}
			quotient := new(big.Rat).Quo(parseRational(left), parseRational(right))
			quotient.SetInt(new(big.Int).Quo(quotient.Num(), quotient.Denom()))
			expectedRemainder := new(big.Rat).Sub(parseRational(left), quotient.Mul(quotient, parseRational(right)))
			if remainder, _ := Modulo(left, right); parseRational(remainder).Cmp(expectedRemainder) != 0 {
				t.Fatalf("%s %% %s = %s, expected %s", left, right, remainder, expectedRemainder)
			}
		}
	})
	_, err := IntegerDivide(NewInt(math.MinInt64), NewInt(-1))
	if !sqlerror.HasCode(err, sqlerror.ArithmeticOverflow) {
		t.Errorf("math.MinInt64 DIV -1 returns the error %v, expected an overflow", err)
	}
}

func TestIndexEntries(t *testing.T) {
	table := newTestTable(2, findType("BIGINT"), findType("VARCHAR(40)"), findType("INT"))
	table.Indexes = []*protocol.Index{{Id: 101, ColumnIds: []uint32{1, 2, 3}, Unique: true}, {Id: 102, ColumnIds: []uint32{1, 3}}}
	schema := compileTable(t, table)
	for _, literal := range []string{"5", "NULL"} {
		row := convertRow(t, schema, "-88", "'Ab'", literal)
		rowKey := schema.AppendKey(nil, row)
		for _, index := range schema.Indexes {
			key, isUnique := schema.AppendIndexKey(nil, index, row)
			keyRange := schema.NewRange(index, row[:1], Bound{}, Bound{})
			id, _ := GetIndexID(table.Layout, key)
			if isUnique != (index.Unique && literal != "NULL") || schema.FindIndex(id) != index ||
				!bytes.Equal(schema.AppendRowKey(nil, key, schema.GetIndexValue(rowKey)), rowKey) ||
				!bytes.Equal(keyRange.Prefix, key[:12]) || !bytes.HasPrefix(key[13:], keyRange.Lower) {
				t.Errorf("index %d has entry %x (unique %t) in range %x for row key %x", index.ID, key, isUnique, keyRange, rowKey)
			}
		}
		encoded, _ := schema.AppendRow(nil, row)
		fromKey, isKeyComplete := schema.DecodePartitionValues(rowKey, nil)
		fromRow, isRowComplete := schema.DecodePartitionValues(rowKey, encoded)
		if !slices.Equal(fromKey, row[:1]) || isKeyComplete || !slices.Equal(fromRow, row[:2]) || !isRowComplete {
			t.Errorf("partition values are %v from the key and %v from the row", fromKey, fromRow)
		}
	}
}

func TestRequestPathDoesNotAllocate(t *testing.T) {
	schema := compileTable(t, newTestTable(2, findType("BIGINT"), findType("VARCHAR(40)"), findType("DECIMAL(5,2)"), findType("DATETIME")))
	inputs := []Value{NewUint(math.MaxInt64), NewString("Ab 漢"), NewString("12.345"), NewString("2024-02-29 10:00:00")}
	row, buffer := make([]Value, len(inputs)), make([]byte, 0, 256)
	if count := testing.AllocsPerRun(10, func() {
		for index, input := range inputs {
			row[index], _ = schema.Columns[index].Convert(input, 1)
			row[index].AppendText(buffer)
		}
		schema.AppendKey(buffer, row)
		encoded, _ := schema.AppendRow(buffer, row)
		row, _ = schema.DecodeRow(row[:0], encoded)
	}); count != 0 {
		t.Errorf("%v allocations, expected none", count)
	}
}
