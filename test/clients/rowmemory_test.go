package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/router"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestRowsThatWritesReadAreCharged(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE documents (id INT PRIMARY KEY, content LONGBLOB) PARTITION BY KEY (id) PARTITIONS 8")
	var rows []string
	for id := range 40 {
		f.Execute(f.db, fmt.Sprintf("INSERT INTO documents VALUES (%d, REPEAT('x', 500000))", id))
		rows = append(rows, fmt.Sprintf("(%d)", id))
	}
	_, address := f.startRouter(router.Config{MemoryBytes: 8 << 20})
	db := testmysql.Open(t, "root@tcp("+address+")/shop")
	for _, verb := range []string{"INSERT", "INSERT IGNORE", "REPLACE"} {
		transaction, err := db.Begin()
		requireNoError(t, err)
		_, err = transaction.Exec(verb + " INTO documents (id) VALUES " + strings.Join(rows, ","))
		requireErrorCode(t, err, sqlerror.CapacityExceeded)
		requireNoError(t, transaction.Rollback())
	}
}
