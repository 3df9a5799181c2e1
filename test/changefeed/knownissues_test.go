package changefeed

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// findViolation waits for the replica, and returns a violation if it stops, or if it answers one of queries differently in UTC.
func (r *replica) findViolation(f *fixture, queries ...string) error {
	f.Execute(f.db, "SET time_zone = '+00:00'")
	if err := r.waitForGTIDsOrStop(f.readStatus(f.db).gtids); err != nil {
		return knownissue.NewViolation("%v", err)
	}
	for _, query := range queries {
		if expected, actual := listRows(r.t, f.db, query), listRows(r.t, r.DB, query); !slices.Equal(expected, actual) {
			return knownissue.NewViolation("%s returns %v on the cluster and %v on the replica", query, expected, actual)
		}
	}
	return nil
}
