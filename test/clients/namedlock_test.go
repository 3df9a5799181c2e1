package clients

import (
	"cmp"
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func TestNamedLocksSpanRoutersAndControllerRestarts(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	holder, other := f.openConnection(0, "root", ""), f.openConnection(1, "root", "")
	id := queryText(t, holder, "SELECT CONNECTION_ID()")
	requireEqual(t, queryText(t, holder, "SELECT GET_LOCK('Migrate', 0), GET_LOCK(?, 0)", "migrate"), "1|1")
	f.Restart(f.Controllers...)
	const inspect = "SELECT GET_LOCK('migrate', 0.05), RELEASE_LOCK('migrate'), IS_USED_LOCK('migrate')"
	requireEqual(t, queryText(t, other, inspect), "0|0|"+id)
	requireEqual(t, queryText(t, holder, "SELECT RELEASE_LOCK('migrate'), IS_FREE_LOCK('migrate')"), "1|0")
	requireEqual(t, queryText(t, holder, "SELECT RELEASE_ALL_LOCKS(), RELEASE_LOCK('migrate')"), "1|NULL")
	requireEqual(t, queryText(t, other, inspect), "1|1|NULL")
	requireErrorCode(t, getError(other.Exec("DO GET_LOCK(NULL, 0)")), sqlerror.WrongLockName)

	requireEqual(t, queryText(t, holder, "SELECT GET_LOCK('migrate', 0)"), "1")
	requireNoError(t, holder.Close())
	requireEqual(t, queryText(t, other, "SELECT GET_LOCK('migrate', 10)"), "1")
}

func TestNamedLockDeadlockHasOneVictim(t *testing.T) {
	const sessionCount = 3
	f := startShop(t, cluster.Options{RouterCount: 2})
	var sessions []*sql.DB
	for index := range sessionCount {
		sessions = append(sessions, f.openConnection(index%2, "root", ""))
		requireEqual(t, queryText(t, sessions[index], "SELECT GET_LOCK(?, 0)", index), "1")
	}
	// A wait that has ended is no part of a cycle.
	for index, session := range sessions {
		requireEqual(t, queryText(t, session, "SELECT GET_LOCK(?, 0.05)", (index+1)%sessionCount), "0")
	}

	for index, session := range sessions {
		const interrupted = "SELECT /*+ MAX_EXECUTION_TIME(100) */ GET_LOCK(?, 60)"
		requireErrorCode(t, getError(session.Exec(interrupted, (index+1)%sessionCount)), sqlerror.QueryTimeout)
	}

	errs := make(chan error, sessionCount)
	for index, session := range sessions {
		go func() {
			err := getError(session.Exec("DO GET_LOCK(?, 60)", (index+1)%sessionCount))
			errs <- cmp.Or(getError(session.Exec("DO RELEASE_ALL_LOCKS()")), err)
		}()
	}
	failureCount := 0
	for range sessionCount {
		if err := <-errs; err != nil {
			requireErrorCode(t, err, sqlerror.NamedLockDeadlock)
			failureCount++
		}
	}
	requireEqual(t, failureCount, 1)
}

// The waiter is about to end, as if its client had disconnected.
func TestBriefCycleOfNamedLocksIsNoDeadlock(t *testing.T) {
	f := startShop(t, cluster.Options{})
	leaving, staying := f.openConnection(0, "root", ""), f.openConnection(0, "root", "")
	f.Execute(leaving, "DO GET_LOCK('first', 0)")
	f.Execute(staying, "DO GET_LOCK('second', 0)")
	var group errgroup.Group
	group.Go(func() error { return getError(leaving.Exec("DO GET_LOCK('second', 0.5), RELEASE_ALL_LOCKS()")) })
	requireEqual(t, queryText(t, staying, "SELECT GET_LOCK('first', 60)"), "1")
	requireNoError(t, group.Wait())
}

func TestNamedLockExcludesOtherSessions(t *testing.T) {
	const clientCount, turnCount = 6, 10
	f := startShop(t, cluster.Options{RouterCount: 2})
	f.Execute(f.db, "INSERT INTO order_items VALUES (7, 1, 1, 0)")
	var clients errgroup.Group
	for index := range clientCount {
		db := f.openConnection(index%2, "root", "multiStatements=true")
		clients.Go(func() error {
			return getError(db.Exec(strings.Repeat(`DO GET_LOCK('counter', -1);
				SELECT quantity INTO @n FROM order_items;
				UPDATE order_items SET quantity = @n + 1; DO RELEASE_LOCK('counter');`, turnCount)))
		})
	}
	requireNoError(t, clients.Wait())
	requireEqual(t, queryText(t, f.db, "SELECT quantity FROM order_items"), fmt.Sprint(clientCount*turnCount))
}
