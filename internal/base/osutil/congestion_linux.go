package osutil

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// AvoidBBR is the Control function of a net.Dialer or a net.ListenConfig, for TCP connections that carry many small
// messages. If the host's congestion control is BBR, it selects CUBIC, or Reno where that is not allowed.
//
// BBR sizes its window for the shortest round trip, at 4 to 15 packets. A busy peer acknowledges only when it
// reads, so further messages would wait in the sender's kernel. See journal/busy-reads.md.
func AvoidBBR(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		if name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); !strings.HasPrefix(name, "bbr") {
			return
		}
		for _, name := range []string{"cubic", "reno"} {
			if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil {
				return
			}
		}
	})
}
