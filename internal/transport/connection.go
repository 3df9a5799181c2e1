package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"
)

const (
	// connectTimeout covers the dial and the handshake.
	connectTimeout = 2 * time.Second
	// maxRetainedWriteBytes is the largest write buffer that is kept for reuse.
	maxRetainedWriteBytes = 128 << 10
)

var errQueueFull = errors.New("send queue is full")

// connection holds what both ends of a connection share: the send queue, the
// goroutine that writes it and the goroutine that reads frames.
type connection struct {
	// ctx ends when the connection closes; its cause is the reason.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// wakeWriter has capacity 1 and is signaled when the queue needs a write.
	wakeWriter chan struct{}
	// maxQueueBytes is the queue size from which frames are refused.
	maxQueueBytes int

	mu    sync.Mutex
	queue []byte // Encoded frames that no write has taken. Guarded by mu.
	// Invariant: a frame that was queued at the current writeCount is still in
	// queue, and none of its bytes has reached the socket. ErrNotSent relies on it.
	writeCount uint64 // Guarded by mu.
	isWriting  bool   // The writer is active or has been signaled. Guarded by mu.
	isDraining bool   // Close when the queue is empty. Guarded by mu.
}

func (c *connection) initialize(ctx context.Context, maxQueueBytes int) {
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.wakeWriter = make(chan struct{}, 1)
	c.maxQueueBytes = maxQueueBytes
}

// enqueueLocked appends a frame to the queue. The caller holds mu and releases
// it with unlockAndFlush.
func (c *connection) enqueueLocked(header Header, message Message) (err error) {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	if len(c.queue) >= c.maxQueueBytes {
		return errQueueFull
	}
	c.queue, err = appendFrame(c.queue, header, message)
	return err
}

func (c *connection) unlockAndFlush() {
	if !c.isWriting {
		c.isWriting = true
		c.wakeWriter <- struct{}{} // Never blocks: the channel is empty while isWriting is false.
	}
	c.mu.Unlock()
}

func (c *connection) send(header Header, message Message) error {
	c.mu.Lock()
	defer c.unlockAndFlush()
	return c.enqueueLocked(header, message)
}

// drain closes the connection after the queued frames are written.
func (c *connection) drain() {
	c.mu.Lock()
	defer c.unlockAndFlush()
	c.isDraining = true
}

// run performs the handshake, calls onConnect, and transfers frames until the
// connection closes. It calls afterRead after the frames of each read.
func (c *connection) run(socket net.Conn, reader *frameReader, onConnect, afterRead func()) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer group.Done()
		socket.Close()
	})
	if err := exchangeHandshake(socket); err != nil {
		c.cancel(err)
		return
	}
	onConnect()
	group.Go(func() { c.cancel(c.writeFrames(socket)) })
	c.cancel(readFrames(socket, reader, afterRead))
}

// startConnectTimer closes the connection unless the timer is stopped in time.
func (c *connection) startConnectTimer() *time.Timer {
	return time.AfterFunc(connectTimeout, func() {
		c.cancel(fmt.Errorf("no handshake within %v", connectTimeout))
	})
}

func (c *connection) writeFrames(socket net.Conn) error {
	var spare []byte
	for {
		select {
		case <-c.wakeWriter:
		case <-c.ctx.Done():
			return nil
		}
		// Goroutines that are already runnable add their frames to this write.
		runtime.Gosched()
		for {
			frames, err := c.takeQueue(spare)
			if err != nil {
				return err
			}
			if frames == nil {
				break
			}
			if _, err := socket.Write(frames); err != nil {
				return err
			}
			if spare = frames[:0]; cap(spare) > maxRetainedWriteBytes {
				spare = nil
			}
		}
	}
}

// takeQueue exchanges the queue for spare. If the queue is empty, it returns
// nil and marks the writer idle.
func (c *connection) takeQueue(spare []byte) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	if len(c.queue) == 0 {
		if c.isDraining {
			return nil, ErrClosed
		}
		c.isWriting = false
		return nil, nil
	}
	frames := c.queue
	c.queue = spare
	c.writeCount++
	return frames, nil
}

func readFrames(socket net.Conn, reader *frameReader, afterRead func()) error {
	for {
		byteCount, readErr := socket.Read(reader.getFreeSpace())
		if byteCount > 0 {
			if err := reader.consume(byteCount); err != nil {
				return err
			}
			afterRead()
		}
		if readErr != nil {
			return readErr
		}
	}
}
