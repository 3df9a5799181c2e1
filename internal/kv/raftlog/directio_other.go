//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectIO does nothing: only Linux can enable it on an open file.
func enableDirectIO(vfs.File) {}
