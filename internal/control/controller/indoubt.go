package controller

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// A prepared transaction is in doubt if its primary key is in a lost partition. No router can decide it.
//
// Invariant: its writes are resolved only by resolveInDoubt, after a durable event has named their rows.
// The transaction may have been acknowledged, so any other abort could discard a write unnoticed.

const (
	// inDoubtInterval exceeds the time in which a running router ends its own failed commit.
	inDoubtInterval    = 3 * time.Second
	findRecordsTimeout = 2 * time.Second
	// An event ends with the row that passes maxInDoubtEventBytes.
	maxInDoubtEventBytes   = 8 << 10
	inDoubtEventsPerUpdate = 32
)

// inDoubtTransaction is a transaction in doubt, with the spans of the partitions in which it is prepared.
type inDoubtTransaction struct {
	transaction *protocol.TransactionRef
	spans       []*protocol.KeySpan
}

// runInDoubtResolver lasts for the term: routers keep preparing commits that a lost partition would decide.
func (s *clusterState) runInDoubtResolver() {
	var previous map[string]*inDoubtTransaction
	for interval := inDoubtInterval; wait.Sleep(s.ctx, interval) == nil; {
		start := time.Now()
		found, err := s.findInDoubt(s.ctx)
		unchanged := maps.Clone(found)
		maps.DeleteFunc(unchanged, func(id string, _ *inDoubtTransaction) bool { return previous[id] == nil })
		if err = cmp.Or(s.resolveInDoubt(s.ctx, unchanged), err); err != nil {
			s.logger.Warn("transactions of lost partitions may still lock rows", "error", err)
		}
		// The search reads every partition, so a large cluster repeats it less often.
		previous, interval = found, max(inDoubtInterval, 2*time.Since(start))
	}
}

// resolveAllInDoubt succeeds only if no transaction remains that a partition which was lost at the call may have committed.
func (s *clusterState) resolveAllInDoubt(ctx context.Context) error {
	found, err := s.findInDoubt(ctx)
	return cmp.Or(s.resolveInDoubt(ctx, found), err)
}

func (s *clusterState) serveResolveInDoubt(ctx context.Context, _ *protocol.ResolveInDoubtRequest) (*protocol.ResolveInDoubtResponse, error) {
	response := &protocol.ResolveInDoubtResponse{}
	if err := s.resolveAllInDoubt(ctx); ctx.Err() != nil {
		return nil, errNotLeader
	} else if err != nil {
		response.PendingReason = err.Error()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, partition := range s.listLostPartitions() {
		groupID := hashvector.GetGroupID(partition.Start)
		names := []string{"table group " + cmp.Or(s.catalog.GetGroupByID(groupID).GetName(), fmt.Sprint(groupID))}
		for _, schema := range s.catalog.ListGroupTables(groupID) {
			names = append(names, schema.Table.FormatName())
		}
		response.LostPartitions = append(response.LostPartitions, fmt.Sprintf("p%d [%s, %s) of %s", partition.PartitionId,
			hashvector.FormatBoundary(groupID, partition.Start), hashvector.FormatBoundary(groupID, partition.End), strings.Join(names, ", ")))
	}
	return response, nil
}

// listUserPartitions returns the partitions of all table groups in key order. The caller holds mu.
func (s *clusterState) listUserPartitions() (partitions []*protocol.Descriptor) {
	for _, groupID := range slices.Sorted(maps.Keys(s.groups)) {
		for _, entry := range s.directory.listSpan(hashvector.GetGroupSpan(groupID)) {
			partitions = append(partitions, entry.route.Partition)
		}
	}
	return partitions
}

// listLostPartitions requires mu.
func (s *clusterState) listLostPartitions() []*protocol.Descriptor {
	if len(s.stores.forgottenIDs) == 0 {
		return nil
	}
	return slices.DeleteFunc(s.listUserPartitions(), func(partition *protocol.Descriptor) bool { return !s.stores.isPartitionLost(partition) })
}

// listSearchableSpans returns the spans of the available partitions, if any partition is lost.
// The error names a partition that is neither lost nor available.
func (s *clusterState) listSearchableSpans() (spans []*protocol.KeySpan, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.listLostPartitions()) == 0 {
		return nil, nil
	}
	for _, partition := range s.listUserPartitions() {
		if partition.HasQuorumWithProxies(s.stores.isRunning, s.stores.isForgotten) {
			spans = append(spans, &protocol.KeySpan{Start: partition.Start, End: partition.End})
		} else if err == nil && !s.stores.isPartitionLost(partition) {
			err = fmt.Errorf("partition %d is unavailable; start or forget its missing stores among %v", partition.PartitionId, partition.ListVoterStoreIDs())
		}
	}
	return spans, err
}

