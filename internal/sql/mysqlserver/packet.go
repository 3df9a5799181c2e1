package mysqlserver

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	headerLength = 4
	// maxFrameLength is the largest payload under one header. A frame of this
	// length is continued by the next one.
	maxFrameLength = 1<<24 - 1

	initialBufferBytes = 1 << 10
	// maxIdleBufferBytes is the largest buffer that is kept between commands.
	maxIdleBufferBytes    = 16 << 10
	maxIdleParameterCount = 256
	// flushThresholdBytes of buffered rows are sent before the result is complete.
	flushThresholdBytes = 48 << 10
	// maxPooledOutputBytes covers a buffer that has grown to flushThresholdBytes.
	maxPooledOutputBytes = 2 * flushThresholdBytes
	// writeTimeout limits how long a client may leave a large result unread.
	writeTimeout = time.Minute
)

// errInterrupted reports that interruptRead ended the wait for a command.
var errInterrupted = errors.New("wait for command interrupted")

// packetStream frames packets over a socket, with buffering in both directions.
// Errors from setting a deadline are ignored: they mean that the socket is
// closed, which the next read or write reports.
type packetStream struct {
	socket   net.Conn
	sequence byte
	encoding resultEncoding
	// maxPacketBytes limits the payload that readPacket accepts.
	maxPacketBytes int
	// isAuthenticated selects the meaning of a read timeout: the handshake
	// timeout before authentication, and interruptRead after it.
	isAuthenticated bool

	input       []byte // input[inputOffset:] is unread.
	inputOffset int
	// inputLimit, if nonzero, is the largest unread length that a read may
	// produce. It keeps the start of a TLS handshake in the socket.
	inputLimit int

	output []byte
	// smallOutput is the buffer that reserveOutput has replaced for the current command.
	smallOutput []byte
	// pooled carries the buffers between bufferPool and this stream.
	pooled *buffers
	// parameters holds the values of the running COM_STMT_EXECUTE.
	parameters []rowcodec.Value
	flushCount uint64

	memory                    *memorybudget.Account
	inputCharge, outputCharge memorybudget.Charge
	// readTimeout, unless zero, limits each pause within a charged packet.
	readTimeout time.Duration
	// getKeptLength returns how much of a refused packet its command needs, given its first bytes.
	getKeptLength func(start []byte) int
	// err is the first failure to read or write. The stream is unusable after it.
	err error
}

// waitForInput blocks until a byte is buffered or returns errInterrupted. A nonblocking
// socket may return syscall.EAGAIN instead.
func (s *packetStream) waitForInput() error {
	for s.inputOffset == len(s.input) {
		if err := s.readSocket(1); err != nil {
			return err
		}
	}
	return nil
}

// fillInput blocks until byteCount unread bytes are buffered.
func (s *packetStream) fillInput(byteCount int) error {
	if s.inputCharge > 0 && s.readTimeout > 0 && s.isAuthenticated {
		return s.fillChargedInput(byteCount)
	}
	for len(s.input)-s.inputOffset < byteCount {
		if err := s.readSocket(byteCount); err != nil && !errors.Is(err, errInterrupted) {
			return err
		}
	}
	return nil
}

// fillChargedInput keeps a client that stops sending from holding the memory of its packet.
func (s *packetStream) fillChargedInput(byteCount int) error {
	defer func() { _ = s.socket.SetReadDeadline(time.Time{}) }()
	for deadline := time.Now().Add(s.readTimeout); len(s.input)-s.inputOffset < byteCount; {
		_ = s.socket.SetReadDeadline(deadline)
		switch err := s.readSocket(byteCount); {
		case err == nil:
			deadline = time.Now().Add(s.readTimeout)
		case !errors.Is(err, errInterrupted):
			return err
		case !time.Now().Before(deadline):
			return s.fail(fmt.Errorf("the client sent no more of its packet for %v", s.readTimeout))
		}
	}
	return nil
}

// readSocket reads once. The buffer grows towards expectedBytes only as data
// arrives, so a header alone cannot reserve memory.
func (s *packetStream) readSocket(expectedBytes int) error {
	if s.inputOffset > 0 {
		s.input = s.input[:copy(s.input, s.input[s.inputOffset:])]
		s.inputOffset = 0
	}
	if len(s.input) == cap(s.input) {
		s.input = slices.Grow(s.input, max(initialBufferBytes, min(expectedBytes-len(s.input), 3*len(s.input))))
	}
	end := cap(s.input)
	if s.inputLimit > 0 {
		end = min(end, max(s.inputLimit, expectedBytes))
	}
	byteCount, err := s.socket.Read(s.input[len(s.input):end])
	s.input = s.input[:len(s.input)+byteCount]
	if err == nil || byteCount > 0 {
		return nil
	}
	if errors.Is(err, syscall.EAGAIN) {
		return err
	}
	if s.isAuthenticated && errors.Is(err, os.ErrDeadlineExceeded) {
		_ = s.socket.SetReadDeadline(time.Time{})
		return errInterrupted
	}
	return s.fail(err)
}

