package kvclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
)

const (
	refreshPageSize = 16
	// lookupInterval is the least time between refreshes, and between failed
	// lookups, of one part of the key space.
	lookupInterval = 100 * time.Millisecond
	// maxLookupCalls limits the directory calls of misses, and of refreshes, that
	// a Client has in flight, so that a slow directory is not asked more often.
	maxLookupCalls = 4
	// missLookupTimeout outlasts the requests that wait for a page, so that their retries
	// join its lookup instead of asking a slow directory again.
	missLookupTimeout = 10 * time.Second
)

// lookupKey identifies the lookup that requests share. For a miss, position is
// the start of the gap in the map. For a refresh, it is one of 256 parts of a table group.
type lookupKey struct {
	position  string
	isRefresh bool
}

type lookup struct {
	start, end []byte
	done       chan struct{}
	err        error // Set before done is closed.
}

var errGroupDropped = errors.New("the table group is dropped")

// UpdateRoutes takes pushed route deltas.
func (c *Client) UpdateRoutes(routes []*protocol.Route) {
	c.Routes.Update(routes)
}

// LoadRoutes caches the routes of all table groups, so that no request has to
// wait for the directory. See journal/route-distribution.md.
func (c *Client) LoadRoutes(ctx context.Context) error {
	start, _ := hashvector.GetGroupSpan(hashvector.FirstUserGroupID)
	end := hashvector.AppendGroupPrefix(nil, math.MaxUint32)
	for {
		routes, err := c.Config.Directory.ListRoutes(ctx, start, end, protocol.MaxRoutePageSize)
		if c.Routes.Insert(routes); err != nil || len(routes) < protocol.MaxRoutePageSize {
			return err
		}
		start = routes[len(routes)-1].Partition.End
	}
}

// FindRoute returns the cached entry for key, and asks the directory on a miss.
func (c *Client) FindRoute(op *Operation, key []byte) (*partitionmap.Entry, error) {
	if entry := c.Routes.Find(key); entry != nil {
		return entry, nil
	}
	if len(key) < hashvector.GroupPrefixLength {
		return nil, sqlerror.New(sqlerror.Unknown, "key %x has no table group id", key)
	}
	timer := time.NewTimer(time.Until(op.Deadline))
	defer timer.Stop()
	for reason := "the controller did not answer a route lookup"; ; {
		pending := c.startLookup(key)
		select {
		case <-pending.done:
			if errors.Is(pending.err, errGroupDropped) {
				return nil, ErrStaleSchema
			} else if pending.err != nil {
				reason = fmt.Sprintf("look up route: %v", pending.err)
			}
		case <-timer.C:
		case <-op.Ctx.Done():
		}
		if entry := c.Routes.Find(key); entry != nil {
			return entry, nil
		}
		if err := op.CheckDeadline(reason); err != nil {
			return nil, err
		}
		if c.Background.Err() != nil {
			return nil, sqlerror.New(sqlerror.ServerShutdown, "Server shutdown in progress")
		}
	}
}

// startLookup returns the lookup in flight for the gap at key, and starts one if there is none.
// It loads the gap from its start, so that all routers ask for the same pages of a new table group.
func (c *Client) startLookup(key []byte) *lookup {
	groupStart, groupEnd := hashvector.GetGroupSpan(hashvector.GetGroupID(key))
	start, end := c.Routes.FindGap(key, groupStart, groupEnd)
	if start >= end { // The route has just arrived.
		finished := &lookup{done: make(chan struct{})}
		close(finished.done)
		return finished
	}
	id := lookupKey{position: start}
	c.mu.Lock()
	defer c.mu.Unlock()
	if pending := c.lookups[id]; pending != nil {
		return pending
	}
	return c.launchLookupLocked(id, []byte(start), []byte(end), func(pending *lookup) (mustWait bool) {
		var isFound bool
		isFound, pending.err = c.fetchRoutes(pending, false)
		return !isFound && !errors.Is(pending.err, errGroupDropped)
	})
}

