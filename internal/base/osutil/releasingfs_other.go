//go:build !linux || !(amd64 || arm64)

package osutil

import "github.com/cockroachdb/pebble/v2/vfs"

// NewReleasingFS returns the operating system's file system.
func NewReleasingFS() vfs.FS { return vfs.Default }
