package conformance

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestTemporaryTableBelongsToItsSession(t *testing.T) {
	f := startFixture(t)
	other := connectAsRoot(t, f.routerAddresses[1], "CREATE DATABASE shop", "USE shop", "CREATE TABLE prices SELECT 1 AS price",
		"CREATE VIEW shown AS SELECT price FROM prices", "CREATE USER reporter", "GRANT SELECT ON shop.* TO reporter")
	owner, err := tryConnect(t, "reporter@"+f.routerAddresses[0]+"/")
	require.NoError(t, err)
	owner.mustRun("USE shop")
	require.Equal(t, "error 1044", owner.run("CREATE TEMPORARY TABLE prices (price INT)"))
	other.mustRun("GRANT CREATE TEMPORARY TABLES ON shop.* TO reporter")
	owner.mustRun("CREATE TEMPORARY TABLE prices (price INT)", "INSERT INTO prices VALUES (2)", "DO RELEASE_ALL_LOCKS()")

	require.Equal(t, "2", owner.run("SELECT price FROM prices"))
	require.Contains(t, owner.run("SHOW CREATE TABLE prices"), "prices|CREATE TEMPORARY TABLE `prices`")
	require.Contains(t, owner.run("SHOW COLUMNS FROM prices"), "price|int")
	require.Equal(t, "error 1235", owner.run("SELECT price FROM shown"))
	require.Equal(t, "1", other.run("SELECT price FROM prices"))
	require.Equal(t, "prices\nshown", other.run("SHOW TABLES"))
	findStoredName := func() string { return regexp.MustCompile(`#tmp-[\w-]+`).FindString(other.run("SHOW TABLEGROUP")) }
	storedName := findStoredName()
	require.NotEmpty(t, storedName)
	require.Equal(t, "error 1146", other.run("SELECT price FROM `"+storedName+"`"))

	owner.close()
	clustertest.WaitUntil(t, time.Minute, func() error {
		if name := findStoredName(); name != "" {
			return fmt.Errorf("table %s outlasts its session", name)
		}
		return nil
	})
}