// launchLookupLocked calls fetch in the background. If that returns true, the lookup ends lookupInterval later.
func (c *Client) launchLookupLocked(id lookupKey, start, end []byte, fetch func(*lookup) (mustWait bool)) *lookup {
	pending := &lookup{start: bytes.Clone(start), end: end, done: make(chan struct{})}
	if c.isClosed {
		return pending
	}
	c.lookups[id] = pending
	c.tasks.Go(func() {
		if fetch(pending) {
			_ = wait.Sleep(c.Background, lookupInterval)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.lookups, id)
		close(pending.done)
	})
	return pending
}

// fetchRoutes caches one page of routes, and reports whether there were any.
func (c *Client) fetchRoutes(pending *lookup, isRefresh bool) (isFound bool, err error) {
	calls, pageSize, timeout := c.missCalls, protocol.MaxRoutePageSize, missLookupTimeout
	if isRefresh {
		calls, pageSize, timeout = c.refreshCalls, refreshPageSize, c.Config.Timeout
	}
	ctx, cancel := context.WithTimeout(c.Background, timeout)
	defer cancel()
	select {
	case calls <- struct{}{}:
		defer func() { <-calls }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	routes, err := c.Config.Directory.ListRoutes(ctx, pending.start, pending.end, pageSize)
	if err == nil && len(routes) == 0 {
		return false, c.checkGroupExists(ctx, hashvector.GetGroupID(pending.start))
	}
	c.Routes.Insert(routes)
	return err == nil, err
}

// checkGroupExists returns errGroupDropped if the group is gone for good. A
// missing route does not prove that, because the directory can have gaps, and
// a wrong answer here would discard the writes of a committed transaction.
func (c *Client) checkGroupExists(ctx context.Context, groupID uint32) error {
	catalog, err := c.Config.Directory.GetCatalog(ctx)
	if err != nil || slices.ContainsFunc(catalog.GetGroups(), func(group *protocol.TableGroup) bool { return group.Id == groupID }) {
		return err
	}
	// The routes outlive the catalog entry until DropTable has resolved the group's transactions.
	start, end := hashvector.GetGroupSpan(groupID)
	if routes, err := c.Config.Directory.ListRoutes(ctx, start, end, 1); err != nil || len(routes) > 0 {
		return err
	}
	return errGroupDropped
}

// FindSpanEnd returns where the cached partition of start ends, or end if that is sooner.
func (c *Client) FindSpanEnd(op *Operation, start, end []byte) ([]byte, error) {
	entry, err := c.FindRoute(op, start)
	if err != nil || string(end) <= entry.End {
		return end, err
	}
	return []byte(entry.End), nil
}

// DivideSpan cuts [start, end) at the cached partition boundaries. Loading many
// routes may take longer than one timeout.
func (c *Client) DivideSpan(ctx context.Context, start, end []byte) (spans []*protocol.KeySpan, err error) {
	for bytes.Compare(start, end) < 0 {
		span := &protocol.KeySpan{Start: start}
		if span.End, err = c.FindSpanEnd(new(c.NewOperation(ctx)), start, end); err != nil {
			return nil, err
		}
		spans, start = append(spans, span), span.End
	}
	return spans, nil
}

// ListPartitionIDs returns the partitions that have keys with prefix, as far
// as the cached routes tell.
func (c *Client) ListPartitionIDs(ctx context.Context, prefix []byte) ([]uint64, error) {
	op := c.NewOperation(ctx)
	var ids []uint64
	isListed := map[uint64]bool{}
	for key, end := prefix, hashvector.GetPrefixEnd(prefix); bytes.Compare(key, end) < 0; {
		entry, err := c.FindRoute(&op, key)
		if err != nil {
			return nil, err
		}
		if !isListed[entry.PartitionID] {
			ids, isListed[entry.PartitionID] = append(ids, entry.PartitionID), true
		}
		key = []byte(entry.End)
	}
	return ids, nil
}

// GroupSortedKeys divides keys into requests for one partition each: keys[starts[i]:starts[i+1]].
func (c *Client) GroupSortedKeys(ctx context.Context, keys [][]byte) (starts []int, err error) {
	op, starts := c.NewOperation(ctx), []int{0}
	for start := 0; start < len(keys); starts = append(starts, start) {
		entry, err := c.FindRoute(&op, keys[start])
		if err != nil {
			return nil, err
		}
		for limit := min(start+MaxKeysPerRead, len(keys)); start < limit && entry.ContainsKey(keys[start]); {
			start++
		}
	}
	return starts, nil
}
