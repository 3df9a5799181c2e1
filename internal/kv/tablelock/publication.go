package tablelock

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// A parallel dump holds a lock on one connection while its workers take snapshots on others, possibly through other
// routers. mydumper ignores the errors of the first connection, so a broken lock must fail the workers' snapshots.

// publish makes VerifyPublished check the lock of tables for options.Owner.
func (l *Lock) publish(ctx context.Context, tables []*protocol.Table, options Options) error {
	records := map[uint32]*protocol.TableLock{}
	for groupID, check := range l.buildChecks(tables) {
		if options.IsGlobal {
			check.CatalogTableCount = uint32(len(tables))
		}
		records[groupID] = &protocol.TableLock{Id: l.id, Owner: options.Owner, Check: check}
	}
	l.isPublished = true
	return l.sendToGroupStarts(ctx, protocol.TableLockStep_PUBLISH, records)
}

// VerifyPublished follows a snapshot whose catalog is known. It returns those of groupIDs in which owner holds a lock whose
// tables may differ, in rows or definitions, between that snapshot and the time of Acquire. For a global lock it returns
// kvclient.ErrTableLockBroken instead.
func VerifyPublished(ctx context.Context, client *kvclient.Client, owner string, known *catalog.Snapshot, groupIDs []uint32) (brokenGroupIDs []uint32, err error) {
	var mu sync.Mutex
	publishedGroups := map[uint64][]uint32{} // By the id of each global lock.
	err = kvclient.RunOnWorkers(len(groupIDs), maxParallelRequests, func(index int) error {
		checks, err := listChecks(ctx, client, owner, groupIDs[index])
		if err != nil {
			return err
		}
		brokenChecks, err := listBrokenChecks(ctx, client, owner, groupIDs[index], checks, func(check *protocol.TableLockCheck) error {
			return verifyCheck(ctx, client, groupIDs[index], check, known)
		})
		if slices.ContainsFunc(brokenChecks, isGlobalCheck) {
			return kvclient.ErrTableLockBroken
		}
		mu.Lock()
		defer mu.Unlock()
		if len(brokenChecks) > 0 {
			brokenGroupIDs = append(brokenGroupIDs, groupIDs[index])
		}
		for _, check := range checks {
			if isGlobalCheck(check) {
				publishedGroups[check.LockId] = append(publishedGroups[check.LockId], groupIDs[index])
			}
		}
		return err
	})
	for lockID, published := range publishedGroups {
		if err == nil {
			slices.Sort(published)
			err = (&Lock{client: client, id: lockID, groupIDs: published}).verifyOtherGroups(ctx, owner, known, groupIDs)
		}
	}
	return brokenGroupIDs, err
}

func isGlobalCheck(check *protocol.TableLockCheck) bool { return check.CatalogTableCount > 0 }

// verifyOtherGroups finds the tables that have replaced those of a dropped group. l is a global lock, with the groups that publish it.
// It is in the other groups too, unless they are newer.
func (l *Lock) verifyOtherGroups(ctx context.Context, owner string, known *catalog.Snapshot, groupIDs []uint32) error {
	tables := slices.DeleteFunc(slices.Clone(known.Permanent.GetTables()), func(table *protocol.Table) bool {
		return l.GetLockID(table.GroupId) != 0 || !slices.Contains(groupIDs, table.GroupId)
	})
	brokenChecks, err := listBrokenChecks(ctx, l.client, owner, l.groupIDs[0], []*protocol.TableLockCheck{{LockId: l.id}}, func(*protocol.TableLockCheck) error {
		return l.Verify(ctx, tables)
	})
	if len(brokenChecks) > 0 {
		return kvclient.ErrTableLockBroken
	}
	return err
}

func listChecks(ctx context.Context, client *kvclient.Client, owner string, groupID uint32) ([]*protocol.TableLockCheck, error) {
	response, err := sendCheck(ctx, client, hashvector.AppendGroupPrefix(nil, groupID), &protocol.TableLockCheck{Owner: owner})
	if errors.Is(err, kvclient.ErrStaleSchema) { // The table group is dropped, and its locks with it.
		return nil, nil
	}
	return response.TableLockChecks, err
}

// listBrokenChecks returns those of checks that fail verify, and that owner then still publishes in the group.
func listBrokenChecks(
	ctx context.Context, client *kvclient.Client, owner string, groupID uint32, checks []*protocol.TableLockCheck, verify func(*protocol.TableLockCheck) error,
) (brokenChecks []*protocol.TableLockCheck, err error) {
	for _, check := range checks {
		if err := verify(check); errors.Is(err, kvclient.ErrTableLockBroken) || errors.Is(err, kvclient.ErrStaleSchema) {
			brokenChecks = append(brokenChecks, check)
		} else if err != nil {
			return nil, err
		}
	}
	if len(brokenChecks) > 0 { // A lock that was released meanwhile does not concern the snapshot.
		checks, err = listChecks(ctx, client, owner, groupID)
	}
	return slices.DeleteFunc(brokenChecks, func(broken *protocol.TableLockCheck) bool {
		return !slices.ContainsFunc(checks, func(check *protocol.TableLockCheck) bool { return check.LockId == broken.LockId })
	}), err
}

func verifyCheck(ctx context.Context, client *kvclient.Client, groupID uint32, check *protocol.TableLockCheck, known *catalog.Snapshot) error {
	if count := int(check.CatalogTableCount); count > 0 && count != len(known.Permanent.GetTables()) {
		return kvclient.ErrTableLockBroken
	}
	for index, tableID := range check.TableIds {
		if schema := known.GetTableByID(tableID); schema == nil || schema.Table.Version != check.TableVersions[index] {
			return kvclient.ErrTableLockBroken
		}
	}
	return runChecks(ctx, client, map[uint32]*protocol.TableLockCheck{groupID: check})
}
