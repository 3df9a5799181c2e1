package scan

import (
	"context"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// FirstRead tracks whether all reads of a transaction return the state that one partition
// had at the first of them. A transaction without writes is then serialized at that instant.
//
// Invariant: each read of the transaction passes checkResponse, or isDisproven is set.
// Otherwise it could commit after it has seen two states.
type FirstRead struct {
	cursor      atomic.Pointer[protocol.ChangeCursor]
	isDisproven atomic.Bool
}

type firstReadKey struct{}

// Attach returns a context whose reads are tracked by f.
func (f *FirstRead) Attach(ctx context.Context) context.Context {
	if f.isDisproven.Load() {
		return ctx
	}
	return context.WithValue(ctx, firstReadKey{}, f)
}

// findFirstRead returns the tracker of the reads under ctx, or nil.
func findFirstRead(ctx context.Context) *FirstRead {
	f, _ := ctx.Value(firstReadKey{}).(*FirstRead)
	return f
}

// Disprove does nothing if f is nil.
func (f *FirstRead) Disprove() {
	if f != nil {
		f.isDisproven.Store(true)
	}
}

// trackRequest asks for the proof that the tracker in ctx needs, and returns that tracker or nil.
func trackRequest(ctx context.Context, request *protocol.ReadRequest) *FirstRead {
	f := findFirstRead(ctx)
	if f == nil || f.isDisproven.Load() {
		return nil
	}
	request.TracksChanges, request.EarlierCursor = true, f.cursor.Load()
	return f
}

// checkResponse does nothing if f is nil. A request with a horizon may lack a write that was committed at its cursor.
func (f *FirstRead) checkResponse(request *protocol.ReadRequest, response *protocol.ReadResponse) {
	if cursor := response.ChangeCursor; f != nil && (cursor == nil || request.Horizon != nil ||
		!f.cursor.CompareAndSwap(nil, cursor) && !cursor.EqualVT(f.cursor.Load())) {
		f.Disprove()
	}
}

// IsProven reports whether there was a read, and all reads returned its state.
func (f *FirstRead) IsProven() bool { return f.cursor.Load() != nil && !f.isDisproven.Load() }
