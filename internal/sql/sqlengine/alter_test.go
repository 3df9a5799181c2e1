package sqlengine

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func TestAlter(t *testing.T) {
	f := startFixture(t)
	t.Run("QueryIsPlannedAgain", func(t *testing.T) { testQueryIsPlannedAgain(t, f, f.connectToNewDatabase(t, "replanning")) })
	t.Run("CheckNamesAreUnique", func(t *testing.T) { testCheckNamesAreUnique(f.connectToNewDatabase(t, "names")) })
	t.Run("CheckRefusesDeepJSON", func(t *testing.T) { testCheckRefusesDeepJSON(f.connectToNewDatabase(t, "deep")) })
	t.Run("ReplacedIndexCausesNoScan", func(t *testing.T) { testReplacedIndexCausesNoScan(t, f.connectToNewDatabase(t, "replaced")) })
	t.Run("BatchedLoadContinues", func(t *testing.T) { testBatchedLoadContinues(t, f, f.connectToNewDatabase(t, "batches")) })
	t.Run("UncommittedLoadIsRetryable", func(t *testing.T) { testUncommittedLoadIsRetryable(f, f.connectToNewDatabase(t, "atomic")) })
	t.Run("PendingColumnIsHidden", func(t *testing.T) { testPendingColumnIsHidden(t, f, f.connectToNewDatabase(t, "pending")) })
}

// alteringSink calls alter at the first row.
type alteringSink struct {
	textSink
	alter      func()
	isBuffered bool
}

func (s *alteringSink) WriteRow(values []rowcodec.Value) error {
	s.alter()
	s.alter = func() {}
	return s.textSink.WriteRow(values)
}

func (s *alteringSink) Discard() bool {
	s.lines = nil
	return s.isBuffered
}

func testQueryIsPlannedAgain(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY KEY (id) PARTITIONS 1")
	c.mustRun("INSERT INTO t VALUES (1)")
	migrator := f.connect(t, 1, "root")
	for column, isBuffered := range map[string]bool{"a": true, "b": false} {
		sink := &alteringSink{isBuffered: isBuffered, alter: func() { migrator.mustRun("ALTER TABLE replanning.t ADD " + column + " INT") }}
		c.mustRun("BEGIN")
		_, err := c.Execute(c.StartStatement(t.Context(), time.Now()), "SELECT 0 UNION ALL SELECT id FROM t", nil, sink)
		if isBuffered {
			require.NoError(t, err)
			require.Equal(t, []string{"0", "1"}, sink.lines)
		} else {
			require.True(t, sqlerror.HasCode(err, sqlerror.Retryable), "%v", err)
		}
		c.mustRun("ROLLBACK")
	}
}

func testCheckNamesAreUnique(c *client) {
	const source = " FROM information_schema.check_constraints WHERE constraint_schema = DATABASE()"
	c.mustRun("CREATE TABLE t (document LONGTEXT CHECK (json_valid(document)), n INT UNSIGNED, " +
		"CONSTRAINT t_chk_1 CHECK (n >= 0), CONSTRAINT u_chk_2 CHECK (n >= 0))")
	c.expect("SELECT constraint_name"+source+" AND check_clause LIKE 'json%'", "t_chk_2")
	c.mustRun("RENAME TABLE t TO u")
	c.expect("SELECT GROUP_CONCAT(constraint_name ORDER BY constraint_name)"+source, "u_chk_1,u_chk_2,u_chk_3")
	c.mustRun("CREATE DATABASE copies")
	c.mustRun("CREATE TABLE copies.u LIKE u")
	c.mustRun("ALTER TABLE copies.u DROP CHECK u_chk_1, DROP CHECK u_chk_2, DROP CHECK u_chk_3")
	for _, suffix := range []string{"a", "b"} {
		c.mustRun("CREATE TABLE " + strings.Repeat("x", 63) + suffix + " (n INT UNSIGNED CHECK (n >= 0))")
	}
	c.expect("SELECT COUNT(DISTINCT constraint_name)"+source, "5")
}

func testCheckRefusesDeepJSON(c *client) {
	document := "'" + strings.Repeat("[", 150) + strings.Repeat("]", 150) + "'"
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, document LONGTEXT CHECK (json_valid(document)))")
	c.mustRun("INSERT INTO t VALUES (1, '1')")
	c.expect("INSERT INTO t VALUES (2, "+document+")", "error 3819")
	c.expect("ALTER TABLE t ADD other TEXT DEFAULT "+document+" CHECK (json_valid(other))", "error 1067")
}

// fixedTables resolves every name to schema.
type fixedTables struct {
	query.Tables
	schema *rowcodec.Schema
}

func (f fixedTables) ResolveTable(ast.TableName, Privilege) (*rowcodec.Schema, error) {
	return f.schema, nil
}

