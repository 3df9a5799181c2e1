package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Like squashfs and ISO 9660, procfs answers fsync with EINVAL.
func TestObjectIsReadFromAFileSystemWithoutFsync(t *testing.T) {
	object, err := directoryBucket{"/proc"}.Open(t.Context(), "version", 0)
	require.NoError(t, err)
	require.NoError(t, object.Close())
}
