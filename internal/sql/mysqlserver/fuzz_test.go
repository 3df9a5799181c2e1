package mysqlserver

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"
)

// scriptedSocket reads fixed input and discards its output.
type scriptedSocket struct {
	net.Conn
	input *bytes.Reader
}

func (s *scriptedSocket) Read(buffer []byte) (int, error)  { return s.input.Read(buffer) }
func (s *scriptedSocket) Write(buffer []byte) (int, error) { return len(buffer), nil }
func (s *scriptedSocket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (s *scriptedSocket) SetDeadline(time.Time) error      { return nil }
func (s *scriptedSocket) SetWriteDeadline(time.Time) error { return nil }

// FuzzConnection sends a handshake response and three commands, then raw bytes.
func FuzzConnection(f *testing.F) {
	login := encodeHandshakeResponse(clientLocalFiles|clientMultiStatements, "root", "")
	f.Add(login, []byte("\x16? ?"), []byte("\x18\x01\x00\x00\x00\x01\x00data"),
		[]byte("\x17\x01\x00\x00\x00\x00\x01\x00\x00\x00\x00\x01\x0c\x00\xfc\x00\x04\xe8\x07\x02\x1d"), []byte("\x01\x00\x00\x00\x0e"))
	f.Add(login, []byte("\x11root\x00\x00shop\x00\x2d\x00"), []byte("\x04t\x00"), []byte("\x03types; load f"), []byte("\x01\x00\x00\x02x\x00\x00\x00\x03"))
	f.Fuzz(func(t *testing.T, login, first, second, third, tail []byte) {
		script := packetStream{sequence: 1}
		for _, payload := range [][]byte{login, first, second, third} {
			script.writePacket(payload)
			script.sequence = 0
		}
		var logs strings.Builder
		server := &Server{config: Config{
			Handler: &testHandler{}, Logger: slog.New(slog.NewTextHandler(&logs, nil)), MaxPacketBytes: 1 << 16, MaxPreparedStatements: 2,
		}}
		newConnection(server, &scriptedSocket{input: bytes.NewReader(append(script.output, tail...))}).serve()
		requireEqual(t, logs.String(), "") // A recovered panic is logged.
	})
}

func FuzzCutStatement(f *testing.F) {
	f.Add([]byte("a ';' /* ; */ -- ;\n; `;` # ;"))
	f.Fuzz(func(t *testing.T, query []byte) {
		statement, rest := cutStatement(query)
		if !bytes.HasPrefix(query, statement) || !bytes.HasSuffix(query, rest) || len(rest) > 0 && len(statement)+len(rest) >= len(query) {
			t.Fatalf("%q was cut into %q and %q", query, statement, rest)
		}
		if again, rest := cutStatement(statement); !bytes.Equal(again, statement) || len(rest) > 0 {
			t.Fatalf("statement %q was cut again, into %q and %q", statement, again, rest)
		}
	})
}
