package sqlengine

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestSkippedRowsKeepAutoIncrementValues(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "imports")
	c.mustRun("CREATE TABLE t (id TINYINT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)")
	knownissue.Expect(t, "skipped_bulk_rows_exhaust_auto_increment", func() error {
		for importIndex := range 10 {
			_, err := c.run("INSERT IGNORE INTO t (code) " + formatSequence(20) + "SELECT i FROM n")
			if sqlerror.HasCode(err, sqlerror.AutoIncrementExhausted) {
				return knownissue.NewViolation("import %d of the same 20 rows: %v", importIndex+1, err)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}
