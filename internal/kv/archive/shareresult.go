package archive

import (
	"context"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// SharedRestore holds the results of the processes that load one set of tables from Feed.
type SharedRestore struct {
	Feed
	// TargetClusterID and TargetTableID, the first of the new tables, identify the restore.
	TargetClusterID uint64
	TargetTableID   uint32
	ShareCount      int
}

func (r SharedRestore) getDirectory() string {
	return fmt.Sprintf("%s/%016x-%d-%d", r.Feed.getDirectory("restores"), r.TargetClusterID, r.TargetTableID, r.ShareCount)
}

func (r SharedRestore) getName(shareIndex int) string {
	return fmt.Sprintf("%s/%d", r.getDirectory(), shareIndex)
}

// CreateResult stores result, unless the share has one.
func (r SharedRestore) CreateResult(ctx context.Context, shareIndex int, result *protocol.ShareResult) error {
	return ignoreExisting(r.createMessage(ctx, r.getName(shareIndex), result))
}

// ReadResult returns fs.ErrNotExist until the share is loaded.
func (r SharedRestore) ReadResult(ctx context.Context, shareIndex int) (*protocol.ShareResult, error) {
	result := &protocol.ShareResult{}
	return result, r.loadMessage(ctx, r.getName(shareIndex), result, func() bool { return true })
}

// DeleteResults follows the end of the restore.
func (r SharedRestore) DeleteResults(ctx context.Context) error {
	return r.deleteDirectory(ctx, r.getDirectory())
}
