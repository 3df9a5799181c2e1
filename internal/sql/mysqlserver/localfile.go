package mysqlserver

import (
	"bytes"
	"errors"
	"io"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// localFile reads the file that a client sends for LOAD DATA LOCAL: packets of
// content, then an empty packet.
type localFile struct {
	stream *packetStream
	unread []byte
	err    error
}

func (c *connection) openLocalFile(name string) (io.ReadCloser, error) {
	if c.capabilities&clientLocalFiles == 0 {
		return nil, errLocalFilesDisabled
	}
	// The running statement aliases the input buffer, so the transfer needs another.
	c.input, c.inputOffset = bytes.Clone(c.input[c.inputOffset:]), 0
	c.hasRequestedFile.Store(true)
	c.writePacket(append([]byte{markerLocalFile}, name...))
	if err := c.flush(); err != nil {
		return nil, err
	}
	c.localFile = &localFile{stream: &c.packetStream}
	return c.localFile, nil
}

// Read returns io.EOF only after the client's end marker. A connection that
// ends before it gives io.ErrUnexpectedEOF.
func (f *localFile) Read(buffer []byte) (int, error) {
	if len(f.unread) == 0 && f.err == nil {
		f.unread, f.err = f.stream.readPacket()
		if errors.Is(f.err, io.EOF) {
			f.err = io.ErrUnexpectedEOF
		} else if f.err == nil && len(f.unread) == 0 {
			f.err = io.EOF
		} else if f.err != nil {
			f.unread = nil
		}
	}
	byteCount := copy(buffer, f.unread)
	f.unread = f.unread[byteCount:]
	return byteCount, f.err
}

// Close discards the rest of the file, because the client sends all of it
// before it reads a response.
func (f *localFile) Close() error {
	for f.err == nil || sqlerror.HasCode(f.err, sqlerror.CapacityExceeded) {
		f.unread, f.err = nil, nil
		_, _ = f.Read(nil) // It sets f.err.
	}
	if errors.Is(f.err, io.EOF) {
		return nil
	}
	return f.err
}
