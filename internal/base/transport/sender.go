package transport

import "time"

// frameStepBytes is the progress of an incomplete frame that counts. A link that carries less
// within a heartbeat's timeout is too slow for the deadline of a large write.
const frameStepBytes = 512 << 10

// Sender is the connection on which a Call arrived. The zero value has received nothing.
type Sender struct{ connection *serverConnection }

// GetSender returns the call's connection.
func (c Call) GetSender() Sender { return Sender{c.connection} }

// GetPartialFrameTime returns when an incomplete frame last grew by frameStepBytes, or the zero time.
// That shows that the sender lives while its next messages wait behind a large one.
func (s Sender) GetPartialFrameTime() time.Time {
	if s.connection == nil {
		return time.Time{}
	}
	if arrivalTime := s.connection.partialFrameTime.Load(); arrivalTime != nil {
		return *arrivalTime
	}
	return time.Time{}
}