func testReplacedIndexCausesNoScan(t *testing.T, c *client) {
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, UNIQUE u (a, b))")
	runWhileRetiring := func(clauses, condition string) error {
		x, stored, final := c.deriveTable(clauses)
		for _, index := range final.Indexes {
			index.Id = stored.Indexes[0].Id + 1
		}
		table := catalog.NewTransitionalTable(stored, final)
		table.Indexes[0].Public, table.Indexes[0].IsRetiring = false, true
		schema, err := rowcodec.NewSchema(table)
		require.NoError(t, err)
		parsed, err := syntax.Parse("SELECT * FROM t WHERE "+condition, syntax.Options{})
		require.NoError(t, err)
		defer x.releaseMemory()
		statement := x.newStatement()
		statement.Tables = fixedTables{x, schema}
		relation, err := statement.CompileSelect(parsed.Node.(ast.Query))
		require.NoError(t, err)
		return relation.Run(func([]rowcodec.Value) error { return nil })
	}
	require.ErrorIs(t, runWhileRetiring("DROP COLUMN b", "a = 1"), kvclient.ErrStaleSchema)
	require.NoError(t, runWhileRetiring("DROP COLUMN b", "a = 1 AND id = 1"))
	require.NoError(t, runWhileRetiring("DROP COLUMN b", "b = 1"))
	require.NoError(t, runWhileRetiring("DROP INDEX u", "a = 1"))
}

// callbackReader is an empty input that calls itself when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// loadDuringAlter loads four rows into a new table t. The other engine applies clauses after two are read.
func (c *client) loadDuringAlter(f *fixture, clauses, expected string) {
	c.mustRun("DROP TABLE IF EXISTS t")
	c.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT) PARTITION BY KEY (id) PARTITIONS 1")
	alter := callbackReader(func() { f.connect(c.t, 1, "root").mustRun("ALTER TABLE " + c.database + ".t " + clauses) })
	c.options.OpenLocalFile = func(string) (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(strings.NewReader("100\n200\n"), alter, strings.NewReader("300\n400\n"))), nil
	}
	c.expect("LOAD DATA LOCAL INFILE 'rows' INTO TABLE t (n)", expected)
}

func testBatchedLoadContinues(t *testing.T, f *fixture, c *client) {
	c.mustRun("SET hotsplit_load_batch_rows = 1")
	c.loadDuringAlter(f, "ADD UNIQUE (n)", "affected 4, id 1")
	c.expect("SELECT SUM(n) FROM t WHERE n IN (100, 200, 300, 400)", "1000")
	c.loadDuringAlter(f, "MODIFY n INT FIRST", "error 1412")
	c.expect("SELECT MIN(n), MAX(n) < 300 FROM t", "100 | 1")
}

func testUncommittedLoadIsRetryable(f *fixture, c *client) {
	for _, batchRowCount := range []string{"0", "10"} {
		c.mustRun("SET hotsplit_load_batch_rows = " + batchRowCount)
		c.loadDuringAlter(f, "ADD other INT", "error 1213")
		c.expect("SELECT COUNT(*) FROM t", "0")
	}
}

// deriveTable returns the stored definition of the table t, and the one that clauses give it.
func (c *client) deriveTable(clauses string) (x *execution, stored, final *protocol.Table) {
	parsed, err := syntax.Parse("ALTER TABLE t "+clauses, syntax.Options{})
	require.NoError(c.t, err)
	x = &execution{Session: c.Session, ctx: c.t.Context(), snapshot: c.engine.watcher.Get(), parsed: parsed}
	stored = x.snapshot.GetTable(c.database, "t").Table
	final, err = ddl.AlterTable(stored, parsed.Node.(*syntax.AlterTable).Clauses, x.evaluateForColumn)
	require.NoError(c.t, err)
	return x, stored, final
}

// The test creates a table with a transitional definition, so that it lasts.
func testPendingColumnIsHidden(t *testing.T, f *fixture, c *client) {
	c.mustRun("CREATE TABLE t (a INT, b INT)")
	x, stored, final := c.deriveTable("DROP COLUMN b, ADD b CHAR(1) NOT NULL DEFAULT 'x', ADD c INT, ADD KEY (b, c)")
	table := catalog.NewTransitionalTable(stored, final)
	table.Indexes = nil
	c.mustRun("DROP TABLE t")
	operation := &protocol.ChangeSchemaRequest_CreateTable{CreateTable: &protocol.CreateTable{Table: table}}
	require.NoError(t, x.changeSchema(&protocol.ChangeSchemaRequest{Operation: operation}, false, 0))
	c.mustRun("INSERT INTO t VALUES (1, 2)")
	c.mustRun("UPDATE t SET b = b + 1")
	c.expect("SELECT *, t.b FROM t", "1 | 3 | 3")
	for _, statement := range []string{"SELECT c FROM t", "SELECT t.c FROM t", "UPDATE t SET c = 1", "INSERT INTO t (c) VALUES (1)"} {
		c.expect(statement, "error 1054")
	}
	c.mustRun("CREATE TABLE copy LIKE t")
	require.Len(t, f.engines[0].watcher.Get().GetTable("pending", "copy").Columns, len(stored.Columns))
}
