package router

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
)

// RegisterReplica implements mysqlserver.ReplicationSource.
func (s *session) RegisterReplica(context.Context) error { return s.engine.CheckReplicationAccess() }

// DumpBinlog implements mysqlserver.ReplicationSource.
func (s *session) DumpBinlog(ctx context.Context, usesGTIDs bool, payload []byte, writer mysqlserver.EventWriter) error {
	ctx = s.engine.StartStatement(ctx, time.Now())
	defer s.engine.EndStatement()
	return s.engine.DumpBinlog(ctx, usesGTIDs, payload, writer)
}
