package transport

import (
	"errors"
	"fmt"
)

var (
	// ErrNotSent marks a failed call whose request no handler saw or will see.
	ErrNotSent = errors.New("request not sent")
	// ErrClosed reports that the Pool or the Server was closed.
	ErrClosed = errors.New("transport is closed")

	errReset = errors.New("connection reset by the caller")
)

// RemoteError is the error that a handler returned or passed to Call.Fail.
type RemoteError struct {
	Address string
	Message string
}

func (e *RemoteError) Error() string { return e.Address + ": " + e.Message }

func newCallError(address string, cause error, wasSent bool) error {
	if wasSent {
		return fmt.Errorf("call %s: %w; outcome unknown", address, cause)
	}
	return fmt.Errorf("call %s: %w; %w", address, cause, ErrNotSent)
}
