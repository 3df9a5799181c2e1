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

// After another error a client repeats only the statement, which then succeeds without the transaction's rows.
func TestFailedImplicitCommitIsRetryable(t *testing.T) {
	t.Parallel()
	c := startFixture(t).connectToNewDatabase(t, "implicit_commit")
	c.mustRunAll("CREATE TABLE counters (id INT PRIMARY KEY)", "INSERT INTO counters VALUES (1)", "SET hotsplit_check_inserts = OFF")
	for _, statement := range []string{
		"CREATE TABLE other (id INT PRIMARY KEY)", "ANALYZE TABLE counters", "LOCK TABLES counters READ", "BEGIN", "SET autocommit = 1",
	} {
		c.mustRunAll("SET autocommit = 0", "INSERT INTO counters VALUES (2), (1)")
		c.expect(statement, "error 1213")
		c.mustRun("ROLLBACK")
	}
	c.mustRunAll("SET autocommit = 0", "INSERT INTO counters VALUES (1)")
	c.expect("COMMIT", "error 1062")
}
