package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	minReadBufferBytes = 1 << 10
	maxReadBufferBytes = 64 << 10
	// A buffer grows only in proportion to received bytes, so a declared
	// payload size cannot by itself cause a large allocation.
	readBufferGrowthFactor = 4
)

var errInvalidFrame = errors.New("invalid frame")

// frameReader splits a byte stream into verified frames.
type frameReader struct {
	// handle receives each frame. The payload's memory is never reused.
	handle func(header Header, payload []byte)
	// buffer holds an incomplete frame. If its capacity is above
	// maxReadBufferBytes, then it is no larger than that frame.
	buffer []byte
	// largeFrameBytes is the size of the last frame above maxReadBufferBytes.
	largeFrameBytes int
}

// getFreeSpace returns the non-empty slice that the next read fills.
func (r *frameReader) getFreeSpace() []byte {
	if r.buffer == nil {
		r.buffer = make([]byte, 0, minReadBufferBytes)
	}
	return r.buffer[len(r.buffer):cap(r.buffer)]
}

// consume takes byteCount bytes from the free space and handles every frame
// that is now complete.
func (r *frameReader) consume(byteCount int) error {
	data := r.buffer[:len(r.buffer)+byteCount]
	completeBytes, nextFrameBytes, err := measureFrames(data)
	if err != nil {
		return err
	}
	frames, remainder := data[:completeBytes], data[completeBytes:]
	if completeBytes > maxReadBufferBytes {
		// The handler takes the buffer of a large frame without a copy.
		r.buffer, r.largeFrameBytes = nil, completeBytes
		return r.handleFrames(frames)
	}
	frames = bytes.Clone(frames)
	switch grownBytes := min(cap(data)*readBufferGrowthFactor, max(maxReadBufferBytes, nextFrameBytes)); {
	case nextFrameBytes > max(cap(data), maxReadBufferBytes) && nextFrameBytes <= r.largeFrameBytes*readBufferGrowthFactor:
		r.buffer = append(make([]byte, 0, nextFrameBytes), remainder...)
	case len(data) == cap(data) && grownBytes > cap(data):
		r.buffer = append(make([]byte, 0, grownBytes), remainder...)
	case completeBytes > 0:
		r.buffer = append(data[:0], remainder...)
	default:
		r.buffer = data
	}
	return r.handleFrames(frames)
}

// measureFrames returns the total size of the complete frames at the start of
// data, and the size of the frame after them, or 0 if its header is incomplete.
func measureFrames(data []byte) (completeBytes, nextFrameBytes int, err error) {
	for len(data)-completeBytes >= HeaderBytes {
		payloadBytes := DecodeHeader(data[completeBytes:]).PayloadBytes
		if payloadBytes > MaxPayloadBytes {
			return 0, 0, fmt.Errorf("%w: payload of %d bytes, limit %d", errInvalidFrame, payloadBytes, MaxPayloadBytes)
		}
		frameBytes := HeaderBytes + int(payloadBytes)
		if frameBytes > len(data)-completeBytes {
			return completeBytes, frameBytes, nil
		}
		completeBytes += frameBytes
	}
	return completeBytes, 0, nil
}

func (r *frameReader) handleFrames(frames []byte) error {
	osutil.AnnounceWork(len(frames))
	for len(frames) > 0 {
		header := DecodeHeader(frames)
		end := HeaderBytes + int(header.PayloadBytes)
		if stored, computed := binary.LittleEndian.Uint32(frames), computeChecksum(frames[:end]); stored != computed {
			return fmt.Errorf("%w: checksum %08x, expected %08x", errInvalidFrame, stored, computed)
		}
		r.handle(header, frames[HeaderBytes:end:end])
		frames = frames[end:]
	}
	return nil
}
