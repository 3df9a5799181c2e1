package follow

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaterStatementsExplainAnotherColumnOrder(t *testing.T) {
	for _, testCase := range []struct {
		sourceNames, laterStatement string
		isMisplaced                 bool
	}{
		{"id x b", "", false},
		{"id b a", "", true},
		{"x id a", "", true},
		{"x id a b", "ALTER TABLE t ADD x INT FIRST", false},
		{"x id b a", "ALTER TABLE t ADD x INT FIRST", true},
		{"id b", "ALTER TABLE shop.`T` DROP a", false},
		{"id b a", `ALTER TABLE "t" MODIFY "a" INT AFTER "b"`, false},
		{"id b a", "ALTER TABLE t ADD INDEX (a, b)", true},
		{"id b a", "ALTER TABLE other MODIFY a INT AFTER b", true},
		{"id b a", "TRUNCATE TABLE t", true},
		{"id b a", "RENAME TABLE t TO old, new TO t", false},
		{"id b a", "ALTER TABLE new RENAME t", false},
		{"id b a", "ALTER TABLE new ADD COLUMN x INT, RENAME TO t", false},
		{"id b a", "ALTER TABLE t RENAME INDEX i TO j", true},
		{"id b a", "CREATE OR REPLACE TABLE t LIKE new", false},
	} {
		order := columnOrder{table: "t", sourceNames: strings.Fields(testCase.sourceNames), clusterNames: []string{"id", "a", "b"}}
		order.discountStatement(testCase.laterStatement)
		require.Equal(t, testCase.isMisplaced, order.findMisplacedColumn() != "", testCase)
	}
}
