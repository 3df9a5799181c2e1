package sqlengine

import (
	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/tablelock"
)

// This file keeps the workers of a parallel dump from reading snapshots that the dump's table lock has not kept equal.

var errUnroutedGroup = sqlerror.New(sqlerror.Retryable,
	"the partitions of a table were unknown at the start of this snapshot, because the controller was unavailable; send ROLLBACK and retry")

// getLockOwner identifies the client's process. It omits the address, which a load balancer may vary between connections.
func (s *Session) getLockOwner() string { return s.options.User + "\x00" + s.options.ProcessID }

// getPublishedLockOwner returns the owner whose snapshots depend on the session's table lock. Any process can be a worker of the holder,
// unless that is mysqldump, which has one connection.
func (s *Session) getPublishedLockOwner() string {
	if s.dump.tool == toolMysqldump || s.dump.tool == toolMysqldump8 || s.engine.kv.GetClusterVersion() < clusterversion.V5 {
		return s.getLockOwner()
	}
	return protocol.AnyTableLockOwner
}

// verifyOwnerLocks follows takeConsistentSnapshot. It excludes from the snapshot the table groups with a broken
// READ lock that is published for the client's process and, without the controller, those whose route is not cached.
func (x *execution) verifyOwnerLocks(hasController bool) error {
	var groupIDs []uint32
	x.excludedGroups = map[uint32]error{}
	for _, group := range x.initialCatalog.Permanent.ListPartitionedGroups() {
		if hasController || x.engine.kv.Routes.Find(hashvector.AppendGroupPrefix(nil, group.Id)) != nil {
			groupIDs = append(groupIDs, group.Id)
		} else {
			x.excludedGroups[group.Id] = errUnroutedGroup
		}
	}
	brokenGroupIDs, err := tablelock.VerifyPublished(x.ctx, x.engine.kv.Client, x.getLockOwner(), x.initialCatalog, groupIDs)
	for _, groupID := range brokenGroupIDs {
		x.excludedGroups[groupID] = kvclient.ErrTableLockBroken
	}
	return err
}

// checkSnapshotIncludes precedes the use of a table of the group. A dump ignores the errors of some
// statements, so after a failure it refuses every table until the client has ended the transaction.
func (x *execution) checkSnapshotIncludes(groupID uint32) error {
	if err := x.excludedGroups[groupID]; err != nil && x.hasConsistentSnapshot() {
		x.markAborted()
		x.aborted.readErr = err
	}
	if x.aborted != nil {
		return x.aborted.readErr
	}
	return nil
}
