package clients

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestJoiningTableGroupNeedsRightsOnItsTables(t *testing.T) {
	const definition = " (a BIGINT, b BIGINT, PRIMARY KEY (a, b)) PARTITION BY KEY (a, b) TABLEGROUP = shop_group"
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE DATABASE scratch", "CREATE USER owner, guest", "GRANT CREATE, ALTER ON shop.* TO owner",
		"GRANT ALL ON scratch.* TO guest", "GRANT SELECT ON shop.orders TO guest")
	guest := testmysql.Open(t, "guest@tcp("+f.Routers[0].Address+")/scratch")
	requireErrorCode(t, getError(guest.Exec("CREATE TABLE probe"+definition)), sqlerror.PrivilegeRequired)
	f.Execute(guest, "CREATE TABLE copied LIKE shop.orders")
	f.Execute(testmysql.Open(t, "owner@tcp("+f.Routers[0].Address+")/shop"), "CREATE TABLE refunds"+definition,
		"ALTER TABLEGROUP shop_group SPLIT INTO PARTITIONS 2 BY HOT VALUE (99)")
}
