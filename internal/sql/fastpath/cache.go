// Package fastpath caches plans by statement shape. It has no grammar, name resolution or access planner.
//
// It runs the templates of package query itself, with pooled buffers and without a goroutine for
// each request: INSERT with a VALUES list, SELECT of one table's columns, UPDATE and DELETE by key,
// and transaction control. Any other plan runs in package sqlengine, whose Session holds all session
// state. So does a template whose result is in doubt, which includes every error that is detected
// before a request is sent.
//
// See journal/plan-cache.md for the measurements.
package fastpath

import (
	"errors"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
)

// ErrUnsupported means that the statement was not run and needs the engine.
var ErrUnsupported = errors.New("statement has no template")

const (
	// maxCacheBytes bounds the estimated memory of all cached plans.
	maxCacheBytes = 8 << 20
	// maxPlanBytes is the largest plan that is kept. Larger statements, such as
	// the bulk inserts of a dump, are planned at each execution.
	maxPlanBytes = 256 << 10

	// planBytes approximates the size of a plan without its template and its text.
	planBytes = 256

	// Statements with more values are left to the engine and its memory limit.
	maxValueCount = lexer.MaxParameterCount
)

// Cache holds the plans of all sessions of a router. It is safe for concurrent use.
type Cache struct {
	engine     *sqlengine.Engine
	kv         *txn.Client
	watcher    *controlclient.Watcher
	executions sync.Pool

	mu         sync.RWMutex
	plans      map[string]*plan // Guarded by mu. See appendKeyPrefix.
	totalBytes int              // Guarded by mu.
}

// NewCache returns an empty Cache.
func NewCache(engine *sqlengine.Engine, kv *txn.Client, watcher *controlclient.Watcher) *Cache {
	return &Cache{engine: engine, kv: kv, watcher: watcher, plans: map[string]*plan{}}
}

// GetPlanCount returns the number of cached statements.
func (c *Cache) GetPlanCount() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.plans)
}

// appendKeyPrefix starts a cache key. The shape of a text statement or the text
// of a prepared one follows. Database names hold no zero byte.
func appendKeyPrefix(key []byte, source *planSource) []byte {
	flags := byte(0)
	for bit, isSet := range [...]bool{source.isPrepared, source.Mode.ANSIQuotes, source.Mode.PipesAsConcat, source.Mode.RealAsFloat} {
		if isSet {
			flags |= 1 << bit
		}
	}
	return append(append(key, source.Database...), 0, flags)
}

// getPlan returns the plan for key. It builds one from source if the cached one is missing
// or belongs to another version of the catalog.
func (c *Cache) getPlan(
	key []byte, source *planSource, snapshot *catalog.Snapshot, memory *memorybudget.Account,
) *plan {
	c.mu.RLock()
	cached := c.plans[string(key)]
	c.mu.RUnlock()
	if cached != nil && cached.catalogVersion == snapshot.GetPermanentVersion() {
		return cached
	}
	ownedKey := string(key)
	built := buildPlan(source, snapshot, memory)
	built.text = ownedKey[len(appendKeyPrefix(nil, source)):]
	built.digestText = lexer.FormatDigestText(built.text, source.Mode.ANSIQuotes)
	if built.EstimatedBytes += planBytes + len(key) + len(built.digestText); built.EstimatedBytes <= maxPlanBytes {
		c.addPlan(ownedKey, built)
	}
	return built
}

// addPlan evicts arbitrary plans to make room. A plan takes tens of microseconds to
// rebuild, less than tracking recency would cost over its hits.
func (c *Cache) addPlan(key string, added *plan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if replaced := c.plans[key]; replaced != nil {
		c.totalBytes -= replaced.EstimatedBytes
		delete(c.plans, key)
	}
	c.totalBytes += added.EstimatedBytes
	for evictedKey, evicted := range c.plans {
		if c.totalBytes <= maxCacheBytes {
			break
		}
		c.totalBytes -= evicted.EstimatedBytes
		delete(c.plans, evictedKey)
	}
	c.plans[key] = added
}
