package txn

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// PendingCall runs one point read or commit at a time, without a goroutine that waits
// for its first attempt. See journal/router-cpu.md.
//
// A Start method never blocks. It returns false, without any effect, unless it can send
// the whole request to one known, responsive leader. After true, notify runs once, when
// that leader has answered or the attempt has timed out. The caller must then call the
// matching Finish method, which retries like the blocking call, and must keep the memory
// of the arguments unchanged until then.
type PendingCall struct {
	call   kvclient.PendingCall
	client *Client
	// The arguments of a read.
	schema  *rowcodec.Schema
	key     []byte
	buffers *commitBuffers // Of a commit.
}

// Initialize prepares a zero PendingCall. notify must not block.
func (p *PendingCall) Initialize(client *Client, notify func()) {
	p.client = client
	p.call.Initialize(client.Client, notify)
}

// StartGet starts Client.Get.
func (p *PendingCall) StartGet(schema *rowcodec.Schema, key []byte) bool {
	buffers := p.client.acquireReadBuffers(schema, key)
	defer p.client.releaseReadBuffers(buffers)
	p.schema, p.key = schema, key
	isStarted := p.call.StartRead(&buffers.request)
	if !isStarted {
		p.key = nil
	}
	return isStarted
}

// FinishGet returns the result of StartGet.
func (p *PendingCall) FinishGet(ctx context.Context) ([]byte, error) {
	op, key := p.call.NewOperation(ctx), p.key
	p.key = nil
	row, err := p.client.getRow(op, p.schema, key)
	p.call.FinishRead()
	return row, err
}

// StartMutate starts Client.Mutate. The caller may reuse the slice, but not the bytes, of mutations.
func (p *PendingCall) StartMutate(mutations []kvclient.Mutation) bool {
	buffers, err := p.client.planMutations(context.Background(), mutations) // FinishMutate repeats a write that fails a foreign key.
	if buffers == nil || err != nil {
		return false
	}
	isStarted := p.startCommit(buffers)
	if !isStarted {
		p.client.releaseCommitBuffers(buffers)
	}
	return isStarted
}

// FinishMutate returns the result of StartMutate.
func (p *PendingCall) FinishMutate(ctx context.Context) (kvclient.Result, error) {
	buffers := p.buffers
	p.buffers = nil
	return p.client.commit(p.call.NewOperation(ctx), buffers)
}

// StartCommit starts the commit of transaction, whose Commit method finishes it.
func (p *PendingCall) StartCommit(transaction *Transaction) bool {
	if len(transaction.undoneIncrements) > 0 || transaction.size.hasGroupedChecks { // Commit first waits for locks, or reads.
		return false
	}
	if isNeeded, err := transaction.planCommit(); !isNeeded || err != nil || !p.startCommit(transaction.commitBuffers) {
		return false
	}
	transaction.startedCommit = p
	return true
}

func (p *PendingCall) startCommit(buffers *commitBuffers) bool {
	if entry := p.call.FindLeader(buffers.work.getFirstKey()); entry == nil || !buffers.work.isInside(entry) ||
		!p.call.TryWindow(&entry.Windows.Writes, buffers.locks == nil) {
		return false
	}
	request := buffers.locks.markRequest(buffers.work.fillRequest(&buffers.request, nil))
	p.buffers, request.Budget = buffers, maxCost
	p.call.StartWrite(request, buffers.locks.mayBlockOthers())
	return true
}
