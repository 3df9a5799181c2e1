package txn

import (
	"slices"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// Buffers that have outgrown these limits are left to the garbage collector.
const (
	maxPooledWriteCount = 64
	maxPooledBytes      = 64 << 10
)

// objectPool recycles values whose zero value is usable. Garbage collections set a
// router's tail latency, so its frequent requests allocate little. See journal/router-cpu.md.
type objectPool[T any] struct{ sync.Pool }

func (p *objectPool[T]) acquire() *T {
	if object, isPooled := p.Get().(*T); isPooled {
		return object
	}
	return new(T)
}

// readBuffers is the memory of one point read.
type readBuffers struct {
	request  protocol.ReadRequest
	response protocol.ReadResponse
}

func (c *Client) acquireReadBuffers(schema *rowcodec.Schema, key []byte) *readBuffers {
	b := c.readBuffers.acquire()
	b.request.Key, b.request.TableId, b.request.TableVersion = key, schema.Table.Id, schema.Table.Version
	return b
}

func (c *Client) releaseReadBuffers(b *readBuffers) {
	*b = readBuffers{}
	c.readBuffers.Put(b)
}

// commitBuffers is the memory of one transaction or autocommit write.
//
// Invariant: nothing points into it after the commit has returned. Requests are encoded
// before they are queued, and background tasks take copies of keys. Otherwise one session
// could send the rows of another.
type commitBuffers struct {
	work        workload
	schemas     kvclient.SchemaSet
	size        transactionSize
	writes      mutation.Buffer[writeAnnotation]
	evaluator   mutation.Evaluator
	expressions expression.Evaluator
	locks       *lockSet // Nil until the first lock request.
	// assumedInserts is set by assumeParents.
	assumedInserts []kvclient.Mutation
	// exemptions is nil unless a range check expects the duplicates that error 1062 has shown.
	exemptions *outdatedChecks
	// mutations is zero beyond its length, and pointers refers to its elements.
	mutations []protocol.Mutation
	pointers  []*protocol.Mutation
	request   protocol.WriteRequest
	response  protocol.WriteResponse
}

// newWorkload has room for mutationCount calls of addMutation. Call it once.
func (b *commitBuffers) newWorkload(mutationCount int) workload {
	b.mutations = slices.Grow(b.mutations, mutationCount)[:mutationCount]
	b.pointers = slices.Grow(b.pointers[:0], mutationCount)[:mutationCount]
	for index := range b.mutations {
		b.pointers[index] = &b.mutations[index]
	}
	return workload{mutations: b.pointers[:0]}
}

func (c *Client) releaseCommitBuffers(b *commitBuffers) {
	if max(cap(b.writes.Writes), cap(b.mutations)) > maxPooledWriteCount || b.size.byteCount > maxPooledBytes {
		return
	}
	b.writes.Truncate(0)
	clear(b.mutations)
	b.locks, b.assumedInserts, b.exemptions = nil, nil, nil
	b.work, b.schemas, b.size = workload{}, slices.Delete(b.schemas, 0, len(b.schemas)), transactionSize{}
	b.mutations, b.request, b.response = b.mutations[:0], protocol.WriteRequest{}, protocol.WriteResponse{}
	c.commitBuffers.Put(b)
}
