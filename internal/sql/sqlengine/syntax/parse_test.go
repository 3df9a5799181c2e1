package syntax

import (
	"errors"
	"reflect"
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func mustParse(t *testing.T, text string) any {
	t.Helper()
	statement, err := Parse(text, Mode{})
	if err != nil {
		t.Fatalf("Parse(%q): %v", text, err)
	}
	return statement.Node
}

func TestParseReadsTextAsMySQLDoes(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT a--b":            "select a - -b",
		"SELECT a -- b\n, c # d": "select a, c",
		`SELECT a LIKE 'x\%\\_'`: `select a like 'x\\%\\_'`,
		"SELECT /*!40001 a, */ /*!90000 b, */ /*M!100100 c, */ /*!100100 d, */ e": "select a, e",
		"SELECT a = N'x'":                                   "select a = 'x'",
		"SELECT a FROM t for  share;":                       "select a from t for update of for share ",
		"SELECT plan, copy FROM t file WHERE plan = 'plan'": "select `plan`, `copy` from t as `file` where `plan` = 'plan'",
	} {
		node := mustParse(t, text).(*ast.Select)
		for _, item := range node.SelectExprs {
			item.(*ast.AliasedExpr).InputExpression = ""
		}
		if actual := ast.String(node); actual != expected {
			t.Errorf("Parse(%q) = %s, expected %s", text, actual, expected)
		}
	}
	if node := mustParse(t, `/*M!999999\- enable the sandbox mode */ ;`); node != nil {
		t.Errorf("a comment parsed as %T, expected nil", node)
	}
}

func TestParsePartitionClauses(t *testing.T) {
	expected := CreateTable{PartitionColumns: []string{"a", "b`"}, PartitionCount: 4, LastHashBits: 6, GroupName: "tg", CreatesGroup: true}
	actual := *mustParse(t, "CREATE TABLE tablegroup (tablegroup INT COMMENT 'PARTITION BY') ENGINE=InnoDB\n"+
		"/*!50100 PARTITION BY KEY (a, `b```) PARTITIONS 4 */ /*!99999 TABLEGROUP = `tg` AUTO_CREATE LAST_HASH_BITS = 6 */").(*CreateTable)
	if columnCount := len(actual.Definition.TableSpec.Columns); columnCount != 1 {
		t.Errorf("column count = %d, expected 1", columnCount)
	}
	if actual.Definition = nil; !reflect.DeepEqual(actual, expected) {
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
		"SELECT 'a":          sqlerror.Syntax,
		"SELECT 1 /*! + 2":   sqlerror.Syntax,
		"SELECT 1 // 2":      sqlerror.Syntax,
		"SELECT 1\x00 + 1":   sqlerror.Syntax,
		"SELECT 1; SELECT 2": sqlerror.Syntax,
		"COMMIT RELEASE":     sqlerror.Syntax,
		"CREATE TABLE t (a INT) PARTITION BY KEY (a) PARTITIONS 0":       sqlerror.Syntax,
		"CREATE TABLE t (a INT) PARTITION BY HASH (a + 1)":               sqlerror.NotSupported,
		"SELECT " + strings.Repeat("(", MaxNestingDepth+1):               sqlerror.NestingTooDeep,
		"SELECT " + strings.Repeat("f(1,1)+", MaxExpressionTokens) + "1": sqlerror.NestingTooDeep,
		strings.Repeat("SELECT 1, 2 UNION ", MaxSetOperators+1):          sqlerror.NestingTooDeep,
		"SELECT " + strings.Repeat("?,", MaxParameterCount+1):            sqlerror.TooManyPlaceholders,
		"SELECT " + strings.Repeat("1,", MaxStatementTokens/2):           sqlerror.CapacityExceeded,
	} {
		if _, err := Parse(text, Mode{}); !sqlerror.HasCode(err, expected) {
			t.Errorf("Parse(%.60q): error %v, expected code %d", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{
		"SELECT plan--1, 'a\\%' /*!40000 , ? */ FROM t FOR SHARE", "SET NAMES utf8 COLLATE utf8_bin", "DROP INDEX IF EXISTS i ON t",
		"CREATE TABLE t (a INT) PARTITION BY KEY (a) PARTITIONS 2 TABLEGROUP g", "ALTER TABLE t SPLIT INTO PARTITIONS 2 BY HOT VALUE (1, 'a')",
		"SHOW TOPOLOGY FROM d.t FOR VALUE (1)", "ROLLBACK TO SAVEPOINT `s`", "DO 1",
	} {
		f.Add(seed, false)
	}
	f.Fuzz(func(t *testing.T, text string, hasANSIQuotes bool) {
		if _, err := Parse(text, Mode{ANSIQuotes: hasANSIQuotes}); err != nil {
			if _, hasCode := errors.AsType[*sqlerror.Error](err); !hasCode {
				t.Errorf("error without a MySQL code: %v", err)
			}
		}
		node, err := ParseExpression(QuoteString(text))
		if literal, ok := node.(*ast.SQLVal); !ok || string(literal.Val) != text {
			t.Errorf("QuoteString(%q) parsed as %v, error %v", text, node, err)
		}
	})
}
