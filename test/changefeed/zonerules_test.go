package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicaAppliesRowThatNeedsTwoOffsets(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	const columns = "arrival TIMESTAMP NULL, departure TIMESTAMP NULL, hours CHAR(5) AS (CONCAT(HOUR(arrival), '-', HOUR(departure)))"
	f.Execute(f.db, "SET time_zone = 'Europe/Berlin'",
		"CREATE TABLE stays (id INT PRIMARY KEY, "+columns+" STORED, KEY (hours))",
		"CREATE TABLE keyless (id INT, "+columns+" STORED)",
		"CREATE TABLE checked (id INT PRIMARY KEY, "+columns+", KEY (hours), CHECK (hours = '15-11'))")
	for _, table := range []string{"stays", "keyless", "checked"} {
		f.Execute(f.db, "INSERT INTO "+table+" (id, arrival, departure) VALUES (1, '2024-01-01 15:00:00', '2024-01-02 11:00:00')",
			"INSERT INTO "+table+" (id, arrival, departure) VALUES (2, '2024-03-30 15:00:00', '2024-04-01 11:00:00')")
	}
	f.readStatus(f.db) // The removal of the rules is repeated in a later segment.
	for _, table := range []string{"stays", "keyless", "checked"} {
		f.Execute(f.db, "UPDATE "+table+" SET departure = '2024-04-03 11:00:00'", "DELETE FROM "+table+" WHERE id = 1", "ALTER TABLE "+table+" MODIFY id BIGINT NOT NULL")
	}
	require.NoError(t, r.findViolation(f, "SELECT * FROM shop.stays", "SELECT * FROM shop.keyless", "SELECT id, departure FROM shop.checked"))
}

func TestReplicaAltersTableWithIndexedVirtualColumnInAnotherZone(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	for _, alteration := range []string{
		"MODIFY note BIGINT", "ADD UNIQUE KEY (day, note)", "DROP note", "RENAME INDEX by_day TO renamed", "RENAME COLUMN id TO number, DROP INDEX by_hour",
		"COMMENT 'keeps the indexes'",
	} {
		t.Log(alteration)
		f.Execute(f.db, "SET time_zone = '+09:00'", "DROP TABLE IF EXISTS events", `CREATE TABLE events (id INT PRIMARY KEY, note INT, created_at TIMESTAMP NULL,
			hour INT AS (HOUR(created_at)), day DATE AS (DATE(created_at)), KEY by_hour (note, hour), UNIQUE KEY by_day (day))`,
			"INSERT INTO events (id, note, created_at) VALUES (1, 0, '2024-01-01 20:00:00'), (2, 0, '2024-01-02 01:00:00'), (3, 0, '2024-01-05 01:00:00')",
			"SET time_zone = '+00:00'", "ALTER TABLE events "+alteration, "SET time_zone = '+09:00'",
			"UPDATE events SET created_at = created_at + INTERVAL 10 DAY", "DELETE FROM events WHERE DAY(created_at) > 13", "ALTER TABLE events ADD later INT")
		require.NoError(t, r.findViolation(f, "SELECT COUNT(*) FROM shop.events", "SELECT MAX(later) FROM shop.events"))
		require.Equal(t, []string{"shop.events check status OK"}, listRows(t, r.DB, "CHECK TABLE shop.events"))
	}
}
