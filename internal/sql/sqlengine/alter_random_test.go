package sqlengine

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

var (
	firstAlterSeed = flag.Uint64("alter-seed", 1, "the first seed of TestRandomAlters")
	alterSeedCount = flag.Uint64("alter-seeds", 3, "the number of seeds of TestRandomAlters")
)

// In a template, each {x|y} becomes one of its alternatives, and each # a small integer.
var (
	alterTemplates = []string{
		"MODIFY {a|b|ref} {INT|BIGINT|INT NOT NULL}",
		"MODIFY {unused|unused_ref} {INT|VARCHAR(9)|VARCHAR(9) COLLATE utf8mb4_bin|DECIMAL(9, 2)|ENUM('x')|ENUM('x', 'y')|ENUM('x', 'z')}",
		"MODIFY flags {BIT(16)|BIT(24)|BIGINT UNSIGNED}",
		"MODIFY id {INT|BIGINT} NOT NULL AUTO_INCREMENT",
		"MODIFY label VARCHAR({20|30}) AS (CONCAT(name, ' ')) STORED",
		"ADD g{1|2} BIGINT AS ({a + b|ref * 2|CRC32(flags)|COALESCE(unused, name) = 'X'|LENGTH(label)}) {STORED|VIRTUAL}",
		"ADD extra INT {NULL|NOT NULL DEFAULT 1}",
		"DROP COLUMN {g1|g2|extra}",
		"DROP COLUMN b, ADD b INT DEFAULT 1",
		"ADD CONSTRAINT k{1|2|3} CHECK ({a < 90|b <> 77|ref IS NOT NULL|ref < 90|LENGTH(CONCAT(flags)) < 3|COALESCE(unused, name) = 'X'})",
		"DROP CHECK k{1|2|3}",
		"ADD {LOCAL|GLOBAL} KEY i{1|2} ({a|b|g1|unused|flags})",
		"ADD UNIQUE KEY i{1|2} ({code|code, g1|code, a})",
		"DROP INDEX i{1|2}",
		"DROP INDEX {by_code|by_unused}, ADD UNIQUE KEY {by_code (code)|by_unused (unused)}",
		"ADD CONSTRAINT f{1|2} FOREIGN KEY (ref) REFERENCES {p|c} ({id|code}) ON {DELETE|UPDATE} {CASCADE|SET NULL|RESTRICT}",
		"ADD CONSTRAINT f{2|3} FOREIGN KEY (unused_ref) REFERENCES {p|c} (unused)",
		"DROP FOREIGN KEY f{1|2|3}",
		"ADD CONSTRAINT f{1|2} FOREIGN KEY ({g1|extra|b}) REFERENCES {p|c} ({id|code}), ADD CHECK ({extra|g1|a} <> 93)",
		"{RENAME COLUMN a TO b, RENAME COLUMN b TO a|RENAME COLUMN code TO ref, RENAME COLUMN ref TO code|CHANGE extra g1 INT|MODIFY name VARCHAR(20) FIRST}",
		"DROP COLUMN {unused|unused_ref|code|ref}, ADD {unused INT|unused_ref INT|code INT|ref INT}",
		"ADD {PRIMARY KEY (id)|PRIMARY KEY (id, b)|KEY i3 (name(1), label)}",
		"AUTO_ID_CACHE = {1|100}",
	}
	writeTemplates = []string{
		"{INSERT|REPLACE} INTO {p|c} (id, code, ref, a, b, name, flags) VALUES (#, #, #, #, 1, 'x', #)",
		"UPDATE {p|c} SET {a = #|b = #|ref = #|a = a + 1|flags = #|name = 'X'|code = #|id = #} WHERE id = #",
		"UPDATE {p|c} SET {a = NULL|ref = NULL|a = 95|b = 77|ref = 95|code = 95} WHERE id = # AND #{0|1|2} < 30",
		"INSERT INTO {p|c} (id, code, ref, a, b, name) VALUES (#, #, #, #, #, 'x') ON DUPLICATE KEY UPDATE {a = a + 1|ref = #|flags = #}",
		"UPDATE {p|c} SET {unused = 1|unused_ref = 1|unused = NULL, unused_ref = NULL} WHERE id = 1 AND #{0|1|2} < 20",
		"DELETE FROM {p|c} WHERE id = # AND code < 5",
		"SELECT COUNT(*) FROM {p|c} WHERE {a|b|code} = #",
	}
	choicePattern, numberPattern = regexp.MustCompile(`\{[^}]*\}`), regexp.MustCompile(`#`)
)

const randomAlterRowCount = 30

func expandTemplate(random *rand.Rand, templates []string) string {
	text := choicePattern.ReplaceAllStringFunc(templates[random.IntN(len(templates))], func(choice string) string {
		alternatives := strings.Split(strings.Trim(choice, "{}"), "|")
		return alternatives[random.IntN(len(alternatives))]
	})
	return numberPattern.ReplaceAllStringFunc(text, func(string) string { return fmt.Sprint(1 + random.IntN(randomAlterRowCount)) })
}

// TestRandomAlters runs pairs of concurrent ALTER TABLE statements beside writers. Each must end without
// an internal error, and the rows must then satisfy the definitions.
func TestRandomAlters(t *testing.T) {
	f := startFixture(t)
	for seed := *firstAlterSeed; seed < *firstAlterSeed+*alterSeedCount; seed++ {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) { runRandomAlters(t, f, seed) })
	}
}

