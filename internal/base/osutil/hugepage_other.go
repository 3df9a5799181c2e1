//go:build !linux

package osutil

import "errors"

// PopulateHugePage returns errors.ErrUnsupported.
func PopulateHugePage(_, _ uintptr) error { return errors.ErrUnsupported }
