package scan

import (
	"context"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

type rowMeterKey struct{}

// WithRowMeter makes GetMany pass the size of each response to meter, whose error ends the
// call. The calls of meter never overlap.
func WithRowMeter(ctx context.Context, meter func(byteCount int) error) context.Context {
	var mu sync.Mutex
	return context.WithValue(ctx, rowMeterKey{}, func(byteCount int) error {
		mu.Lock()
		defer mu.Unlock()
		return meter(byteCount)
	})
}

// maxCallRowBytes is what one statement may hold.
const maxCallRowBytes = 256 << 20

// RowMeter charges the rows of one call: to the meter of its context, or else to the router's
// budget until release. It is safe for concurrent use.
type RowMeter struct {
	addToCaller func(byteCount int) error
	hasBudget   bool
	memory      backgroundMemory
	totalBytes  atomic.Int64
}

func (c *Reader) NewRowMeter(ctx context.Context) *RowMeter {
	meter := &RowMeter{hasBudget: c.Config.Memory != nil}
	meter.addToCaller, _ = ctx.Value(rowMeterKey{}).(func(int) error)
	meter.memory.initialize(c.Config.Memory)
	return meter
}

// AddBytes does nothing if m is nil.
func (m *RowMeter) AddBytes(byteCount int) error {
	if m == nil {
		return nil
	}
	if m.addToCaller != nil {
		return m.addToCaller(byteCount)
	}
	if m.hasBudget && m.totalBytes.Add(int64(byteCount)) > maxCallRowBytes {
		return sqlerror.New(sqlerror.CapacityExceeded,
			"the rows that the statement names exceed %d MiB of router memory; not applied, name fewer rows", maxCallRowBytes>>20)
	}
	return m.memory.addBytes(byteCount)
}

func (m *RowMeter) Release() { m.memory.releaseAll() }

// maxFetchBytes is about the most that one fetch of an ordered scan keeps of its pages.
const maxFetchBytes = maxQueryBytes + 2*maxRoundBytes

// maxAliasedPageBytes is the largest page that a key or a RecordedRead may keep in memory, uncharged,
// after its rows are dropped. Smaller ones save the copy and the digest.
const maxAliasedPageBytes = 64 << 10

// scanMemory is a Scanner's part of its connection's memory account, which may be nil.
type scanMemory struct {
	mu        sync.Mutex // The pieces of an ordered scan are read in parallel.
	account   *memorybudget.Account
	charge    memorybudget.Charge
	pageBytes int // Of the fetch in progress.
}

func (m *scanMemory) setCharge(byteCount int) error {
	if m.account == nil {
		return nil
	}
	return m.account.Set(&m.charge, byteCount)
}

// startFetch releases the rows of the previous fetch, which have been returned.
func (m *scanMemory) startFetch() {
	m.pageBytes = 0
	_ = m.setCharge(0) // A release cannot fail.
}

// chargePage counts a page of a fetch in progress, for which the account's owner waits. m may be nil.
func (m *scanMemory) chargePage(byteCount int) error {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pageBytes = min(m.pageBytes+byteCount, maxFetchBytes)
	return m.setCharge(max(int(m.charge), m.pageBytes))
}

// chargeRows assumes that each batch which is read ahead will be as large as the latest.
func (s *Scanner) chargeRows() error {
	byteCount := 0
	for _, row := range s.stored {
		byteCount += int(unsafe.Sizeof(row)) + len(row.Key) + len(row.Value)
	}
	source, readsAhead := s.source.(*storageOrderSource)
	if !readsAhead {
		return s.memory.setCharge(byteCount)
	}
	byteCount += source.groupBytes
	source.readAhead.setPrepaidBytes(byteCount * len(source.batches))
	return s.memory.setCharge(byteCount * (1 + len(source.batches)))
}

// backgroundMemory charges rows that arrive on goroutines which cannot use a connection's
// account. It is safe for concurrent use, and has no limit until initialize.
type backgroundMemory struct {
	mu           sync.Mutex // Guards the fields below.
	account      memorybudget.Account
	charge       memorybudget.Charge
	byteCount    int
	prepaidBytes int // The part of byteCount that a connection's account covers.
	// allowance, if not nil, is charged as far as its budget permits, and account for the rest.
	allowance       *memorybudget.Account
	allowanceCharge memorybudget.Charge
}

func (m *backgroundMemory) initialize(budget *memorybudget.Budget) { m.account = *budget.NewAccount() }

// AddBytes has the outcome of memorybudget.Account.Add. m may be nil.
func (m *backgroundMemory) addBytes(byteCount int) error {
	if m == nil || byteCount == 0 {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byteCount += byteCount
	return m.updateChargeLocked()
}

func (m *backgroundMemory) setBytes(byteCount int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byteCount = byteCount
	return m.updateChargeLocked()
}

func (m *backgroundMemory) setPrepaidBytes(byteCount int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.prepaidBytes = byteCount
	_ = m.updateChargeLocked() // The next increase repeats a refusal.
}

// releaseAll returns the number of bytes that were counted.
func (m *backgroundMemory) releaseAll() (byteCount int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	byteCount, m.byteCount = m.byteCount, 0
	_ = m.updateChargeLocked() // A release cannot fail.
	return byteCount
}

func (m *backgroundMemory) updateChargeLocked() error {
	byteCount := max(m.byteCount-m.prepaidBytes, 0)
	if m.allowance != nil {
		_ = m.allowance.TrySet(&m.allowanceCharge, byteCount) // After a refusal, account gets the increase.
		// The rest counts twice, as it will for a list that gets the rows: in its Scanner and in its
		// result. Otherwise many rounds would fill the heap with rows that no list can return.
		byteCount = 2 * (byteCount - int(m.allowanceCharge))
	}
	return m.account.Set(&m.charge, byteCount)
}
