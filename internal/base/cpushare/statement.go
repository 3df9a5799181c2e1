package cpushare

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
)

// BulkStepCount is the cost from which work is Bulk. A list of some hundred rows stays below it.
const BulkStepCount = 8192

// Statement classifies the successive statements of a session by the steps that they have taken.
// Below BulkStepCount a statement runs unhindered, and from there as a Bulk task.
// It is safe for concurrent use, and a nil Statement does nothing.
type Statement struct {
	stepCount  atomic.Int64
	storeShare atomic.Pointer[Share]
	mu         sync.Mutex // Is only tried, except by End, so a second goroutine of the statement does not wait.
	task       Task       // Guarded by mu.
}

type statementKey struct{}

// NewStatement returns a Statement without steps. It returns nil for a nil Scheduler.
func (s *Scheduler) NewStatement() *Statement {
	if s == nil {
		return nil
	}
	return &Statement{task: s.NewTask(Bulk)}
}

// Fork returns a Bulk Statement for a further goroutine of s, which takes its own turns and must call End.
func (s *Statement) Fork() *Statement {
	if s == nil {
		return nil
	}
	fork := s.task.scheduler.NewStatement()
	fork.stepCount.Store(BulkStepCount)
	return fork
}

// WithStatement returns a context in which FindStatement finds statement, which may be nil.
func WithStatement(ctx context.Context, statement *Statement) context.Context {
	return context.WithValue(ctx, statementKey{}, statement)
}

// FindStatement returns the Statement of ctx, or nil.
func FindStatement(ctx context.Context) *Statement {
	statement, _ := ctx.Value(statementKey{}).(*Statement)
	return statement
}

// IsBulk reports whether the statement has taken BulkStepCount steps.
func (s *Statement) IsBulk() bool { return s != nil && s.stepCount.Load() >= BulkStepCount }

// SetStoreShare sets what the statements may use of each store. Nil is no limit.
func (s *Statement) SetStoreShare(share *Share) {
	if s != nil {
		s.storeShare.Store(share)
	}
}

// GetStoreShare returns the zero Share without a limit.
func (s *Statement) GetStoreShare() Share {
	if s == nil {
		return Share{}
	}
	return *cmp.Or(s.storeShare.Load(), &Share{})
}

// CountSteps is Task.Checkpoint after count steps, which may have been taken by a store.
func (s *Statement) CountSteps(count int) {
	if s != nil && s.stepCount.Add(int64(count)) >= BulkStepCount && s.mu.TryLock() {
		defer s.mu.Unlock()
		s.task.Checkpoint()
	}
}

// Pause is Task.Pause.
func (s *Statement) Pause() {
	if s.IsBulk() && s.mu.TryLock() {
		defer s.mu.Unlock()
		s.task.Pause()
	}
}

// End follows each statement. One that was not Bulk counts as a request; see Scheduler.RecordRequest.
func (s *Statement) End() {
	switch {
	case s == nil:
	case s.IsBulk():
		s.mu.Lock()
		defer s.mu.Unlock()
		s.stepCount.Store(0)
		s.task.Pause()
	default:
		if s.stepCount.Load() != 0 {
			s.stepCount.Store(0)
		}
		s.task.scheduler.RecordRequest()
	}
}
