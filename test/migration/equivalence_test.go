package migration

import (
	"database/sql"

	"github.com/stretchr/testify/require"
)

// checkColumnOrder has an operator who puts the column of a skipped statement at another position.
func checkColumnOrder(m *migration, _ bool) {
	m.execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, price INT)")
	follower := m.startFollowing()
	m.execute("ALTER TABLE stock ADD reserved INT DEFAULT (id / 2) AFTER id", "INSERT INTO stock VALUES (1, 2, 3, 4)", "ALTER TABLE stock ADD rank1 INT FIRST")
	flags := follower.requireFailure("--skip-transaction")
	m.cluster.Execute(m.target, "ALTER TABLE stock ADD reserved INT")
	m.startImporter(append(flags, "--follow")...).requireFailure("another position")
	require.ErrorIs(m.t, m.target.QueryRow("SELECT id FROM stock").Scan(new(int)), sql.ErrNoRows)

	// Now the orders differ only by the statements that the importer has yet to reach.
	m.cluster.Execute(m.target, "ALTER TABLE stock DROP reserved", "ALTER TABLE stock ADD reserved INT AFTER id")
	m.execute("ALTER TABLE stock RENAME COLUMN quantity TO price, RENAME COLUMN price TO quantity", "INSERT INTO stock VALUES (5, 6, 7, 8, 9)")
	m.requireApplied(m.startFollowing(flags...))
}

// checkMovedColumnOrder is checkColumnOrder with a backlog that moves the misplaced column.
func checkMovedColumnOrder(m *migration, _ bool) {
	m.execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, price INT)")
	follower := m.startFollowing()
	m.execute("ALTER TABLE stock ADD reserved INT DEFAULT (id / 2) AFTER id", "INSERT INTO stock VALUES (1, 2, 3, 4)",
		"ALTER TABLE stock MODIFY reserved INT FIRST", "INSERT INTO notes (id) VALUES (1)")
	flags := follower.requireFailure("--skip-transaction")
	m.cluster.Execute(m.target, "ALTER TABLE stock ADD reserved INT")
	m.startImporter(append(flags, "--follow")...).requireFailure("another position")
	require.ErrorIs(m.t, m.target.QueryRow("SELECT id FROM stock").Scan(new(int)), sql.ErrNoRows)
	m.cluster.Execute(m.target, "ALTER TABLE stock MODIFY reserved INT AFTER id")
	follower = m.startFollowing(flags...)
	m.requireApplied(follower)

	// The order of a table from another database cannot be derived.
	otherTable := m.database + "_other.stock"
	m.execute("CREATE DATABASE "+m.database+"_other", "CREATE TABLE "+otherTable+" (id INT PRIMARY KEY, price INT, quantity INT)", "DROP TABLE stock",
		"RENAME TABLE "+otherTable+" TO stock", "INSERT INTO stock VALUES (1, 2, 3)", "ALTER TABLE stock MODIFY price INT AFTER quantity")
	flags = follower.requireFailure("--skip-transaction")
	m.cluster.Execute(m.target, "CREATE TABLE stock (id INT PRIMARY KEY, price INT, quantity INT)")
	flags = append(flags, m.startImporter(append(flags, "--follow")...).requireFailure("is unknown", "(id, price, quantity)")...)
	m.requireApplied(m.startFollowing(flags...))
}

// checkOrdersOfOtherTables has wrong orders in tables that the importer's errors have not named.
func checkOrdersOfOtherTables(m *migration, _ bool) {
	m.execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, price INT)")
	follower := m.startFollowing()
	const laterStatement = "ALTER TABLE stock MODIFY quantity INT AFTER price"
	other := m.database + "_other"
	m.execute("CREATE DATABASE "+other, "CREATE TABLE "+other+".sales (id INT PRIMARY KEY, a INT, b INT)", "CREATE TABLE "+other+".refunds LIKE "+other+".sales",
		"RENAME TABLE "+other+".sales TO sales, "+other+".refunds TO refunds", "INSERT INTO sales VALUES (1, 2, 3)", "INSERT INTO refunds VALUES (1, 2, 3)",
		"INSERT INTO stock VALUES (1, 2, 3)", laterStatement, "ALTER TABLE sales MODIFY a INT FIRST", "ALTER TABLE refunds MODIFY a INT FIRST", "INSERT INTO notes (id) VALUES (1)")
	flags := append(follower.requireFailure("--skip-transaction"), "--follow")
	m.cluster.Execute(m.target, "CREATE TABLE sales (id INT PRIMARY KEY, a INT, b INT)", "CREATE TABLE refunds (id INT PRIMARY KEY, b INT, a INT)", laterStatement)
	flags = append(flags, m.startImporter(flags...).requireFailure("of table sales", "is unknown")...)
	flags = append(flags, m.startImporter(flags...).requireFailure("of table refunds", "(id, b, a)")...)
	m.cluster.Execute(m.target, "ALTER TABLE refunds MODIFY b INT AFTER a")
	m.startImporter(flags...).requireFailure("of table stock has another position")
	m.cluster.Execute(m.target, "ALTER TABLE stock MODIFY quantity INT AFTER id")
	m.requireApplied(m.startFollowing(flags...))
}

// checkCopyingRename has a statement after which the source no longer cascades.
func checkCopyingRename(m *migration, _ bool) {
	m.execute("CREATE TABLE parents (id INT PRIMARY KEY)", "INSERT INTO parents VALUES (1), (2), (3)",
		"CREATE TABLE children (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parents (id) ON DELETE CASCADE)", "INSERT INTO children VALUES (1), (2), (3)")
	follower := m.startFollowing()
	m.requireApplied(follower, "RENAME TABLE parents TO owners", "DELETE FROM owners WHERE id = 1", "ALTER TABLE notes RENAME remarks, ALGORITHM = COPY")
	m.execute("ALTER TABLE owners RENAME retired, ALGORITHM = COPY", "DELETE FROM retired WHERE id = 2")
	flags := follower.requireFailure("may no longer apply the actions")
	m.cluster.Execute(m.target, "ALTER TABLE children DROP FOREIGN KEY children_ibfk_1", "RENAME TABLE owners TO retired")
	m.requireApplied(m.startFollowing(flags...))
}
