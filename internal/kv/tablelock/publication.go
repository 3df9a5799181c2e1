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
	err = kvclient.RunOnWorkers(len(groupIDs), maxParallelRequests, func(index int) error {
		brokenChecks, err := listBrokenChecks(ctx, client, owner, known, groupIDs[index])
		if slices.ContainsFunc(brokenChecks, func(check *protocol.TableLockCheck) bool { return check.CatalogTableCount > 0 }) {
			return kvclient.ErrTableLockBroken
		} else if len(brokenChecks) > 0 {
			mu.Lock()
			defer mu.Unlock()
			brokenGroupIDs = append(brokenGroupIDs, groupIDs[index])
		}
		return err
	})
	return brokenGroupIDs, err
}

func listBrokenChecks(ctx context.Context, client *kvclient.Client, owner string, known *catalog.Snapshot, groupID uint32) ([]*protocol.TableLockCheck, error) {
	listChecks := func() ([]*protocol.TableLockCheck, error) {
		response, err := sendCheck(ctx, client, hashvector.AppendGroupPrefix(nil, groupID), &protocol.TableLockCheck{Owner: owner})
		if errors.Is(err, kvclient.ErrStaleSchema) { // The table group is dropped, and its locks with it.
			return nil, nil
		}
		return response.TableLockChecks, err
	}
	checks, err := listChecks()
	if err != nil {
		return nil, err
	}
	var brokenChecks []*protocol.TableLockCheck
	for _, check := range checks {
		if err := verifyCheck(ctx, client, groupID, check, known); errors.Is(err, kvclient.ErrTableLockBroken) {
			brokenChecks = append(brokenChecks, check)
		} else if err != nil {
			return nil, err
		}
	}
	if len(brokenChecks) > 0 { // A lock that was released meanwhile does not concern the snapshot.
		checks, err = listChecks()
	}
	return slices.DeleteFunc(brokenChecks, func(check *protocol.TableLockCheck) bool { return !slices.ContainsFunc(checks, check.EqualVT) }), err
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
	err := runChecks(ctx, client, map[uint32]*protocol.TableLockCheck{groupID: check})
	if errors.Is(err, kvclient.ErrStaleSchema) {
		return kvclient.ErrTableLockBroken
	}
	return err
}
