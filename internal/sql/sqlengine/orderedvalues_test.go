package sqlengine

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValuesAscendAcrossEngines(t *testing.T) {
	f := startFixture(t)
	c := f.connectToNewDatabase(t, "outbox")
	other := c.connectToOtherEngine(f)
	const insert = "INSERT INTO t (seller) VALUES (1)"
	c.mustRun("CREATE TABLE t (seller INT, id BIGINT AUTO_INCREMENT, PRIMARY KEY (seller, id)) AUTO_INCREMENT = 5")
	for _, test := range []struct {
		statement  string
		expectedID int
	}{
		{"DO 0", 5}, {"INSERT INTO t VALUES (2, 100)", 101}, {"UPDATE t SET id = 200 WHERE seller = 2", 201},
		{"ALTER TABLE t AUTO_INCREMENT = 300", 300}, {"ALTER TABLE t AUTO_INCREMENT = 1", 302},
		{"ALTER TABLE t ADD n INT, AUTO_INCREMENT = 400", 400}, {"TRUNCATE t", 1},
	} {
		c.mustRun(test.statement)
		other.expect(insert, fmt.Sprint("affected 1, id ", test.expectedID))
		c.expect(insert, fmt.Sprint("affected 1, id ", test.expectedID+1))
	}

	highestID := c.lastInsertID
	requireHigherID := func(inserter *client) {
		inserter.runUntilApplied(insert)
		require.Greater(t, inserter.lastInsertID, highestID)
		highestID = inserter.lastInsertID
	}
	for range 2 {
		c.mustRun("ALTER TABLE t AUTO_ID_CACHE = 50")
		requireHigherID(c)
		requireHigherID(other)
		require.Equal(t, c.lastInsertID+50, other.lastInsertID)
		c.expect(insert, fmt.Sprint("affected 1, id ", c.lastInsertID+1))
		for range 30 { // A block that is mostly unused would halve the next one.
			c.mustRun(insert)
			requireHigherID(other)
		}
		c.mustRun("ALTER TABLE t AUTO_ID_CACHE = 1")
		for _, inserter := range []*client{other, c, other, c} {
			requireHigherID(inserter)
		}
	}

	c.mustRun("CREATE TABLE cached (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_ID_CACHE 50")
	definition := c.mustRun("SHOW CREATE TABLE cached")
	require.Contains(t, definition, "/*!99999 AUTO_ID_CACHE=50 */")
	c.mustRun("DROP TABLE cached")
	c.mustRun(strings.TrimPrefix(definition, "cached | "))
	c.expect("SHOW CREATE TABLE cached", definition)

	f.processes.Controllers[0].Kill()
	highestID += 1000
	other.mustRun(fmt.Sprintf("INSERT INTO t (seller, id) VALUES (1, %d)", highestID))
	for range 100 {
		requireHigherID(c)
		requireHigherID(other)
	}
}

func TestRaisedCounterIsNotReportedAsNotApplied(t *testing.T) {
	f := startFixture(t)
	setup := f.connectToNewDatabase(t, "raised")
	setup.mustRun("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")

	network := &hookedNetwork{}
	killed := f.connectToEngine(t, f.startEngineWith(t, network, time.Minute), "root")
	ctx, cancel := context.WithCancel(t.Context())
	network.onAdvance = cancel
	_, err := killed.Execute(killed.StartStatement(ctx, time.Now()), "ALTER TABLE raised.t AUTO_INCREMENT = 500", nil, &textSink{})
	require.NoError(t, err)
	require.Error(t, ctx.Err())
	setup.expect("INSERT INTO t VALUES ()", "affected 1, id 500")

	release := make(chan struct{})
	defer close(release)
	delayed := f.connectToEngine(t, f.startEngineWith(t, &hookedNetwork{onAdvance: func() { <-release }}, 0), "root")
	delayed.expect("ALTER TABLE raised.t AUTO_INCREMENT = 600", "error 1180")
}
