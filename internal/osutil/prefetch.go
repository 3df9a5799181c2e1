package osutil

import "unsafe"

// Prefetch starts to load *object into the CPU's cache, so that the miss overlaps
// other work. object may be nil. See journal/router-cpu.md.
func Prefetch[T any](object *T) {
	if object != nil {
		prefetchBytes(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}
