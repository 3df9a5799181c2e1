package rowlock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func checkInvariants(t *testing.T, table *Table) {
	t.Helper()
	ownedCount := 0
	for _, e := range table.listEntries(wholeSpan.Start, wholeSpan.End) {
		if len(e.holders)+len(e.passedOn) == 0 || len(e.waiters) > 0 && e.isGrantable(e.waiters[0]) {
			t.Fatalf("key %s is unused, or free for its first waiter", e.key)
		}
		for index, c := range e.holders {
			if index > 0 && (c.mode != e.holders[0].mode || c.mode == Exclusive) {
				t.Fatalf("key %s has holders with modes %v and %v", e.key, e.holders[0].mode, c.mode)
			}
		}
		for c := range e.iterateClaims {
			if o := c.owner; o != nil {
				if ownedCount++; table.owners[o.id] != o || o.waiting != c && !slices.Contains(o.claims, c) {
					t.Fatalf("the claim of owner %d on key %s is not indexed", o.id, e.key)
				}
			}
		}
	}
	for _, o := range table.owners {
		if ownedCount -= len(o.claims); o.waiting != nil {
			ownedCount--
		} else if len(o.claims) == 0 {
			t.Fatalf("owner %d has no claim", o.id)
		}
	}
	if ownedCount != 0 {
		t.Fatalf("the owners have %d claims that no entry has", -ownedCount)
	}
}

// runRandomCommands returns the state after a random sequence of messages, with no unfinished write.
func runRandomCommands(t *testing.T, seed uint64) *script {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 0))
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	s := &script{table: NewTable(), writes: map[uint64]*Write{}}
	for range 1 + random.IntN(200) {
		owner, key := 1+random.Uint64N(6), choose("a", "a", "b", "b1", "b2")
		command := choose("acquire", "acquire", "acquire", "acquire", "write", "write", "transfer", "export", "import",
			"renew", "withdraw", "unlock", "release", "pass-on")
		arguments := key + " " + choose(modeNames...) + " " +
			choose("", "", "nowait", "preempt", "applied-only", "add=-1", "awaits=1,2,3")
		isWriting := s.writes[owner] != nil && s.writes[owner].HasLocks()
		isExport := command == "transfer" || command == "export"
		switch {
		case command == "write" && isWriting:
			command = choose("applied", "failed")
		case command == "write":
			arguments = key + choose("=1 ", "+ ") + choose("", "a=2 ") + choose("", "pass-on", "prepare")
		case isExport && (random.IntN(4) > 0 || s.table.HasWrites(wholeSpan.Start, wholeSpan.End)):
			command, owner = "advance-ms", 300
		}
		s.runCommand(strings.Fields(fmt.Sprint(command, " ", owner, " ", arguments)))
		checkInvariants(t, s.table)
	}
	for owner := range uint64(7) {
		if w := s.writes[owner]; w != nil {
			s.table.FinishWrite(w, false)
		}
	}
	return s
}

// Messages can be lost, repeated and reordered, so no sequence of them may corrupt the table or leak a lock.
func TestRandomCommandsLeakNothing(t *testing.T) {
	for seed := range uint64(600) {
		s := runRandomCommands(t, seed)
		if s.table.Expire(s.now + Lease); s.table.CountLocks() > 0 || len(s.table.owners) > 0 {
			t.Fatalf("seed %d: %d locks and %d owners outlive the lease", seed, s.table.CountLocks(), len(s.table.owners))
		}
	}
}

// Deadlock detection follows only edges to other owners' locks. So if one owner alone holds a key,
// a repeated request of that owner must be granted, whoever else waits.
func TestNoOwnerWaitsForItself(t *testing.T) {
	for seed := range uint64(3000) {
		s := runRandomCommands(t, seed)
		for id, o := range s.table.owners {
			if o.waiting == nil {
				continue
			}
			e, request := o.waiting.entry, &protocol.LockRequest{Owner: id, Mode: o.waiting.mode, PollTimeoutMs: 1}
			isSoleHolder := len(e.holders)+len(e.passedOn) == 1 && e.findClaim(o) != nil
			if isSoleHolder && !s.table.Acquire(request, e.key, s.now).IsGranted && e.findClaim(o) != nil {
				t.Fatalf("seed %d: owner %d waits for key %s, which only it holds", seed, id, e.key)
			}
		}
	}
}
