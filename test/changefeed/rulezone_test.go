package changefeed

import "testing"

func TestReplicaEvaluatesAddedRulesInTheZoneOfTheirStatement(t *testing.T) {
	t.Parallel()
	f, r := startSmallFixture(t), startReplica(t)
	f.db.SetMaxOpenConns(1)
	r.follow(f, 0, "SOURCE_AUTO_POSITION=1")
	f.Execute(f.db,
		"SET time_zone = '+09:00'",
		"CREATE TABLE events (id INT PRIMARY KEY, created_at TIMESTAMP NULL)",
		"INSERT INTO events VALUES (1, '2024-01-01 03:00:00')",
		"ALTER TABLE events ADD created_on DATE AS (DATE(created_at)) STORED, ADD CHECK (created_at >= '2024-01-01'), ADD due TIMESTAMP DEFAULT '2025-01-01 00:00:00'",
		"SET time_zone = 'Asia/Tokyo'", // The replica does not know this zone.
		"CREATE TABLE features (id INT PRIMARY KEY, flags BIT(8), digest INT UNSIGNED AS (CRC32(flags)) STORED, KEY (digest))",
		"INSERT INTO features (id, flags) VALUES (1, 5)",
		"ALTER TABLE features MODIFY flags BIT(16), ADD CHECK (id > 0)",
		"SET time_zone = '+00:00'")
	r.waitForGTIDs(f.readStatus(f.db).gtids)
	r.requireEqualTables(f)
}
