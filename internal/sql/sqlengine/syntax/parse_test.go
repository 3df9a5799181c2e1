package syntax

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func mustParse(t *testing.T, text string) any {
	t.Helper()
	statement, err := Parse(text, Options{})
	if err != nil {
		t.Fatalf("Parse(%q): %v", text, err)
	}
	return statement.Node
}

func TestParseReadsTextAsMySQLDoes(t *testing.T) {
	for text, expected := range map[string]string{
		"a--b":             "`a` - -`b`",
		"1 -- b\n + 2 # d": "1 + 2",
		`1 LIKE 'x\%\\_'`:  `1 like 'x\\%\\_'`,
		"/*!40001 1 + */ /*!90000 2 + */ /*M!100100 3 + */ /*!100100 4 + */ 5": "1 + 5",
		"N'x' 'y' <> t.order":  "'xy' != `t`.`order`",
		"plan + copy MOD rank": "`plan` + `copy` % `rank`",
		"CONVERT(TRIM(SUBSTR(1 FROM 2 FOR 3)), DECIMAL(4, 2))": "cast(trim(both ' ' from substr(1, 2, 3)) as decimal(4, 2))",
	} {
		node, err := ParseExpression(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, ast.Format(node))
	}
	if node := mustParse(t, `/*M!999999\- enable the sandbox mode */ ;`); node != nil {
		t.Errorf("a comment parsed as %T, expected nil", node)
	}
}

func TestLiteralsOfTheSyntaxAreFixed(t *testing.T) {
	const format = "SELECT a, b FROM t WHERE CAST(a AS CHAR(%d)) = %d ORDER BY %d LIMIT %d"
	parsed, err := Parse(fmt.Sprintf(format, 1, 1, 1, 1), Options{ExtractsLiterals: true})
	require.NoError(t, err)
	for values, expected := range map[[4]any]bool{{1, 2, 1, 2}: true, {2, 1, 1, 1}: false, {1, 1, 2, 1}: false} {
		var shape lexer.Shape
		require.True(t, shape.AppendStatement(fmt.Sprintf(format, values[:]...), false))
		require.Equal(t, expected, parsed.AcceptsParameters(shape.Values), values)
	}
}

func TestParsePartitionClauses(t *testing.T) {
	expected := Partitioning{PartitionColumns: []string{"a", "b`"}, PartitionCount: 4, LastHashBits: 6, GroupName: "tg", CreatesGroup: true}
	actual := *mustParse(t, "CREATE TABLE tablegroup (tablegroup INT COMMENT 'PARTITION BY') ENGINE=InnoDB\n"+
		"/*!50100 PARTITION BY KEY (a, `b```) PARTITIONS 4 */ /*!99999 TABLEGROUP = `tg` AUTO_CREATE LAST_HASH_BITS = 6 */").(*CreateTable)
	if columnCount := len(actual.Columns); columnCount != 1 {
		t.Errorf("column count = %d, expected 1", columnCount)
	}
	if !reflect.DeepEqual(actual.Partitioning, expected) {
		t.Errorf("actual %+v, expected %+v", actual, expected)
	}
}

func TestParseOwnStatements(t *testing.T) {
	for text, expected := range map[string]any{
		"alter tablegroup tg merge partitions p3, 4":                        &AlterPartitions{GroupName: "tg", Action: MergePartitions, PartitionIDs: []uint64{3, 4}},
		"ALTER TABLEGROUP tg MOVE PARTITIONS p3 TO 'host:1'":                &AlterPartitions{GroupName: "tg", Action: MovePartitions, PartitionIDs: []uint64{3}, Store: "host:1"},
		"START TRANSACTION /*!40100 WITH CONSISTENT SNAPSHOT */, READ ONLY": &Begin{ReadOnly: true, ConsistentSnapshot: true},
		"COMMIT WORK AND CHAIN;":                                            &EndTransaction{IsCommit: true, Chain: true},
		"SHOW CLUSTER EVENTS AFTER 0 LIMIT 5":                               &ShowClusterEvents{HasAfterID: true, Limit: 5},
	} {
		if actual := mustParse(t, text); !reflect.DeepEqual(actual, expected) {
			t.Errorf("Parse(%q) = %+v, expected %+v", text, actual, expected)
		}
	}
}