func runRandomAlters(t *testing.T, f *fixture, seed uint64) {
	database := fmt.Sprint("seed_", seed)
	owner := f.connectToNewDatabase(t, database)
	for table, key := range map[string]string{"p": "PRIMARY KEY", "c": []string{"PRIMARY KEY", "KEY"}[seed%2]} {
		owner.mustRun("CREATE TABLE " + table + " (id INT NOT NULL, " + key + " (id), code INT, ref INT, a INT, b INT, name VARCHAR(9), flags BIT(8), unused INT, unused_ref INT, " +
			"label CHAR(20) AS (CONCAT(name, ' ')) STORED, UNIQUE KEY by_code (code), UNIQUE KEY by_unused (unused)) PARTITION BY KEY (id) PARTITIONS 2")
		owner.mustRun(fmt.Sprintf("INSERT INTO %s (id, code, ref, a, b, name, flags) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < %d) "+
			"SELECT n, n, 10 + n %% 20, n, n, 'x', n FROM s", table, randomAlterRowCount))
	}
	var sessions [4]*client
	var randoms [4]*rand.Rand
	for index := range sessions {
		sessions[index], randoms[index] = f.connect(t, index%2, "root"), rand.New(rand.NewPCG(seed, uint64(index)))
		sessions[index].mustRun("USE " + database)
	}
	for round := 0; round < 15 && !t.Failed(); round++ {
		var stops []func()
		var alters sync.WaitGroup
		for index, session := range sessions {
			if random := randoms[index]; index >= 2 {
				stops = append(stops, repeatInBackground(func() { _ = session.runWithoutInternalError(expandTemplate(random, writeTemplates)) }))
			} else {
				alters.Go(func() { session.runRandomAlter(random) })
			}
		}
		alters.Wait()
		for _, stop := range stops {
			stop()
		}
		snapshot, isCurrent := owner.engine.tryRefresh(t.Context())
		for !isCurrent {
			snapshot, isCurrent = owner.engine.tryRefresh(t.Context())
		}
		owner.verifyDefinitions(snapshot.ListTables(database))
	}
	output, err := clustertest.RunCommand(t, "check", "--dir", f.processes.Directory)
	require.NoError(t, err, output)
	owner.mustRun("DROP DATABASE " + database)
}

// runRandomAlter repeats statements until the definitions admit one, whose rows may still refuse it.
func (c *client) runRandomAlter(random *rand.Rand) {
	for range 10 {
		clauses := make([]string, 1+random.IntN(3))
		for index := range clauses {
			clauses[index] = expandTemplate(random, alterTemplates)
		}
		statement := expandTemplate(random, []string{"ALTER TABLE {p|c} "}) + strings.Join(clauses, ", ")
		err := c.runWithoutInternalError(statement)
		if c.t.Logf("%s: %v", statement, err); err == nil || sqlerror.HasCode(err, sqlerror.CheckViolated) || sqlerror.HasCode(err, sqlerror.MissingParentRow) {
			return
		}
	}
}

func (c *client) runWithoutInternalError(statement string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Minute)
	defer cancel()
	_, err := c.Execute(c.StartStatement(ctx, time.Now()), statement, nil, &textSink{})
	if err != nil && (ctx.Err() != nil || slices.Contains([]sqlerror.Code{sqlerror.Unknown, sqlerror.OutcomeUnknown, sqlerror.Syntax}, sqlerror.From(err).Code)) {
		c.t.Errorf("%s: %v", statement, err)
	}
	return err
}

func (c *client) verifyDefinitions(schemas []*rowcodec.Schema) {
	isKeyNameUsed := map[string]bool{}
	for _, schema := range schemas {
		table := schema.Table
		require.True(c.t, table.EqualVT(catalog.RevertTransition(table)), "%s is still transitional", table.Name)
		violations := []string{"FALSE"}
		for _, check := range ddl.ListChecks(table) {
			violations = append(violations, "NOT ("+check.Condition+")")
		}
		for _, index := range schema.AllIndexes {
			if index.Unique {
				var equalities []string
				for _, columnIndex := range index.Columns {
					equalities = append(equalities, fmt.Sprintf("other.%[1]s = child.%[1]s", schema.Columns[columnIndex].Name))
				}
				violations = append(violations, fmt.Sprintf("(SELECT SUM(%s) FROM %s other) > 1", strings.Join(equalities, " AND "), table.Name))
			}
		}
		for _, column := range table.Columns[:table.CountVisibleColumns()] {
			if !column.Nullable {
				violations = append(violations, fmt.Sprintf("CONCAT(%s) IS NULL", column.Name))
			}
			if isPadded := strings.HasPrefix(ddl.FormatType(schema.Columns[schema.FindColumn(column.Name)].Type), "char"); column.Generation != nil && !isPadded {
				violations = append(violations, fmt.Sprintf("NOT CAST(%s AS BINARY) <=> CAST(%s AS BINARY)", column.Name, column.Generation.Sql))
			}
		}
		for _, key := range schema.ForeignKeys {
			require.False(c.t, isKeyNameUsed[key.Definition.Name] || key.Parent == nil || key.HasDisjointTypes, "foreign key %s", key.Definition.Name)
			isKeyNameUsed[key.Definition.Name] = true
			violations = append(violations, fmt.Sprintf("%[1]s IS NOT NULL AND NOT EXISTS (SELECT 1 FROM %[2]s parent WHERE parent.%[3]s = child.%[1]s)",
				schema.Columns[key.Columns[0]].Name, key.Definition.ParentTable, key.Definition.ParentColumns[0]))
		}
		c.expect(fmt.Sprintf("SELECT * FROM %s child WHERE (%s)", table.Name, strings.Join(violations, ") OR (")), "no rows")
	}
}
