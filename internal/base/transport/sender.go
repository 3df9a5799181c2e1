package transport

import (
	"sync/atomic"
	"time"
)

// frameStepBytes is the progress of an incomplete frame that counts. A link that carries less
// within a heartbeat's timeout is too slow for the deadline of a large write.
const frameStepBytes = 256 << 10

// frameProgress records the growth of a connection's incomplete frame.
type frameProgress struct {
	stepTime  atomic.Pointer[time.Time]
	stepCount int // Of the incomplete frame after the previous read. Used only by the reader goroutine.
}

// recordRead follows the frames of each read.
func (p *frameProgress) recordRead(reader *frameReader) {
	stepCount := len(reader.buffer) / frameStepBytes
	if stepCount > p.stepCount {
		p.stepTime.Store(new(time.Now()))
	}
	p.stepCount = stepCount
}

// Sender is the connection on which a message arrived. The zero value has received nothing.
type Sender struct {
	progress *frameProgress
	accepted *serverConnection // Nil if the receiver has dialed the connection.
}

// GetSender returns the call's connection.
func (c Call) GetSender() Sender { return Sender{&c.connection.progress, c.connection} }

// GetPartialFrameTime returns when an incomplete frame last grew by frameStepBytes, or the zero time.
// That shows that the sender lives while its next messages wait behind a large one.
func (s Sender) GetPartialFrameTime() time.Time {
	if s.progress == nil {
		return time.Time{}
	}
	if arrivalTime := s.progress.stepTime.Load(); arrivalTime != nil {
		return *arrivalTime
	}
	return time.Time{}
}
