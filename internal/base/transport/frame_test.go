package transport

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func appendPayload(stream []byte, header Header, payload []byte) []byte {
	stream, _ = appendFrame(stream, header, Bytes(payload), len(payload))
	return stream
}

// feedReader passes stream to reader in reads of at most chunkBytes.
func feedReader(reader *frameReader, stream []byte, chunkBytes int) error {
	for len(stream) > 0 {
		byteCount := copy(reader.getFreeSpace(), stream[:min(chunkBytes, len(stream))])
		if err := reader.consume(byteCount); err != nil {
			return err
		}
		stream = stream[byteCount:]
	}
	return nil
}

func TestPayloadsSurviveAnyReadSize(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 200 {
		var stream []byte
		var expected, actual [][]byte
		for range 20 {
			payload := make([]byte, random.IntN(1<<random.IntN(19)))
			_, _ = source.Read(payload)
			stream = appendPayload(stream, Header{Kind: KindOneWay}, payload)
			expected = append(expected, payload)
		}
		reader := &frameReader{handle: func(_ Header, payload []byte) { actual = append(actual, payload) }}
		chunkBytes := 1 + random.IntN(1<<(4+random.IntN(16)))
		if err := feedReader(reader, stream, chunkBytes); err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Fatalf("reads of %d bytes: error %v, or the payloads differ", chunkBytes, err)
		}
	}
}

func TestFlippedBitIsNeverDelivered(t *testing.T) {
	frame := appendPayload(nil, Header{Kind: KindRequest, CallID: 7}, []byte("payload"))
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		reader := &frameReader{handle: func(Header, []byte) { t.Errorf("frame with flipped bit %d was delivered", bit) }}
		if err := feedReader(reader, damaged, len(damaged)); err != nil && !errors.Is(err, errInvalidFrame) {
			t.Error(err)
		}
	}
}

func TestHandshakeNamesTheMismatch(t *testing.T) {
	for received, expected := range map[string]string{
		"GET / HTTP/1.1\r\n":       "expected prefix",
		magic + "\xff\x00\x00\x00": "format version 255",
	} {
		err := exchangeHandshake(struct {
			io.Reader
			io.Writer
		}{strings.NewReader(received), io.Discard}, nil, 0)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("handshake %q: error %v, expected %q", received, err, expected)
		}
	}
}

func FuzzFrameReader(f *testing.F) {
	frame := appendPayload(nil, Header{Kind: KindRequest, CallID: 1}, []byte("payload"))
	f.Add(frame, uint16(3))
	f.Add(append([]byte{0, 0, 0, 0, 0, 0, 0, 4}, make([]byte, 2000)...), uint16(5000)) // Declares 64 MiB.
	f.Fuzz(func(t *testing.T, stream []byte, chunkBytes uint16) {
		var encoded []byte
		reader := &frameReader{handle: func(header Header, payload []byte) { encoded = appendPayload(encoded, header, payload) }}
		_ = feedReader(reader, stream, int(chunkBytes)+1)
		if !bytes.HasPrefix(stream, encoded) {
			t.Error("delivered frames are not a prefix of the stream")
		}
		if cap(reader.buffer) > max(minReadBufferBytes, readBufferGrowthFactor*len(stream)) {
			t.Errorf("buffer of %d bytes for %d received bytes", cap(reader.buffer), len(stream))
		}
	})
}