func (s *packetStream) fail(err error) error {
	if s.err == nil {
		s.err = err
	}
	return s.err
}

// readPacket returns the next payload, which is valid until the next read. If the memory budget
// does not cover the packet, it returns its first bytes with the refusal, and the stream stays usable.
func (s *packetStream) readPacket() (joined []byte, refusal error) {
	for totalLength, initialCharge := 0, s.inputCharge; ; {
		length, err := s.readHeader(totalLength)
		if err != nil {
			return nil, err
		}
		remainingLength := length
		if totalLength += length; totalLength > maxIdleBufferBytes && refusal == nil {
			if refusal = s.receiveFrame(totalLength-length, length); s.err != nil {
				return nil, s.err
			} else if refusal != nil {
				// The packets that arrive beside this one need its memory now, or all of them could be refused.
				joined, remainingLength = s.discardReceivedPart(joined, length)
				_ = s.memory.Set(&s.inputCharge, int(initialCharge))
			}
		}
		if refusal != nil {
			joined, err = s.skipFrame(joined, remainingLength)
		} else if err = s.fillInput(length); err == nil {
			frame := s.input[s.inputOffset:][:length:length]
			if s.inputOffset += length; length == totalLength && length < maxFrameLength {
				return frame, nil
			}
			joined = append(joined, frame...)
		}
		if err != nil {
			return nil, err
		} else if length < maxFrameLength {
			return joined, refusal
		}
	}
}

// receiveFrame buffers a frame of length bytes that follows previousLength bytes of its packet. It charges
// for at most twice the bytes that have arrived, so that a header alone takes no memory from other connections.
func (s *packetStream) receiveFrame(previousLength, length int) error {
	for partLength := 0; partLength < length; {
		partLength = min(length, max(maxIdleBufferBytes/2, 2*partLength))
		// The buffer is copied as it grows.
		if err := s.memory.TrySet(&s.inputCharge, max(int(s.inputCharge), 2*(previousLength+partLength))); err != nil {
			return err
		} else if err := s.fillInput(partLength); err != nil {
			return err
		}
	}
	return nil
}

// discardReceivedPart frees the buffered part of a refused packet, whose earlier frames are joined and whose
// current frame has length bytes. It returns the start that skipFrame would keep, and the frame's unread length.
func (s *packetStream) discardReceivedPart(joined []byte, length int) (start []byte, remainingLength int) {
	bufferedLength := min(length, len(s.input)-s.inputOffset)
	if start = joined; len(start) == 0 {
		start = s.input[s.inputOffset:][:bufferedLength]
	}
	if len(start) > maxIdleBufferBytes {
		start = start[:min(len(start), max(maxIdleBufferBytes, s.getKeptLength(start)))]
	} else if len(joined) == 0 {
		return nil, length
	}
	s.input, s.inputOffset = slices.Clone(s.input[s.inputOffset+bufferedLength:]), 0
	return slices.Clone(start), length - bufferedLength
}

// readHeader consumes the header of a frame that follows previousLength bytes of its packet.
func (s *packetStream) readHeader(previousLength int) (length int, err error) {
	if err := s.fillInput(headerLength); err != nil {
		return 0, err
	}
	header := s.input[s.inputOffset:]
	length = int(header[0]) | int(header[1])<<8 | int(header[2])<<16
	if header[3] != s.sequence {
		return 0, s.refusePacket(newOutOfOrderError(header[3], s.sequence))
	}
	s.sequence++
	if previousLength+length > s.maxPacketBytes {
		return 0, s.refusePacket(newPacketTooLargeError(s.maxPacketBytes))
	}
	s.inputOffset += headerLength
	return length, nil
}

// skipFrame consumes length bytes in bounded memory. It extends start to the length of getKeptLength.
func (s *packetStream) skipFrame(start []byte, length int) ([]byte, error) {
	for length > 0 {
		partLength := min(length, maxIdleBufferBytes)
		if err := s.fillInput(partLength); err != nil {
			return nil, err
		}
		if len(start) == 0 || len(start) < s.getKeptLength(start) {
			start = append(start, s.input[s.inputOffset:][:partLength]...)
		}
		s.inputOffset, length = s.inputOffset+partLength, length-partLength
	}
	return start, nil
}

