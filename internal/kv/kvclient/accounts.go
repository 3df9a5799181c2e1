package kvclient

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// maxAccountsProbes is how many partitions ConfirmAccounts can ask, since any one may be unavailable.
	maxAccountsProbes = 16
	// accountsProbeDelay is how long it waits for an answer before it also asks the next one.
	accountsProbeDelay = 50 * time.Millisecond
)

// accountsProbe is a position in a table's group.
type accountsProbe struct {
	Schema *rowcodec.Schema
	key    string
}

// ConfirmAccounts succeeds only if the accounts version that the pool then reports includes every revocation
// that had returned before the call. It needs no controller, but one available partition of a table in snapshot.
//
// A revocation returns only once no partition serves reads under an earlier version, so any read is a proof.
func (c *Client) ConfirmAccounts(ctx context.Context, snapshot *catalog.Snapshot) error {
	// The reads must not join the read set of ctx, or use its pinned snapshot.
	probeContext, cancel := context.WithCancel(c.Background)
	defer context.AfterFunc(ctx, cancel)()
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	results, pendingCount := make(chan error, 1+2*maxAccountsProbes), 0
	timer := time.NewTimer(accountsProbeDelay)
	defer timer.Stop()
	err := errors.New("the router knows no partition")
	for probe := range c.listAccountsProbes(snapshot) {
		pendingCount++
		running.Go(func() {
			err := c.readEmptySpan(probeContext, probe.Schema, []byte(probe.key))
			if err == nil {
				c.lastAccountsProbe.Store(&probe)
			}
			results <- err
		})
		timer.Reset(accountsProbeDelay)
		select {
		case <-timer.C:
		case err = <-results:
			if pendingCount--; err == nil {
				return nil
			}
		}
	}
	for ; pendingCount > 0 && err != nil; pendingCount-- {
		err = <-results
	}
	return err
}

// listAccountsProbes starts with the probe that has last succeeded, because the choice of others visits every partition.
func (c *Client) listAccountsProbes(snapshot *catalog.Snapshot) iter.Seq[accountsProbe] {
	return func(yield func(accountsProbe) bool) {
		if last := c.lastAccountsProbe.Load(); last != nil {
			if schema := snapshot.GetTableByID(last.Schema.Table.Id); schema != nil && !yield(accountsProbe{schema, last.key}) {
				return
			}
		}
		slices.Values(c.ChooseAccountsProbes(snapshot))(yield)
	}
}

// ChooseAccountsProbes returns random ones of the cached partitions, and of the first partitions that need a lookup.
// It uses all tables of a group, because the stores may have a later version of any one.
func (c *Client) ChooseAccountsProbes(snapshot *catalog.Snapshot) []accountsProbe {
	schemasByGroup := map[uint32][]*rowcodec.Schema{}
	for _, table := range snapshot.Catalog.Tables {
		if schema := snapshot.GetTableByID(table.Id); schema != nil {
			schemasByGroup[table.GroupId] = append(schemasByGroup[table.GroupId], schema)
		}
	}
	var cached, uncached []accountsProbe
	for groupID, schemas := range schemasByGroup {
		var keys []string
		start, end := hashvector.GetGroupSpan(groupID)
		for entry := c.Routes.Find(start); entry != nil && entry.Start < string(end); entry = c.Routes.Find([]byte(entry.End)) {
			keys = append(keys, entry.Start)
		}
		probes := &cached
		if len(keys) == 0 {
			probes, keys = &uncached, []string{string(start)}
		}
		for index := range max(len(keys), len(schemas)) {
			*probes = append(*probes, accountsProbe{schemas[index%len(schemas)], keys[index%len(keys)]})
		}
	}
	return slices.Concat(sampleProbes(cached), sampleProbes(uncached))
}

func sampleProbes(probes []accountsProbe) []accountsProbe {
	rand.Shuffle(len(probes), func(left, right int) { probes[left], probes[right] = probes[right], probes[left] })
	return probes[:min(len(probes), maxAccountsProbes)]
}

// readEmptySpan scans only key, a partition boundary, which is shorter than the key of any row.
func (c *Client) readEmptySpan(ctx context.Context, schema *rowcodec.Schema, key []byte) error {
	scan := &protocol.ScanRequest{Selection: SelectRows(schema, key, protocol.GetNextKey(key))}
	return c.SendRead(c.NewOperation(ctx), schema, &protocol.ReadRequest{Key: key, Scan: scan}, &protocol.ReadResponse{})
}
