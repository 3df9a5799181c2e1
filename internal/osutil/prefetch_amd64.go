package osutil

import "unsafe"

//go:noescape
func prefetchBytes(start unsafe.Pointer, byteCount uintptr)
