package invariants

import (
	"fmt"
	"runtime/debug"
)

// PanicError is a panic that RecoverPanic has stopped.
type PanicError struct {
	Value any
	Stack []byte
}

func (e *PanicError) Error() string { return fmt.Sprintf("internal error: %v", e.Value) }

// RecoverPanic, when deferred, stores a panic of its goroutine in err as a *PanicError.
// It is for work that a restart would repeat, and that can fail without leaving shared state inconsistent.
func RecoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = &PanicError{value, debug.Stack()}
	}
}
