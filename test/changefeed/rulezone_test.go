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

func TestReplicaFollowsReplacedGeneratedColumns(t *testing.T) {
	t.Parallel()
	f, r := startSmallFixture(t), startReplica(t)
	f.db.SetMaxOpenConns(1)
	r.follow(f, 0, "SOURCE_AUTO_POSITION=1")
	f.Execute(f.db,
		"CREATE TABLE items (id INT PRIMARY KEY, size INT, next INT AS (id + 1) STORED, CONSTRAINT above CHECK (next > id))",
		"INSERT INTO items (id) VALUES (1)",
		"ALTER TABLE items DROP CHECK above, DROP next, ADD next INT AS (id + 2) STORED, ADD CONSTRAINT above CHECK (next > id)",
		"ALTER TABLE items ADD twice INT AS (size * 2) STORED, ADD more INT AS (twice + 1) STORED, ADD CHECK (more > 0)",
		"ALTER TABLE items MODIFY size DECIMAL(9, 2)",
		"INSERT INTO items (id, size) VALUES (2, 1.5)",
		"CREATE TABLE keyed (size INT NOT NULL, twice INT AS (size * 2) STORED, more INT AS (twice + 1) STORED PRIMARY KEY)",
		"ALTER TABLE keyed MODIFY size DECIMAL(9, 2) NOT NULL",
		"CREATE TABLE codes (id INT PRIMARY KEY, text VARCHAR(40), code BIT(32) AS (LEFT(text, 1)) STORED)",
		"INSERT INTO codes (id, text) VALUES (1, '2024-01-01 00:00:00+00:00')",
		"ALTER TABLE codes MODIFY code BIGINT UNSIGNED AS (LEFT(text, 1)) STORED",
		"SET time_zone = '+09:00'",
		"ALTER TABLE codes ADD parsed DATETIME AS (text) STORED",
		"SET time_zone = '+00:00'")
	r.waitForGTIDs(f.readStatus(f.db).gtids)
	r.requireEqualTables(f)
}

func TestReplicaCopiesATableWithAVirtualColumn(t *testing.T) {
	t.Parallel()
	f, r := startSmallFixture(t), startReplica(t)
	f.db.SetMaxOpenConns(1)
	r.follow(f, 0, "SOURCE_AUTO_POSITION=1")
	f.Execute(f.db,
		"SET time_zone = '+09:00'",
		"CREATE TABLE events (id INT PRIMARY KEY, created_at TIMESTAMP NULL, fax INT, next INT AS (id + 1) VIRTUAL, CHECK (HOUR(created_at) > 8))",
		"INSERT INTO events (id, created_at) VALUES (1, '2024-01-01 12:00:00')",
		"ALTER TABLE events DROP fax, ADD KEY (created_at)",
		"SET time_zone = '+00:00'")
	r.waitForGTIDs(f.readStatus(f.db).gtids)
	r.requireEqualTables(f)
}
