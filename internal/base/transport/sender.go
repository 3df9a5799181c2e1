package transport

import "time"

// Sender is the connection on which a Call arrived. The zero value has received nothing.
type Sender struct{ connection *serverConnection }

// GetSender returns the call's connection.
func (c Call) GetSender() Sender { return Sender{c.connection} }

// GetPartialFrameTime returns when bytes last arrived that ended inside a frame, or the zero time.
// They show that the sender lives while its next messages wait behind a large one.
func (s Sender) GetPartialFrameTime() time.Time {
	if s.connection == nil {
		return time.Time{}
	}
	if arrivalTime := s.connection.partialFrameTime.Load(); arrivalTime != nil {
		return *arrivalTime
	}
	return time.Time{}
}