func TestParseRefusals(t *testing.T) {
	for text, expected := range map[string]sqlerror.Code{
		"SELECT 'a":                               sqlerror.Syntax,
		"SELECT 1 /*! + 2":                        sqlerror.Syntax,
		"SELECT 1 // 2":                           sqlerror.Syntax,
		"SELECT 1\x00 + 1":                        sqlerror.Syntax,
		"SELECT 1; SELECT 2":                      sqlerror.Syntax,
		"SELECT * FROM a LEFT JOIN b":             sqlerror.Syntax,
		"SELECT (SELECT 1 INTO @a)":               sqlerror.Syntax,
		"SELECT 1 LIMIT 1 UNION SELECT 2":         sqlerror.Syntax,
		"DELETE FROM t WHERE":                     sqlerror.Syntax,
		"SELECT 1e999":                            sqlerror.IllegalValue,
		"DELETE IGNORE FROM t":                    sqlerror.NotSupported,
		"SELECT SUM(a) OVER (GROUPS 1 PRECEDING)": sqlerror.NotSupported,
		"CREATE TRIGGER t BEFORE INSERT ON u":     sqlerror.NotSupported,
		"COMMIT RELEASE":                          sqlerror.Syntax,
		"CREATE TABLE t (a INT) PARTITION BY KEY (a) PARTITIONS 0":       sqlerror.Syntax,
		"CREATE TABLE t (a INT) PARTITION BY HASH (a + 1)":               sqlerror.NotSupported,
		"SELECT " + strings.Repeat("(", MaxNestingDepth+1):               sqlerror.NestingTooDeep,
		"SELECT " + strings.Repeat("f(1,1)+", MaxExpressionTokens) + "1": sqlerror.NestingTooDeep,
		strings.Repeat("SELECT 1, 2 UNION ", MaxSetOperators+1):          sqlerror.NestingTooDeep,
		"SELECT " + strings.Repeat("?,", lexer.MaxParameterCount+1):      sqlerror.TooManyPlaceholders,
		"SELECT " + strings.Repeat("1,", MaxStatementTokens/2):           sqlerror.CapacityExceeded,
	} {
		if _, err := Parse(text, Options{}); !sqlerror.HasCode(err, expected) {
			t.Errorf("Parse(%.60q): error %v, expected code %d", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{
		"SELECT plan--1, 'a\\%' /*!40000 , ? */ FROM t FOR SHARE", "SET NAMES utf8 COLLATE utf8_bin", "DROP INDEX IF EXISTS i ON t",
		"CREATE TABLE t (a INT) PARTITION BY KEY (a) PARTITIONS 2 TABLEGROUP g", "ALTER TABLE t SPLIT INTO PARTITIONS 2 BY HOT VALUE (1, 'a')",
		"SHOW TOPOLOGY FROM d.t FOR VALUE (1)", "ROLLBACK TO SAVEPOINT `s`", "DO 1",
		"WITH c AS (SELECT 1) (SELECT a FROM c JOIN d USING (a) WHERE CAST(a AS CHAR(3)) = 'a' 'b') UNION SELECT 2 ORDER BY 1 LIMIT 3",
		"CASE WHEN TRIM(LEADING 'a' FROM b) NOT IN (1, 2) THEN NOW(3) + INTERVAL 1 DAY ELSE SUM(a) OVER (ORDER BY 1) END",
		"INSERT t (a) VALUES (1), (DEFAULT) AS n ON DUPLICATE KEY UPDATE a = VALUES(a)", "DELETE a.* FROM a, b WHERE c->'$' = 1",
		"ALTER TABLE t ADD c INT DEFAULT -1 FIRST, ADD UNIQUE GLOBAL INDEX i (c) COVERING (d), COMMENT 'e'",
		"LOAD DATA LOCAL INFILE 'f' INTO TABLE t FIELDS ENCLOSED BY '' IGNORE 1 LINES (a, @b) SET c = @b",
		"SELECT 1 FROM t USE INDEX (i) WHERE (a, b) IN ((SELECT a, b FROM u IGNORE KEY ()WHERE c > ALL (SELECT 1 LIMIT 1) LIMIT 2))",
	} {
		f.Add(seed, false)
	}
	f.Fuzz(func(t *testing.T, text string, hasANSIQuotes bool) {
		if _, err := Parse(text, Options{Mode: Mode{ANSIQuotes: hasANSIQuotes}}); err != nil {
			if _, hasCode := errors.AsType[*sqlerror.Error](err); !hasCode {
				t.Errorf("error without a MySQL code: %v", err)
			}
		}
		if node, err := ParseExpression(text); err == nil {
			require.NotEmpty(t, ast.Format(node))
		}
		if portable, err := FormatPortableQuery(text); err == nil {
			_, err = Parse(portable, Options{IsStored: true})
			require.NoError(t, err, portable)
		}
		var shape lexer.Shape
		options := Options{Mode: Mode{ANSIQuotes: hasANSIQuotes}, ExtractsLiterals: true}
		if parsed, err := Parse(text, options); err == nil && shape.AppendStatement(text, hasANSIQuotes) {
			require.True(t, parsed.AcceptsParameters(shape.Values))
		}
		node, err := ParseExpression(ast.QuoteString(text))
		if literal, ok := node.(*ast.Literal); !ok || literal.Value.Text() != text {
			t.Errorf("QuoteString(%q) parsed as %v, error %v", text, node, err)
		}
	})
}

func TestStoredLiteralMayExceedItsCharacterSet(t *testing.T) {
	for literal, expected := range map[string]string{"N'a😀'": "a😀", "_utf8mb3'é😀'": "é?", "_utf8'😀'": "?", "_ascii'aé'": "a?"} {
		_, err := Parse("SELECT "+literal, Options{})
		require.True(t, sqlerror.HasCode(err, sqlerror.InvalidCharacterString), literal)
		_, err = RestrictTableColumns("SELECT "+literal, nil)
		require.NoError(t, err)
		node, err := ParseExpression(literal)
		require.NoError(t, err)
		if introduced, isIntroduced := node.(*ast.Unary); isIntroduced {
			node = introduced.Operand
		}
		require.Equal(t, expected, node.(*ast.Literal).Value.Text())
	}
}
