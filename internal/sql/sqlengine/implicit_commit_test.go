package sqlengine

import "testing"

// After error 1213 a client repeats the whole transaction.
func TestErrorAfterImplicitCommitIsNotRetryable(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	c := f.connectToNewDatabase(t, "implicit_commit")
	c.mustRun("CREATE TABLE counters (id INT PRIMARY KEY, total INT)")
	c.mustRun("INSERT INTO counters VALUES (1, 0)")
	f.processes.Controllers[0].Kill()
	c.mustRun("BEGIN")
	c.mustRun("UPDATE counters SET total = total + 1 WHERE id = 1")
	c.expect("CREATE TABLE other (id INT PRIMARY KEY)", "error 1105")
	c.expect("SELECT total FROM counters WHERE id = 1", "1")
}

func TestFailedSnapshotAfterCommitIsNotRetryable(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	c := f.connectToNewDatabase(t, "implicit_commit")
	c.mustRun("CREATE TABLE counters (id INT PRIMARY KEY)")
	c.settings.importedSnapshot = snapshotID{timestamp: 1, catalogVersion: 1 << 40} // No controller confirms that version.
	c.mustRunAll("BEGIN", "INSERT INTO counters VALUES (1)")
	c.expect("START TRANSACTION WITH CONSISTENT SNAPSHOT", "error 1105")
	c.expect("START TRANSACTION WITH CONSISTENT SNAPSHOT", "error 1213")
	c.mustRun("ROLLBACK")
	c.expect("SELECT * FROM counters", "1")
}