// refusePacket sends err and fails the stream, whose framing is now lost.
func (s *packetStream) refusePacket(err error) error {
	s.sendError(err)
	return s.fail(err)
}

// beginPacket reserves a header. The caller appends the payload to s.output and
// passes the returned offset to endPacket.
func (s *packetStream) beginPacket() int {
	s.output = append(s.output, 0, 0, 0, 0)
	return len(s.output) - headerLength
}

func (s *packetStream) endPacket(offset int) {
	for len(s.output)-offset-headerLength >= maxFrameLength {
		s.setHeader(offset, maxFrameLength)
		offset += headerLength + maxFrameLength
		s.output = slices.Insert(s.output, offset, 0, 0, 0, 0)
	}
	s.setHeader(offset, len(s.output)-offset-headerLength)
}

func (s *packetStream) setHeader(offset, length int) {
	header := s.output[offset : offset+headerLength]
	header[0], header[1], header[2], header[3] = byte(length), byte(length>>8), byte(length>>16), s.sequence
	s.sequence++
}

func (s *packetStream) writePacket(payload []byte) {
	offset := s.beginPacket()
	s.output = append(s.output, payload...)
	s.endPacket(offset)
}

// flushIfFull sends the buffered output once it reaches flushThresholdBytes.
func (s *packetStream) flushIfFull() error {
	if len(s.output) < flushThresholdBytes {
		return s.err
	}
	return s.flush()
}

// flush sends the buffered output. Small responses skip the deadline, whose
// timer would cost every statement.
func (s *packetStream) flush() error {
	output := s.output
	s.output = s.output[:0]
	if len(output) == 0 || s.err != nil {
		return s.err
	}
	if len(output) > maxIdleBufferBytes {
		_ = s.socket.SetWriteDeadline(time.Now().Add(writeTimeout))
		defer func() { _ = s.socket.SetWriteDeadline(time.Time{}) }()
	}
	s.flushCount++
	if _, err := s.socket.Write(output); err != nil {
		return s.fail(fmt.Errorf("write to client: %w", err))
	}
	return nil
}

// releaseLargeBuffers bounds the memory of an idle connection.
func (s *packetStream) releaseLargeBuffers() {
	s.memory.Release(&s.inputCharge)
	s.memory.Release(&s.outputCharge)
	if cap(s.output) > maxIdleBufferBytes {
		if cap(s.output) <= maxPooledOutputBytes {
			largeOutputPool.Put(new(s.output[:0]))
		}
		s.output, s.smallOutput = s.smallOutput, nil
	}
	if cap(s.input) > maxIdleBufferBytes && s.inputOffset == len(s.input) {
		s.input, s.inputOffset = nil, 0
	}
	if cap(s.parameters) > maxIdleParameterCount {
		s.parameters = nil
	}
}

// buffers is the memory that a connection needs only during a command.
type buffers struct {
	input, output []byte
	parameters    []rowcodec.Value
}

// bufferPool gives a command the buffers that its CPU used last.
var bufferPool = sync.Pool{New: func() any { return &buffers{} }}

// largeOutputPool holds empty *[]byte above maxIdleBufferBytes. Growing a buffer for each list was a third of a router's garbage.
var largeOutputPool sync.Pool

// reserveOutput makes room for byteCount bytes without losing a buffer that is kept between
// commands. A result that exceeds maxIdleBufferBytes moves into a pooled buffer.
func (s *packetStream) reserveOutput(byteCount int) {
	neededBytes := len(s.output) + byteCount
	switch {
	case neededBytes <= cap(s.output) || cap(s.output) > maxIdleBufferBytes:
	case neededBytes <= maxIdleBufferBytes:
		s.output = append(make([]byte, 0, min(2*neededBytes, maxIdleBufferBytes)), s.output...)
	default:
		large, isPooled := largeOutputPool.Get().(*[]byte)
		if !isPooled {
			large = new(make([]byte, 0, 2*maxIdleBufferBytes))
		}
		s.output, s.smallOutput = append(*large, s.output...), s.output[:0]
	}
}

// releaseBuffers requires that all input is consumed and all output is sent.
func (s *packetStream) releaseBuffers() {
	if s.pooled != nil {
		*s.pooled = buffers{s.input[:0], s.output, s.parameters}
		bufferPool.Put(s.pooled)
	}
	s.pooled, s.input, s.inputOffset, s.output, s.parameters = nil, nil, 0, nil, nil
}

// acquireBuffers does nothing if the stream has an input buffer.
func (s *packetStream) acquireBuffers() {
	if s.pooled == nil && s.input == nil {
		s.pooled = bufferPool.Get().(*buffers)
		s.input, s.output, s.parameters = s.pooled.input, s.pooled.output, s.pooled.parameters
	}
}
