//go:build !linux

package chaos

import "net"

// findSocketOwner is never called: fault injection requires Linux.
func findSocketOwner(net.Conn, map[string]int) string { return "" }
