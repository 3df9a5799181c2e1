package sqlengine

import "github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"

// mysqldump --single-transaction takes the global read lock only so that its binlog position matches its snapshot. A snapshot's
// position is exact without it, and the lock would stop all writes until the collector has answered. See journal/change-feed.md.
//
// Invariant: that program has one connection, and sees neither a row nor a position before it has the lock or a snapshot.
const dumpProgramName = "mysqldump"

// settleDeferredLock precedes each statement. It takes the deferred global read lock, unless node starts a snapshot or may precede one.
func (x *execution) settleDeferredLock(node any) error {
	if _, isSetting := node.(*syntax.SetTransaction); x.deferredLock == nil || isSetting {
		return nil
	}
	if begin, isBegin := node.(*syntax.Begin); !isBegin || !begin.ConsistentSnapshot {
		if err := x.acquireTableLock(x.deferredLock); err != nil {
			return err
		}
	}
	x.deferredLock = nil
	return nil
}
