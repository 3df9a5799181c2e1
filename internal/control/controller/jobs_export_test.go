package controller

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// SaveJobCopies makes the leading controller save as many copies of record as it has job slots. It starts none of them.
func (c *Controller) SaveJobCopies(ctx context.Context, record *protocol.JobRecord) error {
	return c.service.Load().state.commitUpdate(ctx, func(u *update) error {
		for range maxRunningJobCount {
			copied := proto.CloneOf(record)
			copied.JobId = u.allocateTaskID()
			copied.RequestId = copied.JobId
			u.putJob(copied)
		}
		return nil
	})
}

// TakeAllNamedLocks makes the leading controller hold as many locks as GET_LOCK can take.
func (c *Controller) TakeAllNamedLocks() {
	s := c.service.Load()
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	for index := range maxNamedLockCount {
		s.namedLocks.addLock(&protocol.NamedLock{Name: fmt.Sprint(index), Token: 1})
	}
}
