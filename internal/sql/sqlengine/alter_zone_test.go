package sqlengine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

func TestWriteDuringAnAlterEvaluatesItsRulesInItsZone(t *testing.T) {
	f := startFixture(t)
	owner, holder, writer := f.connectToNewDatabase(t, "zones"), f.connect(t, 0, "root"), f.connect(t, 0, "root")
	owner.mustRun("CREATE TABLE events (id INT PRIMARY KEY, created_at TIMESTAMP NULL, written_hour INT AS (HOUR(created_at)) STORED)")
	owner.mustRun("INSERT INTO events (id) VALUES (1)")
	owner.mustRun("SET time_zone = '+09:00'")
	holder.mustRun("BEGIN")
	holder.mustRun("SELECT * FROM zones.events WHERE id = 1 FOR UPDATE")
	result := make(chan error, 1)
	go func() {
		result <- owner.runWithoutInternalError("ALTER TABLE events ADD altered_hour INT AS (HOUR(created_at)) STORED, ADD CHECK (HOUR(created_at) < 12)")
	}()
	require.Eventually(t, func() bool {
		snapshot, _ := writer.engine.tryRefresh(t.Context())
		return catalog.HasPendingRule(snapshot.GetTable("zones", "events").Table)
	}, time.Minute, 10*time.Millisecond)
	writer.mustRun("INSERT INTO zones.events (id, created_at) VALUES (2, '2024-01-01 20:00:00'), (3, '2024-01-01 21:00:00')")
	err := writer.runWithoutInternalError("INSERT INTO zones.events (id, created_at) VALUES (4, '2024-01-01 05:00:00')")
	require.True(t, sqlerror.HasCode(err, sqlerror.Retryable), "error %v", err)
	holder.mustRun("ROLLBACK")
	require.NoError(t, <-result)
	writer.expect("SELECT HOUR(created_at), written_hour, altered_hour FROM zones.events WHERE id = 3", "21 | 21 | 6")
}

func TestRuleThatIgnoresTheZoneIsAddedDuringAnUpgrade(t *testing.T) {
	session := startFixtureAt(t, clusterversion.V4).connectToNewDatabase(t, "old")
	session.mustRun("CREATE TABLE events (id INT PRIMARY KEY, created_at TIMESTAMP NULL)")
	session.mustRun("SET time_zone = '+09:00'")
	session.mustRun("ALTER TABLE events ADD CHECK (id > 0), ADD twice INT AS (id * 2)")
	session.expect("ALTER TABLE events ADD CHECK (HOUR(created_at) < 12)", "error 1235")
}
