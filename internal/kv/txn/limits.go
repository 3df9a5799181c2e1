package txn

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// Limits on one transaction or autocommit statement. They do not depend on
// how many partitions it spans.
const (
	// MaxTransactionBytes limits the keys and rows written plus the keys read,
	// counting keyOverheadBytes more for each.
	MaxTransactionBytes = 16 << 20

	// MaxIndexBytes limits the entries of local indexes that are written or deleted, counting keyOverheadBytes
	// more for each. The stores enforce it, as they do MaxReadBytes, and MaxTransactionBytes for the rows that they compute.
	MaxIndexBytes = 64 << 20
	// MaxReadBytes limits the stored rows that the commit reads, to change or to validate them, plus the values
	// of the expressions that it evaluates on them. Their partitions apply nothing else meanwhile.
	MaxReadBytes = 1 << 30

	keyOverheadBytes = protocol.KeyOverheadBytes
)

type transactionSize struct {
	byteCount          int
	hasUnrecordedReads bool // Rolling back writes cannot make up for these.
	scanSize
}

// scanSize is the part of a transactionSize that forgetScans restores.
type scanSize struct {
	rangeByteCount      int // Included in transactionSize.byteCount.
	scannedKeyCount     uint64
	hasUnrecordedRanges bool
	// hasFailedCount says that the stores could not make an upper bound exact. scannedKeyCount is then zero.
	hasFailedCount bool
	// hasGroupedChecks says that scannedKeyCount has counted a checkGroup once, so the commit must merge its checks.
	hasGroupedChecks bool
	// groupsDisjointChecks says that grouping only the overlapping checks has not sufficed; see canJoinGroup.
	groupsDisjointChecks bool
}

func (s *transactionSize) addRange(byteCount int) {
	s.addKey(byteCount)
	s.rangeByteCount += byteCount + keyOverheadBytes
	s.hasUnrecordedRanges = s.hasUnrecordedRanges || s.byteCount > MaxTransactionBytes
}

func (s *transactionSize) addKey(byteCount int) {
	s.byteCount += byteCount + keyOverheadBytes
}

func (s transactionSize) check() error {
	if s.byteCount > MaxTransactionBytes || s.hasUnrecordedReads || s.hasUnrecordedRanges {
		return sqlerror.New(sqlerror.TransactionTooLarge,
			"transaction has more than %d bytes of written rows and read keys; not applied, use smaller transactions", MaxTransactionBytes)
	}
	if s.hasFailedCount {
		return sqlerror.New(sqlerror.Retryable,
			"the keys that an earlier scan of this transaction visited could not be counted; not applied, retry the transaction")
	}
	if s.scannedKeyCount > scan.MaxScannedKeys {
		return sqlerror.New(sqlerror.TransactionTooLarge,
			"transaction scanned more than %d keys; not applied, narrow its conditions or read with autocommit", scan.MaxScannedKeys)
	}
	return nil
}

// getMaxReadBytes bounds the stored rows that the mutations of a large commit read, whose
// sizes only the stores know. An insert reads none, or else ends the commit.
func (b *commitBuffers) getMaxReadBytes() (byteCount int) {
	if len(b.work.mutations) <= maxPooledWriteCount {
		return 0
	}
	for _, encoded := range b.work.mutations {
		if encoded.Kind != kvclient.Insert {
			byteCount += rowcodec.MaxRowBytes
		}
	}
	return min(byteCount, MaxReadBytes)
}

// getExtraTimeout returns the time that a large commit, which reads readBytes of stored rows,
// gets beyond the timeout. The sum stays below statemachine.RetentionPeriod.
func (b *commitBuffers) getExtraTimeout(readBytes int) time.Duration {
	s := b.size
	s.byteCount = max(s.byteCount, readBytes/(MaxReadBytes/MaxTransactionBytes))
	if len(b.work.mutations) > maxPooledWriteCount {
		indexBytes := min(b.work.estimateCost(b.schemas).IndexBytes, MaxIndexBytes)
		s.byteCount = max(s.byteCount, int(indexBytes)/(MaxIndexBytes/MaxTransactionBytes))
	}
	return time.Duration(s.byteCount>>19)*250*time.Millisecond + time.Duration(s.scannedKeyCount>>16)*time.Second
}

// entryMemoryBytes estimates the structures around one written or read key, those of the commit included.
const entryMemoryBytes = 400

// GetMemoryBytes estimates the memory that the transaction holds now, plus the encoded requests of its commit.
func (t *Transaction) GetMemoryBytes() int {
	byteCount := t.size.byteCount
	if t.size.hasUnrecordedReads && len(t.reads)+len(t.writes.Writes) == 0 {
		byteCount = t.size.rangeByteCount
	}
	if t.size.hasUnrecordedReads || t.size.hasUnrecordedRanges { // The size also counts what is not recorded.
		byteCount = min(byteCount, MaxTransactionBytes)
	}
	return 2*byteCount + t.cachedBytes + entryMemoryBytes*(len(t.writes.Writes)+len(t.reads))
}
