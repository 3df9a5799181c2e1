package compatibility

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestRevocationHoldsThroughAnUpgrade(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{Executable: buildRelease(t, clusterversion.V1), ControllerCount: 1, RouterCount: 2})
	upgrade := func(nodes ...*cluster.Node) {
		for _, node := range nodes {
			require.NoError(t, node.Stop())
			node.Command[0] = clustertest.BuildBinary(t)
		}
		c.Restart(nodes...)
	}
	requireAccess := func(table string, isAllowed bool) {
		for _, router := range c.Routers {
			clerk := testmysql.Open(t, "clerk:example@tcp("+router.Address+")/")
			clustertest.WaitUntil(t, time.Minute, func() error {
				_, err := clerk.Exec("SELECT * FROM sales." + table + " WHERE id = 1")
				if isDenied := err != nil && strings.Contains(err.Error(), "1142"); isDenied && !isAllowed {
					return nil
				} else if !isAllowed {
					return errors.Join(err, fmt.Errorf("%s does not deny access to %s", router.Name, table))
				}
				return err
			})
		}
	}
	c.Execute(c.OpenDatabase(1, "sales"), "CREATE TABLE orders (id INT PRIMARY KEY)", "CREATE TABLE items LIKE orders",
		"CREATE USER clerk IDENTIFIED BY 'example'", "GRANT SELECT ON Sales.* TO clerk",
		"REVOKE SELECT ON Sales.* FROM clerk",
		"CREATE USER clerk@'127.0.0.0/255.0.0.0' IDENTIFIED BY 'abandoned'") // It matches no login, and must not begin to.
	requireAccess("orders", true) // The previous release revoked nothing.

	upgrade(c.ListNodes()...)
	requireAccess("orders", true)
	c.Execute(c.OpenDatabase(0, ""), "REVOKE SELECT ON Sales.* FROM clerk", "GRANT SELECT ON Sales.Items TO clerk")
	requireAccess("items", true)
	c.Execute(c.OpenDatabase(1, ""), "CREATE ROLE auditor", "GRANT auditor TO clerk WITH ADMIN OPTION", "ALTER USER clerk")
	requireAccess("items", true)
	requireAccess("orders", false)
}
