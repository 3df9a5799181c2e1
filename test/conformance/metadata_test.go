package conformance

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMySQLLoadsDumpedLargeObjectDefaults(t *testing.T) {
	c := startFixture(t).startComparison(t, "defaults", "CREATE DATABASE ~; USE ~")
	c.connections[1].mustRun(`CREATE TABLE t (id INT PRIMARY KEY, a TEXT DEFAULT 'it''s \\ é', b TINYTEXT DEFAULT (''), c BLOB DEFAULT X'00FF',
		d BLOB DEFAULT '', e JSON DEFAULT '{"a": 1}', f JSON DEFAULT (JSON_ARRAY()), g TEXT DEFAULT 5, h TEXT DEFAULT NULL, i TEXT)`)
	definition := regexp.MustCompile(`(?s)CREATE TABLE.*?\n\)`).FindString(c.connections[1].run("SHOW CREATE TABLE t"))
	c.connections[1].mustRun("DROP TABLE t")
	for _, current := range c.connections {
		current.mustRun(definition, "INSERT INTO t (id) VALUES (1)")
		assert.Equal(t, "1|it's \\ é||\x00\xff||{\"a\": 1}|[]|5|NULL|NULL", current.run("SELECT * FROM t"))
	}
}

func TestInformationSchemaShowsPrivilegesAndRoles(t *testing.T) {
	f := startFixture(t)
	var clients []*connection
	for _, address := range []string{f.referenceAddress, f.routerAddresses[0]} {
		connectAsRoot(t, address, strings.Split(`CREATE DATABASE shop; CREATE TABLE shop.t (id INT PRIMARY KEY); CREATE USER clerk;
			CREATE ROLE sales, staff; GRANT staff TO sales; GRANT sales TO clerk WITH ADMIN OPTION; GRANT SELECT, INSERT ON shop.* TO clerk;
			GRANT UPDATE ON shop.t TO clerk WITH GRANT OPTION; GRANT DELETE, DROP ON shop.t TO sales`, ";")...)
		client, err := tryConnect(t, "clerk@"+address+"/information_schema")
		require.NoError(t, err)
		clients = append(clients, client)
	}
	for _, query := range []string{
		"* FROM user_privileges", "* FROM schema_privileges", "* FROM table_privileges", "* FROM user_attributes",
		"role_name, grantee, is_grantable FROM applicable_roles ORDER BY 1", "role_name FROM enabled_roles",
		"role_name FROM administrable_role_authorizations", "grantee, table_name, privilege_type FROM role_table_grants",
		"table_name, partition_name FROM partitions WHERE table_schema = 'shop'", "* FROM columns_extensions WHERE table_schema = 'shop'",
		"table_type FROM tables WHERE table_name = 'CHECK_CONSTRAINTS'", "* FROM keywords WHERE word = 'SELECT'",
		"plugin_status FROM plugins WHERE plugin_name = 'InnoDB'", "COUNT(*) FROM innodb_trx", "COUNT(*) FROM triggers",
	} {
		expected := clients[0].run("SELECT " + query)
		require.NotEmpty(t, expected, query)
		assert.Equal(t, expected, clients[1].run("SELECT "+query), query)
	}
}

func TestInformationSchemaShowsOpenTransactions(t *testing.T) {
	address := startFixture(t).routerAddresses[0]
	observer := connectAsRoot(t, address, "CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)", "USE information_schema")
	client := connectAsRoot(t, address)
	query := "SELECT trx_isolation_level, trx_is_read_only FROM innodb_trx WHERE trx_started > NOW() - INTERVAL 1 HOUR " +
		"AND trx_mysql_thread_id = " + client.run("SELECT CONNECTION_ID()")
	for _, step := range [][2]string{
		{"INSERT INTO shop.t VALUES (1)", ""}, {"BEGIN", "SERIALIZABLE|0"}, {"COMMIT", ""},
		{"START TRANSACTION READ ONLY", "SERIALIZABLE|1"}, {"ROLLBACK", ""},
		{"SET autocommit = 0, transaction_isolation = 'READ-COMMITTED'", ""}, {"INSERT INTO shop.t VALUES (2)", "READ COMMITTED|0"},
	} {
		client.mustRun(step[0])
		assert.Equal(t, step[1], observer.run(query), step[0])
	}
	assert.Equal(t, "error 1235", observer.run("SELECT * FROM innodb_tables"))
}
