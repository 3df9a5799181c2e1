// Package digest sums a router's statements by account and shape.
// See journal/statement-summaries.md.
package digest

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// maxEntryCount bounds a Table to about 2 MiB. When it is reached, the lighter half is summed by account.
	maxEntryCount = 1000
	// windowSeconds is the interval of the baselines. The recent sums cover between one and two.
	windowSeconds = 30
)

// Key identifies a row. An empty Shape stands for the account's lighter shapes.
type Key struct {
	User, Host      string
	AccountID       uint64
	Database, Shape string
}

func (k Key) getOverflowKey() Key { return Key{User: k.User, Host: k.Host, AccountID: k.AccountID} }

// Execution is one finished statement.
type Execution struct {
	EndTime                           time.Time
	Duration                          time.Duration
	ScannedKeyCount, AffectedRowCount uint64
	HasFailed                         bool
}

// Indexes of entry.sums.
const (
	sumCount = iota
	sumErrors
	sumMicroseconds
	sumScannedKeys
	sumAffectedRows
	sumKindCount
)

type entry struct {
	sums            [sumKindCount]atomic.Uint64
	maxMicroseconds atomic.Uint64
	lastSeen        atomic.Int64
	firstSeen       int64
	// baselines holds sums at the starts of the previous and of the current window.
	baselines [2][sumKindCount]uint64
}

func (e *entry) addExecution(execution *Execution) {
	microseconds := uint64(execution.Duration.Microseconds())
	e.sums[sumCount].Add(1)
	e.sums[sumMicroseconds].Add(microseconds)
	if execution.HasFailed {
		e.sums[sumErrors].Add(1)
	}
	if execution.ScannedKeyCount > 0 {
		e.sums[sumScannedKeys].Add(execution.ScannedKeyCount)
	}
	if execution.AffectedRowCount > 0 {
		e.sums[sumAffectedRows].Add(execution.AffectedRowCount)
	}
	for highest := e.maxMicroseconds.Load(); microseconds > highest && !e.maxMicroseconds.CompareAndSwap(highest, microseconds); {
		highest = e.maxMicroseconds.Load()
	}
	if second := execution.EndTime.Unix(); e.lastSeen.Load() != second {
		e.lastSeen.Store(second)
	}
}

// addEntry requires the write lock of the Table.
func (e *entry) addEntry(other *entry) {
	for index := range e.sums {
		e.sums[index].Add(other.sums[index].Load())
		e.baselines[0][index] += other.baselines[0][index]
		e.baselines[1][index] += other.baselines[1][index]
	}
	e.maxMicroseconds.Store(max(e.maxMicroseconds.Load(), other.maxMicroseconds.Load()))
	e.lastSeen.Store(max(e.lastSeen.Load(), other.lastSeen.Load()))
	e.firstSeen = min(e.firstSeen, other.firstSeen)
}

func (e *entry) getSum(index int, isRecent bool) uint64 {
	if isRecent {
		return e.sums[index].Load() - e.baselines[0][index]
	}
	return e.sums[index].Load()
}

// Table holds the sums of one router. The zero value is ready, and safe for concurrent use.
type Table struct {
	mu      sync.RWMutex
	entries map[Key]*entry // Guarded by mu. The read lock suffices for an entry's atomic fields.
	// windowStart is the Unix time of the latest baselines.
	windowStart int64 // Guarded by mu.
}

// Record adds execution to the row of key.
func (t *Table) Record(key Key, execution *Execution) {
	second := execution.EndTime.Unix()
	t.mu.RLock()
	if found := t.entries[key]; found != nil && second < t.windowStart+windowSeconds {
		found.addExecution(execution)
		t.mu.RUnlock()
		return
	}
	t.mu.RUnlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.advanceWindow(second)
	if t.entries[key] == nil && len(t.entries) >= maxEntryCount {
		t.evictLighterHalf()
	}
	t.getEntry(key, second).addExecution(execution)
}

func (t *Table) getEntry(key Key, second int64) *entry {
	if t.entries == nil {
		t.entries = map[Key]*entry{}
	}
	if t.entries[key] == nil {
		t.entries[key] = &entry{firstSeen: second}
	}
	return t.entries[key]
}

func (t *Table) advanceWindow(second int64) {
	elapsedCount := (second - t.windowStart) / windowSeconds
	if elapsedCount <= 0 {
		return
	}
	t.windowStart += elapsedCount * windowSeconds
	for _, e := range t.entries {
		for range min(elapsedCount, int64(len(e.baselines))) {
			e.baselines[0] = e.baselines[1]
			for index := range e.sums {
				e.baselines[1][index] = e.sums[index].Load()
			}
		}
	}
}

// evictLighterHalf keeps the quarter of the shapes with the most recent time, and of the others those with the most time.
func (t *Table) evictLighterHalf() {
	keys := slices.Collect(maps.Keys(t.entries))
	for _, isRecent := range []bool{true, false} {
		slices.SortFunc(keys, func(left, right Key) int {
			return cmp.Compare(t.entries[right].getSum(sumMicroseconds, isRecent), t.entries[left].getSum(sumMicroseconds, isRecent))
		})
		keys = keys[maxEntryCount/4:]
	}
	for _, key := range keys {
		evicted, sumKey := t.entries[key], key.getOverflowKey()
		if key == sumKey {
			sumKey = Key{} // There can be more accounts than entries.
		}
		delete(t.entries, key)
		t.getEntry(sumKey, evicted.firstSeen).addEntry(evicted)
	}
}

// ListSummaries answers request at the time now.
func (t *Table) ListSummaries(request *protocol.ActivityRequest, now time.Time) []*protocol.StatementSummary {
	isRecent, account := request.Kind == protocol.ActivityKind_ACTIVITY_RECENT_STATEMENTS, request.Account
	var summaries []*protocol.StatementSummary
	t.mu.Lock()
	t.advanceWindow(now.Unix())
	for key, e := range t.entries {
		isVisible := account == nil || key.getOverflowKey() == Key{User: account.User, Host: account.Host, AccountID: account.Id}
		if count := e.getSum(sumCount, isRecent); isVisible && count > 0 {
			summaries = append(summaries, &protocol.StatementSummary{
				Account: &protocol.AccountIdentity{User: key.User, Host: key.Host, Id: key.AccountID}, Database: key.Database, Shape: key.Shape,
				Count: count, ErrorCount: e.getSum(sumErrors, isRecent), TotalMicroseconds: e.getSum(sumMicroseconds, isRecent),
				ScannedKeyCount: e.getSum(sumScannedKeys, isRecent), AffectedRowCount: e.getSum(sumAffectedRows, isRecent),
				MaxMicroseconds: e.maxMicroseconds.Load(), FirstSeen: e.firstSeen, LastSeen: e.lastSeen.Load(),
			})
		}
	}
	t.mu.Unlock()
	return summaries
}
