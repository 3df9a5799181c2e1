package kvclient

import (
	"context"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// firstRead tracks whether all reads of a transaction return the state that one partition
// had at the first of them. A transaction without writes is then serialized at that instant.
//
// Invariant: each read of the transaction passes checkResponse, or isDisproven is set.
// Otherwise it could commit after it has seen two states.
type firstRead struct {
	cursor      atomic.Pointer[protocol.ChangeCursor]
	isDisproven atomic.Bool
}

type firstReadKey struct{}

// attach returns a context whose reads are tracked by f.
func (f *firstRead) attach(ctx context.Context) context.Context {
	if f.isDisproven.Load() {
		return ctx
	}
	return context.WithValue(ctx, firstReadKey{}, f)
}

// findFirstRead returns the tracker of the reads under ctx, or nil.
func findFirstRead(ctx context.Context) *firstRead {
	f, _ := ctx.Value(firstReadKey{}).(*firstRead)
	return f
}

// disprove does nothing if f is nil.
func (f *firstRead) disprove() {
	if f != nil {
		f.isDisproven.Store(true)
	}
}

// trackRequest asks for the proof that the tracker in ctx needs, and returns that tracker or nil.
func trackRequest(ctx context.Context, request *protocol.ReadRequest) *firstRead {
	f := findFirstRead(ctx)
	if f == nil || f.isDisproven.Load() {
		return nil
	}
	request.TracksChanges, request.EarlierCursor = true, f.cursor.Load()
	return f
}

// checkResponse does nothing if f is nil. A request with a horizon may lack a write that was committed at its cursor.
func (f *firstRead) checkResponse(request *protocol.ReadRequest, response *protocol.ReadResponse) {
	if cursor := response.ChangeCursor; f != nil && (cursor == nil || request.Horizon != nil ||
		!f.cursor.CompareAndSwap(nil, cursor) && !cursor.EqualVT(f.cursor.Load())) {
		f.disprove()
	}
}

func (t *Transaction) isSerializedAtFirstRead() bool {
	return t.locks == nil && t.firstRead.cursor.Load() != nil && !t.firstRead.isDisproven.Load()
}
