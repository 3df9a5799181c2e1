package sqlengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

func TestWriteDuringAnAlterKeepsItsGeneratedKey(t *testing.T) {
	f := startFixture(t)
	owner, holder, writer := f.connectToNewDatabase(t, "keyed"), f.connect(t, 0, "root"), f.connect(t, 0, "root")
	owner.mustRun("CREATE TABLE slugs (name VARCHAR(9) NOT NULL, slug VARCHAR(3) AS (name) STORED PRIMARY KEY)")
	owner.mustRun("INSERT INTO slugs (name) VALUES ('a')")
	holder.mustRun("BEGIN")
	holder.mustRun("SELECT * FROM keyed.slugs WHERE slug = 'a' FOR UPDATE")
	result := make(chan error, 1)
	go func() { // The fill of size waits for the lock.
		result <- owner.runWithoutInternalError("ALTER TABLE slugs MODIFY slug VARCHAR(9) AS (name) STORED, ADD size INT AS (LENGTH(name)) STORED")
	}()
	require.Eventually(t, func() bool {
		snapshot, _ := writer.engine.tryRefresh(t.Context())
		return catalog.HasPendingRule(snapshot.GetTable("keyed", "slugs").Table)
	}, time.Minute, 10*time.Millisecond)
	writer.mustRun("INSERT INTO keyed.slugs (name) VALUES ('b')")
	err := writer.runWithoutInternalError("INSERT INTO keyed.slugs (name) VALUES ('c    ')")
	require.True(t, sqlerror.HasCode(err, sqlerror.Retryable), "error %v", err)
	holder.mustRun("ROLLBACK")
	require.NoError(t, <-result)
	writer.mustRun("INSERT INTO keyed.slugs (name) VALUES ('c    ')")
	writer.expect("SELECT COUNT(*), SUM(LENGTH(slug)), SUM(size) FROM keyed.slugs", "3 | 7 | 7")
}
