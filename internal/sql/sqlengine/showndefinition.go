package sqlengine

import (
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ddl"
)

// A dump tool reads a table's definition and then its rows. Neither LOCK TABLES nor WITH CONSISTENT SNAPSHOT
// blocks a schema change in between, so under them a table must keep the definition that the session has read.

// recordShownDefinition follows SHOW CREATE TABLE.
func (s *Session) recordShownDefinition(schema *rowcodec.Schema) {
	if s.getRetainedReads() == nil {
		return
	}
	if s.shownSchemas == nil {
		s.shownSchemas = map[string]*rowcodec.Schema{}
	}
	s.shownSchemas[strings.ToLower(schema.Table.FormatName())] = schema
}

// checkShownDefinition returns error 1213 if current has another definition than the one recorded for its name.
// It ignores the table's version, which a revocation of AUTO_INCREMENT values also changes.
func (x *execution) checkShownDefinition(current *rowcodec.Schema) error {
	if x.getRetainedReads() == nil {
		return nil
	}
	shown := x.shownSchemas[strings.ToLower(current.Table.FormatName())]
	if shown == nil || shown == current {
		return nil
	}
	group := x.snapshot.GetGroupByID(current.Table.GroupId)
	if ddl.FormatCreateTable(shown, group, 0, time.UTC) == ddl.FormatCreateTable(current, group, 0, time.UTC) {
		return nil
	}
	return sqlerror.New(sqlerror.Retryable,
		"the definition of table %s has changed since SHOW CREATE TABLE, because neither LOCK TABLES nor WITH CONSISTENT SNAPSHOT blocks schema changes; retry",
		current.Table.FormatName())
}
