package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"
)

func TestCutHoldsOneDirection(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the owner of a socket is read from /proc")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	n := newNetwork(func(accepted net.Conn) string {
		return findSocketOwner(accepted, map[string]int{"client": os.Getpid()})
	})
	defer n.close()
	address, err := n.addProxy("server", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	client, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	send := func(socket net.Conn) {
		if _, err := socket.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
	}
	expectRead := func(socket net.Conn, timeout time.Duration, expected error) {
		t.Helper()
		_ = socket.SetReadDeadline(time.Now().Add(timeout))
		if _, err := socket.Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Fatalf("read returned %v, expected %v", err, expected)
		}
	}
	isClientToServer := func(from, to string) bool { return from == "client" && to == "server" }

	n.startCut(isClientToServer)
	send(client)
	send(server)
	expectRead(client, time.Minute, nil)
	expectRead(server, 200*time.Millisecond, os.ErrDeadlineExceeded)
	n.healCut()
	expectRead(server, time.Minute, nil)

	n.startCut(isClientToServer)
	send(client)
	expectRead(server, 200*time.Millisecond, os.ErrDeadlineExceeded)
	n.resetConnections()
	n.healCut()
	expectRead(server, time.Minute, io.EOF)
}
