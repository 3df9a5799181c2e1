//go:build !amd64

package osutil

import "unsafe"

func prefetchBytes(unsafe.Pointer, uintptr) {}
