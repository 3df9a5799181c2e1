package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Message is a protobuf message with generated vtprotobuf encoding methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Decoder is a protobuf message with a generated vtprotobuf decoding method.
type Decoder interface {
	UnmarshalVT([]byte) error
}

// Decode fills message from payload. Messages of the data path alias payload afterwards.
func Decode(message Decoder, payload []byte) error {
	if aliasing, ok := message.(interface{ UnmarshalVTUnsafe([]byte) error }); ok {
		return aliasing.UnmarshalVTUnsafe(payload)
	}
	return message.UnmarshalVT(payload)
}

// Bytes is a Message that is already encoded.
type Bytes []byte

// SizeVT implements Message.
func (b Bytes) SizeVT() int { return len(b) }

// MarshalToSizedBufferVT implements Message.
func (b Bytes) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, b), nil }

// UnmarshalVT implements Decoder.
func (b *Bytes) UnmarshalVT(payload []byte) error {
	*b = payload
	return nil
}

// Each side of a connection first sends the magic string and the format
// version, then frames. Integers are little-endian.
//
//	CRC32C of the rest (4) | payload size (4) | call id (8) | kind (1) | method (1) | payload
const (
	// HandshakeBytes is the size of the handshake.
	HandshakeBytes = len(magic) + 4
	// HeaderBytes is the size of a frame without its payload.
	HeaderBytes = 18
	// MaxPayloadBytes limits the encoded size of one message.
	MaxPayloadBytes = 64 << 20

	magic      = "hotsplit"
	kindOffset = 16
)

// ErrTooLarge reports a message above MaxPayloadBytes.
var ErrTooLarge = errors.New("message too large")

// Kind is the type of a frame. Values are part of the wire format.
type Kind uint8

// Frame kinds. Receivers ignore kinds that they do not know.
const (
	KindRequest  Kind = 1 // Expects a response, error or refusal with the same call id.
	KindOneWay   Kind = 2
	KindResponse Kind = 3
	KindError    Kind = 4 // The payload is the text of the handler's error.
	KindRefusal  Kind = 5 // No handler ran; the payload is the reason.
	KindPing     Kind = 6
	KindPong     Kind = 7

	KindGreeting  Kind = 8 // The first frame of each side.
	KindWrongNode Kind = 9 // A refusal of a client whose greeting names another node.

	KindAccountsVersion Kind = 10 // The call id is the client's version; see AccountsReport.
	KindStaleAccounts   Kind = 11 // A refusal of a client whose version is too old.

	KindBinaryVersion Kind = 12 // Follows the greeting. The call id is the newest cluster version that the sender supports.
	KindClock         Kind = 13 // The call id is the sender's hlc.Clock.

	KindSessionRequest Kind = 14 // Asks for datagrams. The call id is the client's UDP port, and the payload its connectionPath.
	KindSessionOffer   Kind = 15 // The payload is the session's id and key.
	KindRepeat         Kind = 16 // A request that was also sent as a datagram.

	KindDuplex Kind = 20 // The client accepts one-way messages; see DuplexReceiver.
)

// Header describes a frame.
type Header struct {
	PayloadBytes uint32
	CallID       uint64
	Kind         Kind
	Method       protocol.Method
}

// DecodeHeader decodes the first HeaderBytes of frame without verifying them.
func DecodeHeader(frame []byte) Header {
	return Header{
		PayloadBytes: binary.LittleEndian.Uint32(frame[4:]),
		CallID:       binary.LittleEndian.Uint64(frame[8:]),
		Kind:         Kind(frame[kindOffset]),
		Method:       protocol.Method(frame[kindOffset+1]),
	}
}

// appendFrame appends the frame of message, whose SizeVT is size, to buffer. After an
// error it appends nothing.
func appendFrame(buffer []byte, header Header, message Message, size int) ([]byte, error) {
	if size > MaxPayloadBytes {
		return buffer, fmt.Errorf("%w: %d bytes, limit %d", ErrTooLarge, size, MaxPayloadBytes)
	}
	start := len(buffer)
	buffer = slices.Grow(buffer, HeaderBytes+size)
	frame := buffer[start : start+HeaderBytes+size]
	if _, err := message.MarshalToSizedBufferVT(frame[HeaderBytes:]); err != nil {
		return buffer, fmt.Errorf("encode message for method %d: %w", header.Method, err)
	}
	binary.LittleEndian.PutUint32(frame[4:], uint32(size))
	binary.LittleEndian.PutUint64(frame[8:], header.CallID)
	frame[kindOffset], frame[kindOffset+1] = byte(header.Kind), byte(header.Method)
	SetChecksum(frame)
	return buffer[:start+len(frame)], nil
}

// cancelFrame turns the frame at the start of buffer into a ping. It is valid only after removePingPayloads.
func cancelFrame(buffer []byte) { buffer[kindOffset] = byte(KindPing) }

// removePingPayloads shortens frames in place, so that a canceled request costs no bandwidth.
func removePingPayloads(frames []byte) []byte {
	kept := frames[:0]
	for len(frames) > 0 {
		header := DecodeHeader(frames)
		frameBytes := HeaderBytes + int(header.PayloadBytes)
		if header.Kind == KindPing {
			kept, _ = appendFrame(kept, Header{Kind: KindPing}, Bytes(nil), 0) // An empty message cannot fail.
		} else {
			kept = append(kept, frames[:frameBytes]...)
		}
		frames = frames[frameBytes:]
	}
	return kept
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// SetChecksum writes the checksum of an encoded frame into its header.
func SetChecksum(frame []byte) { binary.LittleEndian.PutUint32(frame, computeChecksum(frame)) }

func computeChecksum(frame []byte) uint32 { return crc32.Checksum(frame[4:], castagnoliTable) }

// exchangeHandshake sends this node's handshake and greeting, and verifies the peer's handshake.
func exchangeHandshake(stream io.ReadWriter, greeting Bytes, version clusterversion.Version) error {
	handshake, err := encodeHandshake(greeting, version)
	if err == nil {
		_, err = stream.Write(handshake)
	}
	if err != nil {
		return fmt.Errorf("send handshake: %w", err)
	}
	received := make([]byte, HandshakeBytes)
	if _, err := io.ReadFull(stream, received); errors.Is(err, io.EOF) {
		return ErrHandshakeRefused
	} else if err != nil {
		return fmt.Errorf("receive handshake: %w", err)
	}
	if string(received[:len(magic)]) != magic {
		return fmt.Errorf("peer sent handshake %q, expected prefix %q; check that the address is a hotsplit store or controller and that both sides use the same TLS setting", received, magic)
	}
	if version := binary.LittleEndian.Uint32(received[len(magic):]); version != protocol.FormatVersion {
		return fmt.Errorf("peer uses format version %d, expected %d; run the same hotsplit release on all nodes", version, protocol.FormatVersion)
	}
	return nil
}
