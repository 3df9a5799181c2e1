package rowlock

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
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

// Messages can be lost, repeated and reordered, so no sequence of them may corrupt the table or leak a lock.
func TestRandomCommandsLeakNothing(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		s := &script{table: NewTable(), writes: map[uint64]*Write{}}
		for range 200 {
			owner, key := 1+random.Uint64N(6), choose("a", "a", "b", "b1", "b2")
			command := choose("acquire", "acquire", "acquire", "write", "write", "transfer",
				"renew", "withdraw", "unlock", "release", "pass-on")
			arguments := key + " " + choose(modeNames...) + " " +
				choose("", "", "nowait", "preempt", "applied-only", "add=-1", "awaits=1,2,3")
			isWriting := s.writes[owner] != nil && s.writes[owner].HasLocks()
			switch {
			case command == "write" && isWriting:
				command = choose("applied", "failed")
			case command == "write":
				arguments = key + choose("=1 ", "+ ") + choose("", "a=2 ") + choose("", "pass-on", "prepare")
			case command == "transfer" && (random.IntN(4) > 0 || s.table.HasWrites(wholeSpan.Start, wholeSpan.End)):
				command, owner = "advance-ms", 300
			}
			s.runCommand(strings.Fields(fmt.Sprint(command, " ", owner, " ", arguments)))
			checkInvariants(t, s.table)
		}
		for _, w := range s.writes {
			s.table.FinishWrite(w, false)
		}
		if s.table.Expire(s.now + Lease); s.table.CountLocks() > 0 || len(s.table.owners) > 0 {
			t.Fatalf(
				"seed %d: %d locks and %d owners outlive the lease",
				seed,
				s.table.CountLocks(),
				len(s.table.owners),
			)
		}
	}
}
