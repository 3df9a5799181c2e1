package kvclient

import (
	"context"
	"sync"
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
)

// entryMemoryBytes estimates the structures around one written or read key, those of the commit included.
const entryMemoryBytes = 400

// GetMemoryBytes estimates the memory that the transaction holds now, plus the encoded requests of its commit.
func (t *Transaction) GetMemoryBytes() int {
	return 2*t.size.byteCount + t.cachedBytes + entryMemoryBytes*(len(t.writes.Writes)+len(t.reads))
}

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

func meterRows(ctx context.Context, byteCount int) error {
	if meter, ok := ctx.Value(rowMeterKey{}).(func(int) error); ok {
		return meter(byteCount)
	}
	return nil
}

// maxFetchBytes is about the most that one fetch of an ordered scan keeps of its pages.
const maxFetchBytes = maxQueryBytes + 2*maxRoundBytes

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

// startFetch releases the rows of an ordered scan's previous fetch, which have been returned.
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

// estimateMemoryBytes assumes that each batch which is read ahead will be as large as the latest.
func (s *Scanner) estimateMemoryBytes() (byteCount int) {
	for _, row := range s.stored {
		byteCount += int(unsafe.Sizeof(row)) + len(row.Key) + len(row.Value)
	}
	if source, readsAhead := s.source.(*storageOrderSource); readsAhead {
		byteCount = (byteCount + source.groupBytes) * (1 + len(source.batches))
	}
	return byteCount
}
