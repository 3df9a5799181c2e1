package chaos

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// findSocketOwner returns the key in pids of the process at the other end of the loopback
// connection accepted, or "".
func findSocketOwner(accepted net.Conn, pids map[string]int) string {
	inode, err := findSocketInode(accepted.RemoteAddr().(*net.TCPAddr), accepted.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return ""
	}
	expectedLink := fmt.Sprintf("socket:[%d]", inode)
	for name, pid := range pids {
		directory := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, _ := os.ReadDir(directory) // A process that has exited has no sockets.
		for _, entry := range entries {
			if link, _ := os.Readlink(directory + entry.Name()); link == expectedLink {
				return name
			}
		}
	}
	return ""
}

// socketID is struct inet_diag_sockid of sock_diag(7).
type socketID struct {
	LocalPort, RemotePort [2]byte // Big-endian.
	LocalIP, RemoteIP     [16]byte
	Interface             uint32
	Cookie                [2]int32
}

// socketQuery is a netlink message with a struct inet_diag_req_v2.
type socketQuery struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

// socketReply is a netlink message with a struct inet_diag_msg.
type socketReply struct {
	Header unix.NlMsghdr
	_      [4]byte
	ID     socketID
	_      [4]uint32
	Inode  uint32
}

// findSocketInode asks the kernel about one TCP socket. A scan of /proc/net/tcp can outlast a
// short cut on a busy machine, and misses sockets while others open and close.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: [2]int32{-1, -1}}}
	query.Header = unix.NlMsghdr{
		Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST,
	}
	binary.BigEndian.PutUint16(query.ID.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.ID.RemotePort[:], uint16(remote.Port))
	copy(query.ID.LocalIP[:], local.IP.To4())
	copy(query.ID.RemoteIP[:], remote.IP.To4())

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer socket.Close()
	if err := binary.Write(socket, binary.NativeEndian, query); err != nil {
		return 0, err
	}
	var reply socketReply
	buffer := make([]byte, binary.Size(reply))
	byteCount, err := socket.Read(buffer)
	if err == nil {
		_, err = binary.Decode(buffer[:byteCount], binary.NativeEndian, &reply)
	}
	if err == nil && reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		err = fmt.Errorf("no socket connects %s to %s", local, remote)
	}
	return reply.Inode, err
}