// findInDoubt returns the transactions in doubt by id. With an error, there may be more.
func (s *clusterState) findInDoubt(ctx context.Context) (map[string]*inDoubtTransaction, error) {
	spans, unavailableErr := s.listSearchableSpans()
	found := map[string]*inDoubtTransaction{}
	var mu sync.Mutex
	errs := make([]error, len(spans))
	_ = kvclient.RunUntilError(len(spans), func(index int) error {
		errs[index] = s.queryPrepared(ctx, spans[index], nil, func(span *protocol.KeySpan, response *protocol.ReadResponse) {
			mu.Lock()
			defer mu.Unlock()
			for _, transaction := range response.PreparedTransactions {
				if id := string(transaction.Id); found[id] != nil {
					found[id].spans = append(found[id].spans, span)
				} else if s.FindLostPartition(transaction.PrimaryKey) != nil {
					found[id] = &inDoubtTransaction{transaction, []*protocol.KeySpan{span}}
				}
			}
		})
		return ctx.Err()
	})
	return found, cmp.Or(ctx.Err(), unavailableErr, cmp.Or(errs...))
}

// queryPrepared sends a PreparedQuery to each partition of span, and visits the response with the part that it covers.
func (s *clusterState) queryPrepared(
	ctx context.Context, span *protocol.KeySpan, transactionID []byte, visit func(*protocol.KeySpan, *protocol.ReadResponse),
) error {
	for key := span.Start; bytes.Compare(key, span.End) < 0; {
		request := &protocol.ReadRequest{
			Key: key, Scan: &protocol.ScanRequest{Selection: &protocol.Selection{Start: key, End: span.End}},
			Prepared: &protocol.PreparedQuery{TransactionId: transactionID},
		}
		response := &protocol.ReadResponse{}
		err := s.rows.SendRead(s.rows.NewOperation(ctx), nil, request, response)
		if errors.Is(err, kvclient.ErrStaleSchema) {
			return nil // The table group is dropped, and its locks with it.
		}
		if err == nil {
			key, err = kvclient.GetResumeKey(key, response.ResumeKey)
		}
		if err != nil {
			return fmt.Errorf("list the prepared transactions at key %x: %w", request.Key, err)
		}
		visit(&protocol.KeySpan{Start: request.Key, End: key}, response)
	}
	return nil
}

// resolveInDoubt gives each transaction the outcome that a surviving replica has recorded, or else discards its writes.
func (s *clusterState) resolveInDoubt(ctx context.Context, transactions map[string]*inDoubtTransaction) error {
	if len(transactions) == 0 {
		return nil
	}
	if !s.inDoubtLock.acquire(ctx) {
		return ctx.Err()
	}
	defer s.inDoubtLock.release()
	ids := slices.Sorted(maps.Keys(transactions))
	records, storeErrs := s.findRecords(ctx, ids)
	errs := make([]error, len(ids))
	_ = kvclient.RunUntilError(len(ids), func(index int) error {
		inDoubt, record := transactions[ids[index]], records[ids[index]]
		if record == nil { // A replica of the lost partition may have it.
			for _, replica := range s.FindLostPartition(inDoubt.transaction.PrimaryKey).ListDataReplicas() {
				errs[index] = cmp.Or(errs[index], storeErrs[replica.StoreId])
			}
		}
		if errs[index] == nil {
			errs[index] = s.resolveTransaction(ctx, inDoubt, record)
		}
		return ctx.Err()
	})
	return cmp.Or(ctx.Err(), cmp.Or(errs...))
}

