package clients

import (
	"fmt"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// The resumed router finds the INSERT and the new catalog together, and may take either first.
func TestPausedRouterInsertsAfterAnExhaustedIDIsWidened(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	client := f.OpenDatabase(1, "shop")
	client.SetMaxOpenConns(1)
	for index := range 3 {
		table := fmt.Sprint("exhausted", index)
		f.Execute(f.db, "CREATE TABLE "+table+" (id TINYINT PRIMARY KEY AUTO_INCREMENT)", "INSERT INTO "+table+" VALUES (127)")
		requireErrorCode(t, getError(client.Exec("INSERT INTO "+table+" VALUES (NULL)")), sqlerror.AutoIncrementExhausted)
		f.Routers[1].Pause()
		f.Execute(f.db, "ALTER TABLE "+table+" MODIFY id INT AUTO_INCREMENT")
		time.AfterFunc(50*time.Millisecond, f.Routers[1].Resume)
		if err := getError(client.Exec("INSERT INTO " + table + " VALUES (NULL)")); err != nil {
			requireErrorCode(t, err, sqlerror.Retryable)
		}
	}
}
