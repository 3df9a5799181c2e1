package query

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/namedlock"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// memorySession has one table in memory under every name, and no variables.
type memorySession struct{}

func (memorySession) ResolveTable(ast.TableName, accounts.Privilege) (*rowcodec.Schema, error) {
	return nil, sqlerror.New(sqlerror.UnknownTable, "no stored tables")
}

func (memorySession) ResolveView(ast.TableName) (View, error) { return View{}, nil }

func (memorySession) ResolveSystemTable(ast.TableName) (*scalar.Relation, error) {
	return scalar.NewTable(strings.Fields("seller id status name total line quantity"), [][]any{
		{1, 1, time.Unix(0, 0), "ann", rowcodec.NewDecimal(105, 1), 1.5, uint64(1 << 63)},
		{1, 2, nil, "ANN ", nil, -1e300, uint64(1<<64 - 1)},
		{-2, 1, time.Unix(1e9, 0), nil, rowcodec.NewDecimal(-1, 2), nil, nil},
	}), nil
}

func (memorySession) RefreshTable(uint32) *rowcodec.Schema { return nil }

func (memorySession) GetUserVariable(string) scalar.Variable { return scalar.Variable{} }

func (memorySession) ListAssignedVariables() []string { return nil }

func (memorySession) AssignUserVariable(string, scalar.Variable) error { return nil }

func (memorySession) GetVariable(string, ast.VariableScope) (rowcodec.Value, error) {
	return rowcodec.Value{}, nil
}
func (memorySession) GetInformation(string) (rowcodec.Value, bool) { return rowcodec.Value{}, false }
func (memorySession) GetNamedLocks() (*namedlock.Set, error) {
	return nil, syntax.NewUnsupportedError("locks without a controller")
}

func (memorySession) AssignsLastInsertID() bool { return false }

func (memorySession) GetRepeatableInsertID() (uint64, int) { return 0, 0 }

func (memorySession) SetLastInsertID(uint64)           {}
func (memorySession) AddWarnings(int, *sqlerror.Error) {}

// FuzzSelect checks that no query panics and that values have their fields' kinds.
func FuzzSelect(f *testing.F) {
	for _, name := range []string{"expressions", "queries"} {
		content, err := os.ReadFile("../testdata/" + name + ".txt")
		if err != nil {
			f.Fatal(err)
		}
		for line := range strings.Lines(string(content)) {
			if strings.Contains(line, "SELECT") {
				f.Add(line)
			}
		}
	}
	f.Fuzz(checkSelect)
}

func checkSelect(t *testing.T, text string) {
	parsed, err := syntax.Parse(text, syntax.Options{})
	if err != nil {
		return
	}
	node, isSelect := parsed.Node.(ast.Query)
	if !isSelect {
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	collation, _ := rowcodec.LookupCollation("")
	statement := &Statement{Tables: memorySession{}, MaxRecursionDepth: 100, Environment: &scalar.Environment{
		Context: ctx, Session: memorySession{}, Now: time.Unix(1e9, 0), Location: time.UTC, Collation: collation,
		Memory: &scalar.MemoryBudget{StatementBytes: 1 << 20, Account: memorybudget.New(1 << 20).NewAccount()},
	}}
	relation, err := statement.CompileSelect(node)
	if err != nil {
		return
	}
	// An SQL error is a valid outcome.
	_ = relation.Run(func(row []rowcodec.Value) error {
		for index, field := range relation.Fields {
			if value := row[index]; !value.IsNull() && value.Kind() != field.Kind {
				t.Errorf("%s: column %d has kind %d, but its value %s has kind %d", text, index, field.Kind, value, value.Kind())
			}
		}
		return nil
	})
}

// TestFunctionsAcceptEveryKind calls functions and operators with all pairs of operand kinds.
func TestFunctionsAcceptEveryKind(t *testing.T) {
	operands := strings.Fields(`NULL id quantity total line name status -9223372036854775808 0 0xff '' '1.5x' '2024-02-29' BINARY(name)
		TIME('-1:02:03.5') DATE(status) JSON_ARRAY(1) 1/3`)
	forms := strings.Split(`$1+$2;$1-$2;$1*$2;$1/$2;$1 DIV $2;$1%$2;$1<<$2;$1<$2;$1 LIKE $2;$1 REGEXP $2;$1 IN (SELECT $2);-$1;
		$1+INTERVAL $2 SECOND;$1-INTERVAL $2 MONTH;CAST($1 AS SIGNED);CAST($1 AS DECIMAL(5,2));CAST($1 AS TIME);CAST($1 AS DATETIME(2));
		CAST($1 AS JSON);SUM($1)+AVG($2);MAX($1);STD($1);BIT_OR($1);GROUP_CONCAT(DISTINCT $1 ORDER BY $2);LAG($1,1,$2) OVER ();$1 UNION SELECT $2;
		LPAD($1,$2,$1);INSERT($1,$2,$2,$1);SUBSTRING_INDEX($1,$1,$2);CONV($1,$2,10);TIMESTAMPDIFF(DAY,$1,$2);JSON_SET($1,'$[0]',$2)`, ";")
	for name := range strings.FieldsSeq(`IFNULL NULLIF GREATEST FIELD ROUND TRUNCATE CONCAT SUBSTRING RIGHT REPEAT LOCATE FROM_UNIXTIME POW LOG FORMAT
		ELT DATE_FORMAT DATEDIFF TIMEDIFF WEEK STR_TO_DATE JSON_EXTRACT JSON_OBJECT`) {
		forms = append(forms, name+"($1,$2)")
	}
	for name := range strings.FieldsSeq(`ABS SIGN FLOOR UNIX_TIMESTAMP TIMESTAMP HEX BIN UNHEX UPPER ASCII QUOTE MD5 YEAR HOUR DAYNAME LAST_DAY
		TIME_TO_SEC SQRT JSON_UNQUOTE JSON_TYPE INET_NTOA BIN_TO_UUID RANDOM_BYTES`) {
		forms = append(forms, name+"($1)")
	}
	for _, form := range forms {
		for _, left := range operands {
			for _, right := range operands {
				checkSelect(t, "SELECT "+strings.NewReplacer("$1", left, "$2", right).Replace(form)+" FROM t")
				if !strings.Contains(form, "$2") {
					break
				}
			}
		}
	}
}