// findRecords asks all stores that are not forgotten. It returns the records by transaction id, and the failures by store id.
func (s *clusterState) findRecords(ctx context.Context, ids []string) (records map[string]*protocol.TransactionRecord, errs map[uint64]error) {
	request := &protocol.FindRecordsRequest{}
	for _, id := range ids {
		request.TransactionIds = append(request.TransactionIds, []byte(id))
	}
	ctx, cancel := context.WithTimeout(ctx, findRecordsTimeout)
	defer cancel()
	records, errs = map[string]*protocol.TransactionRecord{}, map[uint64]error{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	s.mu.Lock()
	for _, state := range s.stores.listStores() {
		if store := state.record; !store.Forgotten {
			calls.Go(func() {
				response := &protocol.FindRecordsResponse{}
				err := s.controller.pool.Call(ctx, transport.NewTarget(store), protocol.MethodFindRecords, request, response)
				mu.Lock()
				defer mu.Unlock()
				if err != nil {
					errs[store.StoreId] = fmt.Errorf("store %d may have the outcome of a transaction; start or forget it: %w", store.StoreId, err)
					return
				}
				for _, record := range response.Records {
					// An abort can be recorded after the deletion of the commit record.
					if id := string(record.Transaction.GetId()); !records[id].GetCommitted() {
						records[id] = record
					}
				}
			})
		}
	}
	s.mu.Unlock()
	calls.Wait()
	return records, errs
}

// resolveTransaction names the writes of inDoubt, and then resolves them by record, which is nil if the outcome is unknown.
func (s *clusterState) resolveTransaction(ctx context.Context, inDoubt *inDoubtTransaction, record *protocol.TransactionRecord) error {
	outcome := "has an unknown outcome and may have been acknowledged; DISCARDED"
	if record.GetCommitted() {
		outcome = "had committed; applied"
	} else if record != nil {
		outcome = "had aborted; rolled back"
	}
	slices.SortFunc(inDoubt.spans, func(left, right *protocol.KeySpan) int { return bytes.Compare(left.Start, right.Start) })
	var writes []string
	for _, span := range inDoubt.spans {
		err := s.queryPrepared(ctx, span, inDoubt.transaction.Id, func(_ *protocol.KeySpan, response *protocol.ReadResponse) {
			writes = append(writes, response.PreparedWrites...)
		})
		if err != nil {
			return err
		}
	}
	startTime := time.Unix(0, inDoubt.transaction.StartedAt).UTC().Format(time.RFC3339Nano)
	if err := s.saveInDoubtEvents(ctx, fmt.Sprintf("transaction %x of %s %s", inDoubt.transaction.Id, startTime, outcome), writes); err != nil {
		return err
	}
	if !record.GetCommitted() {
		return s.discardWrites(ctx, inDoubt)
	}
	resolved := &protocol.TransactionRecord{Transaction: inDoubt.transaction, PreparedSpans: inDoubt.spans, CommitTimestamp: record.CommitTimestamp}
	return s.rows.ResolveSpans(resolved, protocol.TransactionStep_RESOLVE_COMMITTED, nil, 0, s.rows.Config.Timeout)
}

// discardWrites aborts inDoubt only inside its spans, whose rows have been named. After a split or a merge, it may need a new search.
func (s *clusterState) discardWrites(ctx context.Context, inDoubt *inDoubtTransaction) error {
	for _, span := range inDoubt.spans {
		// RESOLVE_AND_FENCE would leave an abort record, which a later search would take for the outcome.
		request := kvclient.NewStepRequest(protocol.TransactionStep_RESOLVE_ABORTED, inDoubt.transaction, span.Start)
		request.GetStep().PreparedSpans = inDoubt.spans
		response, err := s.rows.WriteIdempotent(new(s.rows.NewOperation(ctx)), request, nil)
		if err != nil {
			return fmt.Errorf("discard transaction %x: %w", inDoubt.transaction.Id, err)
		} else if bytes.Compare(response.ResumeKey, span.End) < 0 {
			return fmt.Errorf("discard transaction %x: the partition at key %x has split", inDoubt.transaction.Id, span.Start)
		}
	}
	return nil
}

// saveInDoubtEvents saves events that list all of writes, each after heading.
func (s *clusterState) saveInDoubtEvents(ctx context.Context, heading string, writes []string) error {
	var descriptions []string
	for _, write := range writes {
		if last := len(descriptions) - 1; last >= 0 && len(descriptions[last]) < maxInDoubtEventBytes {
			descriptions[last] += "; " + write
		} else {
			descriptions = append(descriptions, heading+": "+write)
		}
	}
	for chunk := range slices.Chunk(descriptions, inDoubtEventsPerUpdate) {
		err := s.commitUpdate(ctx, func(u *update) error {
			for _, description := range chunk {
				u.addEvent(&protocol.ClusterEvent{Kind: protocol.InDoubtEventKind, Description: description})
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
