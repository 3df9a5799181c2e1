package osutil

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyBBRIsReplacedAtBothEnds(t *testing.T) {
	for initial, expected := range map[string][]string{"bbr": {"cubic", "reno"}, "reno": {"reno"}} {
		t.Run(initial, func(t *testing.T) {
			control := func(network, address string, socket syscall.RawConn) (err error) {
				require.NoError(t, socket.Control(func(descriptor uintptr) {
					err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, initial)
				}))
				if err != nil {
					t.Skipf("the kernel does not offer %s: %v", initial, err)
				}
				return AvoidBBR(network, address, socket)
			}
			listener, err := (&net.ListenConfig{Control: control}).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			dialed, err := (&net.Dialer{Control: control}).Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer dialed.Close()
			accepted, err := listener.Accept()
			require.NoError(t, err)
			defer accepted.Close()
			for _, connection := range []net.Conn{dialed, accepted} {
				socket, err := connection.(syscall.Conn).SyscallConn()
				require.NoError(t, err)
				require.NoError(t, socket.Control(func(descriptor uintptr) {
					name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
					require.NoError(t, err)
					require.Contains(t, expected, name)
				}))
			}
		})
	}
}
