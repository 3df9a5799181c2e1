package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

const (
	// connectTimeout covers the dial and the handshake.
	connectTimeout = 2 * time.Second
	// maxRetainedWriteBytes is the largest write buffer that is kept for reuse. Those up
	// to maxPooledWriteBytes are reused until the garbage collector finds them idle.
	maxRetainedWriteBytes = 128 << 10
	maxPooledWriteBytes   = 4 << 20

	// After minSingleFrameWrites consecutive writes of one frame each, senders
	// write inline and save the writer's wake-up. Every batchProbeInterval-th write
	// still goes through the writer, to detect that frames could share writes again.
	minSingleFrameWrites = 4
	batchProbeInterval   = 8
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
	largeBuffers  sync.Pool // Of empty *[]byte.

	mu    sync.Mutex
	queue []byte // Encoded frames that no write has taken. Guarded by mu.
	// Invariant: a frame that was queued at the current writeCount is still in
	// queue, and none of its bytes has reached the socket. ErrNotSent relies on it.
	writeCount uint64 // Guarded by mu.

	// Guarded by mu.
	isWriting         bool       // A write is in progress, or the writer has been signaled.
	isDraining        bool       // Close when the queue is empty.
	raw               *rawSocket // Not nil if the connection is established and can write inline.
	unwritten         []byte     // The rest of an inline write, which precedes queue.
	spare             []byte     // An empty buffer for the next queue.
	hasCanceledFrames bool       // In queue.
	queuedFrameCount  int
	singleFrameWrites int           // Consecutive writes of one frame.
	drained           chan struct{} // Nil until the first backlog; see Call.GetBacklogSignal.
	reportedClock     hlc.Timestamp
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
	if header.Kind != KindClock { // It shares a write with its frame, however sparse the traffic.
		c.queuedFrameCount++
	}
	size := message.SizeVT()
	if len(c.queue)+HeaderBytes+size > max(cap(c.queue), maxRetainedWriteBytes) {
		if large, isPooled := c.largeBuffers.Get().(*[]byte); isPooled {
			c.queue = append(*large, c.queue...)
		}
	}
	c.queue, err = appendFrame(c.queue, header, message, size)
	return err
}

func (c *connection) unlockAndFlush() {
	defer c.mu.Unlock()
	if c.isWriting {
		return
	}
	c.isWriting = true
	isSparse := c.singleFrameWrites >= minSingleFrameWrites && c.singleFrameWrites%batchProbeInterval != 0
	if raw := c.raw; isSparse && raw != nil && len(c.queue) > 0 && c.ctx.Err() == nil {
		frames := c.takeQueueLocked()
		c.mu.Unlock()
		unwritten := raw.tryWrite(frames)
		c.mu.Lock()
		if len(unwritten) > 0 {
			c.unwritten = unwritten
		} else if c.recycleLocked(frames); len(c.queue) == 0 && !c.isDraining {
			c.isWriting = false
			return
		}
	}
	c.wakeWriter <- struct{}{} // Never blocks: the channel was empty while isWriting was false.
}

func (c *connection) takeQueueLocked() []byte {
	frames := c.queue
	if c.hasCanceledFrames {
		frames, c.hasCanceledFrames = removePingPayloads(frames), false
	}
	c.queue, c.spare = c.spare, nil
	c.writeCount++
	c.signalDrainedLocked()
	if c.singleFrameWrites++; c.queuedFrameCount > 1 {
		c.singleFrameWrites = 0
	}
	c.queuedFrameCount = 0
	return frames
}

func (c *connection) recycleLocked(written []byte) {
	switch {
	case written == nil:
	case cap(written) <= maxRetainedWriteBytes:
		c.spare = written[:0]
	case cap(written) <= maxPooledWriteBytes:
		c.largeBuffers.Put(new(written[:0]))
	}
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

// run calls connect, which performs the handshake, and transfers frames until the
// connection closes. It calls afterRead after the frames of each read.
func (c *connection) run(socket net.Conn, reader *frameReader, connect func() error, afterRead func()) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Add(1)
	context.AfterFunc(c.ctx, func() {
		defer group.Done()
		socket.Close()
	})
	if err := connect(); err != nil {
		c.cancel(err)
		return
	}
	var stream io.ReadWriter = socket
	if raw := newRawSocket(socket); raw != nil {
		stream = raw
		c.mu.Lock()
		c.raw = raw
		c.mu.Unlock()
	}
	group.Go(func() { c.cancel(c.writeFrames(stream)) })
	c.cancel(readFrames(stream, reader, afterRead))
}

// startConnectTimer closes the connection unless the timer is stopped in time.
func (c *connection) startConnectTimer() *time.Timer {
	return time.AfterFunc(connectTimeout, func() {
		c.cancel(fmt.Errorf("no handshake within %v", connectTimeout))
	})
}

func (c *connection) writeFrames(stream io.Writer) error {
	for {
		select {
		case <-c.wakeWriter:
		case <-c.ctx.Done():
			return nil
		}
		// Goroutines that are already runnable add their frames to this write.
		runtime.Gosched()
		frames, err := c.takeNextWrite(nil)
		for ; frames != nil; frames, err = c.takeNextWrite(frames) {
			if _, err := stream.Write(frames); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}

// takeNextWrite recycles the buffer of the previous write and returns the bytes
// to write next. If there are none, it returns nil and marks the writer idle.
func (c *connection) takeNextWrite(written []byte) (frames []byte, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recycleLocked(written)
	switch {
	case c.ctx.Err() != nil:
		return nil, c.ctx.Err()
	case c.unwritten != nil:
		frames, c.unwritten = c.unwritten, nil
		return frames, nil
	case len(c.queue) > 0:
		return c.takeQueueLocked(), nil
	case c.isDraining:
		return nil, ErrClosed
	}
	c.isWriting = false
	return nil, nil
}

func readFrames(stream io.Reader, reader *frameReader, afterRead func()) error {
	for {
		byteCount, readErr := stream.Read(reader.getFreeSpace())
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
