package migration

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

func TestWayBackToMariaDBFollowsAddedJSONColumn(t *testing.T) {
	t.Parallel()
	m := startWayBack(t, true, createNotes)
	knownissue.Expect(t, "mariadb_replica_stops_at_json", func() error {
		if err := m.applyOnWayBack("ALTER TABLE notes ADD options JSON", "INSERT INTO notes (id) VALUES (1)"); err != nil {
			return knownissue.NewViolation("%v", err)
		}
		return nil
	})
}
