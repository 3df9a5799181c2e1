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
	// ErrHandshakeRefused reports that the peer closed the connection instead of answering
	// the handshake, as a peer that requires TLS does.
	ErrHandshakeRefused = errors.New("the peer closed the connection during the handshake; if the peer uses TLS, set --cert-dir")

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
