package rowlocks

import (
	"fmt"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/bench/checkout"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestPausedOrDeadRouterLosesItsLocks(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1, RouterCount: 2})
	c.Execute(c.OpenDatabase(0, "shop"), "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 10)")
	s := newScript(t, func(name byte) string { return c.FormatDSN(int(name-'a'), "shop") })
	s.runLines(`a> BEGIN
		a> SELECT n FROM t WHERE id = 1 FOR UPDATE => 10
		a> UPDATE t SET n = 9 WHERE id = 1
		b> UPDATE t SET n = n + 5 WHERE id = 1 => waits`)
	c.Routers[0].Pause()
	s.runLines("b> => affected 1")
	c.Routers[0].Resume()
	s.runLines(`a> COMMIT => error 1213
		a> BEGIN
		a> DELETE FROM t WHERE id = 1
		b> SELECT n FROM t WHERE id = 1 FOR UPDATE => waits`)
	c.Routers[0].Kill()
	s.runLines("b> => 15")
}

func TestCheckoutsDoNotFailDuringASplit(t *testing.T) {
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1, RouterCount: 2, StoreCount: 4})
	db := c.OpenDatabase(0, "shop")
	for index, form := range []string{checkout.Decrement, checkout.Cart, checkout.ForUpdate, checkout.ForUpdate} {
		driver := &mysqlclient.Driver{
			Addresses: []string{c.Routers[0].Address, c.Routers[1].Address},
			User:      "root", Database: fmt.Sprint("checkout", index), PipelinesLocks: index == 3,
		}
		config := checkout.Config{
			Form: form, ClientCount: 50, Duration: 2 * time.Second, HotItemCount: 1, OtherItemCount: 100, Stock: 1000,
		}
		result, err := checkout.Run(t.Context(), driver, config, func() {
			time.Sleep(100 * time.Millisecond)
			c.Execute(db, "ALTER TABLEGROUP "+driver.Database+" SPLIT INTO PARTITIONS 4 BY HOT VALUE (88)")
		})
		if err != nil || result.CommittedCount == 0 || result.FailedCount > 0 ||
			result.Violations.CountViolations() > 0 {
			t.Errorf(
				"%s: got %+v and error %v, expected orders and neither a failure nor a violation",
				form,
				result,
				err,
			)
		}
	}
}

func TestStoppingRouterEndsALockWait(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{ControllerCount: 1, RouterCount: 2})
	c.Execute(c.OpenDatabase(0, "shop"), "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 10)")
	s := newScript(t, func(name byte) string { return c.FormatDSN(int(name-'a'), "shop") })
	s.runLines(`a> BEGIN
		a> SELECT n FROM t WHERE id = 1 FOR UPDATE => 10
		b> BEGIN
		b> SELECT n FROM t WHERE id = 1 FOR UPDATE => waits`)
	if err := c.Routers[1].Stop(); err != nil {
		t.Fatal(err)
	}
	s.runLines("b> => error 1053")
}
