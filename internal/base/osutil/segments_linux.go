package osutil

import "golang.org/x/sys/unix"

// CountSegments returns how many data segments a TCP socket has sent, and how many of them were lost. A retransmission
// that the peer has reported as a duplicate is no loss. Both counts are zero if the kernel has none.
func CountSegments(descriptor uintptr) (sentCount, lostCount uint32) {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return info.Data_segs_out, info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
}
