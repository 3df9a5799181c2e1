// Package memorybudget bounds the memory that the connections of a router hold together.
//
// Each connection has an Account, and a Charge on it for each purpose. An account
// touches the shared Budget only above freeBytes, so ordinary statements cost no atomic
// operation and are served even while large ones have exhausted the budget.
// See journal/router-memory.md.
package memorybudget

import (
	"math"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

const (
	freeBytes = 16 << 10
	// An account reserves whole chunks.
	chunkBytes = 16 << 10
	// Accounts above largeAccountBytes leave an eighth of the budget to smaller ones.
	largeAccountBytes = 1 << 20
)

// Budget is safe for concurrent use.
type Budget struct {
	limitBytes    int64
	reservedBytes atomic.Int64
}

// New returns a Budget of limitBytes.
func New(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// GetReservedBytes returns the part of the budget that is in use.
func (b *Budget) GetReservedBytes() int64 { return b.reservedBytes.Load() }

// NewAccount returns an empty account. That of a nil Budget has no limit.
func (b *Budget) NewAccount() *Account { return &Account{budget: b} }

// Account is the memory of one connection. It is not safe for concurrent use.
type Account struct {
	budget *Budget
	// usedBytes is the sum of the charges. It exceeds freeBytes + reservedBytes only after a refusal.
	usedBytes, reservedBytes int
}

// NewSibling returns an empty account of the same Budget, for another goroutine.
func (a *Account) NewSibling() *Account { return a.budget.NewAccount() }

// ExceedsHalfBudget reports whether byteCount is more than half of the whole Budget.
func (a *Account) ExceedsHalfBudget(byteCount int) bool {
	return a.budget != nil && int64(byteCount) > a.budget.limitBytes/2
}

// Add changes the used memory by byteCount, which may be negative. If the budget cannot cover
// an increase, Add returns error 3170 and still counts it, so the caller releases it as usual.
func (a *Account) Add(byteCount int) error {
	a.usedBytes += byteCount
	if a.usedBytes <= freeBytes && a.reservedBytes == 0 || a.budget == nil {
		return nil
	}
	if byteCount > 0 {
		osutil.AnnounceWork(a.usedBytes / 2) // Input is charged twice.
	}
	if a.updateReservation() || byteCount <= 0 {
		return nil
	}
	return sqlerror.New(sqlerror.CapacityExceeded,
		"the %d MiB that the router's --memory leaves for statements, results and transactions are in use; "+
			"not applied, retry later or use smaller ones", a.budget.limitBytes>>20)
}

func (a *Account) updateReservation() (isCovered bool) {
	neededBytes := (max(a.usedBytes-freeBytes, 0) + chunkBytes - 1) / chunkBytes * chunkBytes
	growth, limit := int64(neededBytes-a.reservedBytes), a.budget.limitBytes
	if neededBytes > largeAccountBytes {
		limit -= limit / 8
	}
	for growth != 0 {
		total := a.budget.reservedBytes.Load()
		if growth > 0 && total+growth > limit {
			return false
		}
		if a.budget.reservedBytes.CompareAndSwap(total, total+growth) {
			break
		}
	}
	a.reservedBytes = neededBytes
	return true
}

// GetFairBytes returns how much the account can hold without crowding out others: half of what they leave, or math.MaxInt.
func (a *Account) GetFairBytes() int {
	if a.budget == nil {
		return math.MaxInt
	}
	return (int(a.budget.limitBytes-a.budget.reservedBytes.Load()) + a.reservedBytes) / 2
}

// Close releases all charges.
func (a *Account) Close() { _ = a.Add(-a.usedBytes) }

// Charge is the number of bytes that an Account holds for one purpose.
type Charge int

// Set changes charge to byteCount, with the outcome of Add.
func (a *Account) Set(charge *Charge, byteCount int) error {
	growth := byteCount - int(*charge)
	*charge = Charge(byteCount)
	return a.Add(growth)
}

// TrySet is Set, but leaves charge unchanged after a refusal.
func (a *Account) TrySet(charge *Charge, byteCount int) error {
	previous := int(*charge)
	err := a.Set(charge, byteCount)
	if err != nil {
		_ = a.Set(charge, previous)
	}
	return err
}

// Release sets charge to zero.
func (a *Account) Release(charge *Charge) {
	if *charge != 0 {
		_ = a.Set(charge, 0)
	}
}
