// Package sqlengine executes SQL statements on kvclient and controlclient.
package sqlengine

import (
	"context"
	"io"
	"log/slog"

	"github.com/hotsplit/hotsplit/internal/controlclient"
	"github.com/hotsplit/hotsplit/internal/kvclient"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

const pending = "sqlengine: not implemented"

const (
	ServerVersion  = "8.0.36-hotsplit"
	MaxPacketBytes = 16 << 20
)

type Config struct {
	KV           *kvclient.Client
	Controller   *controlclient.Client
	Watcher      *controlclient.Watcher
	RootPassword string
	Logger       *slog.Logger
}
type Engine struct{}
type Session struct{}
type SessionOptions struct {
	ConnectionID    uint32
	User, Host      string
	CollationID     uint16
	FoundRows       bool
	OpenLocalFile   func(name string) (io.ReadCloser, error)
	CloseConnection func()
}
type Column struct {
	Database, Table, OriginalTable, Name, OriginalName string
	CollationID                                        uint16
	Length                                             uint32
	Type                                               byte
	Flags                                              uint16
	Decimals                                           byte
}
type RowSink interface {
	WriteColumns([]Column) error
	WriteRow(values [][]byte) error
}
type Result struct {
	HasRows                    bool
	AffectedRows, LastInsertID uint64
	WarningCount               uint16
	Info                       string
}
type Privilege uint8

const (
	PrivilegeSelect Privilege = 1 << iota
	PrivilegeInsert
	PrivilegeUpdate
	PrivilegeDelete
)

func New(ctx context.Context, config Config) (*Engine, error)                       { panic(pending) }
func DescribeColumn(table *protocol.Table, columnIndex int) Column                  { panic(pending) }
func (e *Engine) GetCredential(user, host string) (passwordHash []byte, found bool) { panic(pending) }
func (e *Engine) NewSession(options SessionOptions) *Session                        { panic(pending) }
func (e *Engine) AllocateAutoIncrement(ctx context.Context, table *protocol.Table, count int) (first uint64, err error) {
	panic(pending)
}
func (e *Engine) ObserveAutoIncrement(ctx context.Context, table *protocol.Table, value uint64) error {
	panic(pending)
}
func (s *Session) Execute(ctx context.Context, query string, parameters []rowcodec.Value, sink RowSink) (Result, error) {
	panic(pending)
}
func (s *Session) Prepare(ctx context.Context, query string) (parameterCount int, columns []Column, err error) {
	panic(pending)
}
func (s *Session) UseDatabase(ctx context.Context, name string) error                 { panic(pending) }
func (s *Session) Reset()                                                             { panic(pending) }
func (s *Session) Close()                                                             { panic(pending) }
func (s *Session) GetDatabase() string                                                { panic(pending) }
func (s *Session) IsAutocommit() bool                                                 { panic(pending) }
func (s *Session) InTransaction() bool                                                { panic(pending) }
func (s *Session) Begin(ctx context.Context) error                                    { panic(pending) }
func (s *Session) Commit(ctx context.Context) error                                   { panic(pending) }
func (s *Session) Rollback()                                                          { panic(pending) }
func (s *Session) GetTransaction() *kvclient.Transaction                              { panic(pending) }
func (s *Session) AllowsFastPath() bool                                               { panic(pending) }
func (s *Session) RecordFastStatement(rowCount, foundRows int64, lastInsertID uint64) { panic(pending) }
func (s *Session) FailStatement(err error) error                                      { panic(pending) }
func (s *Session) CheckTablePrivilege(database, table string, privilege Privilege) error {
	panic(pending)
}
