package statemachine

import (
	"math/bits"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// A key sets five bits of one word. A full filter has about 2% false positives.
	keysPerFilterWord = 6
	// scanBytesPerSeek is the row data that a scan reads for the cost of one seek.
	scanBytesPerSeek = 4 << 10
	// A larger partition than maxScanBytesPerWord times the filter's words is not scanned:
	// 10 GiB for the default memory budget.
	maxScanBytesPerWord = 2 << 10
	// wordsPerSeek relates the cost of clearing the filter to that of one seek.
	wordsPerSeek = 4096
	wordsPerPage = 512
)

// keyFilter is a Bloom filter over all keys of the partitions that it covers. It
// proves a key absent with one memory access, where Pebble would search each memtable
// and each level's filter.
//
// A partition is scanned into the filter once its seeks for absent keys have cost as
// much as that scan, so only partitions that lead many inserts are covered. A full
// filter is cleared, and then covers none. See journal/apply.md.
type keyFilter struct {
	wordCount  int
	words      []atomic.Uint64 // Nil until it is needed.
	keyCount   atomic.Int64
	generation uint64      // Incremented when words is cleared.
	isBusy     atomic.Bool // Set during the allocation or a scan.
}

// KeyScan adds the existing keys of a partition to the filter.
//
// Invariant: while isComplete is set and generation is the filter's, the filter has
// every key of the States that refer to this scan. Apply adds each key written since
// the scan was created, and the scan adds the older ones. The pieces of a split share
// the scan; a merged or loaded State has none. Otherwise an insert would overwrite a row.
type KeyScan struct {
	filter     *keyFilter
	generation uint64
	isComplete atomic.Bool
}

// UseKeyFilter lets the Applier allocate a filter of capacityBytes.
func (a *Applier) UseKeyFilter(capacityBytes int64) { a.keyFilter.wordCount = int(capacityBytes / 8) }

// StartKeyFilterAllocation returns nil unless state is the first to need the filter. The
// caller then runs the result on any goroutine; it calls onPage after each memory page.
// The pages are touched there because a run would otherwise take thousands of page faults.
func (a *Applier) StartKeyFilterAllocation(state *State) func(onPage func()) {
	f := &a.keyFilter
	if f.wordCount == 0 || f.isBusy.Load() || f.words != nil || state.absentSeekCount <= int64(f.wordCount/wordsPerSeek) {
		return nil
	}
	f.isBusy.Store(true)
	return func(onPage func()) {
		f.words = make([]atomic.Uint64, f.wordCount)
		for index := 0; index < len(f.words); index += wordsPerPage {
			f.words[index].Store(0)
			onPage()
		}
		f.isBusy.Store(false)
	}
}

// StartKeyScan returns a scan if one is due for state, whose rows take sizeBytes, and
// otherwise nil. It must be called between runs. The caller, on any goroutine, then
// opens an iterator, passes the partition's keys to AddKey, and calls Finish.
func (a *Applier) StartKeyScan(state *State, sizeBytes int64) *KeyScan {
	f := &a.keyFilter
	if f.isBusy.Load() || f.words == nil {
		return nil
	}
	if f.isFull() {
		clear(f.words)
		f.keyCount.Store(0)
		f.generation++
	}
	if state.keyScan.isCurrent() && state.keyScan.isComplete.Load() || sizeBytes > int64(f.wordCount)*maxScanBytesPerWord ||
		state.absentSeekCount <= sizeBytes/scanBytesPerSeek+int64(f.wordCount/wordsPerSeek) {
		return nil
	}
	f.isBusy.Store(true)
	state.keyScan, state.absentSeekCount = &KeyScan{filter: f, generation: f.generation}, 0
	return state.keyScan
}

// AddKey adds key and reports whether the filter has room for more.
func (s *KeyScan) AddKey(key []byte) bool {
	word, mask := s.filter.locateKey(key)
	if word.Load()&mask != mask {
		word.Or(mask)
		s.filter.keyCount.Add(1)
	}
	return !s.filter.isFull()
}

// Finish ends the scan. isSuccessful is false if its iterator failed. The scan is
// also incomplete if the filter is full, so the caller may stop when AddKey reports that.
func (s *KeyScan) Finish(isSuccessful bool) {
	s.isComplete.Store(isSuccessful && !s.filter.isFull())
	s.filter.isBusy.Store(false)
}

// isCurrent reports whether s, which may be nil, began after the filter was last cleared.
func (s *KeyScan) isCurrent() bool { return s != nil && s.generation == s.filter.generation }

// excludesKey reports whether key, which the partition must own, is certainly absent.
func (s *KeyScan) excludesKey(key []byte) bool {
	if !s.isCurrent() || !s.isComplete.Load() {
		return false
	}
	word, mask := s.filter.locateKey(key)
	return word.Load()&mask != mask
}

func (f *keyFilter) isFull() bool { return f.keyCount.Load() >= int64(f.wordCount)*keysPerFilterWord }

func (f *keyFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := xxh3.Hash(key)
	index, _ := bits.Mul64(hash, uint64(f.wordCount))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}
