package sqlengine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Dump tools ignore the errors of the statements that MySQL answers from memory, and then exit with status 0.
// See journal/dump-sessions.md.
//
// Invariant: once a fault has failed a statement of a dump tool, its session reads nothing more for the dump.

type dumpTool uint8

const (
	noDumpTool dumpTool = iota
	// toolMysqldump is the program of MariaDB or MySQL, and toolMysqldump8 that of MySQL 8.0 or later.
	toolMysqldump
	toolMysqldump8
	toolMydumper
)

// dumpToolStatements holds a statement that each mysqldump sends before it reads.
var dumpToolStatements = [...]string{
	toolMysqldump:  "/*!40100 SET @@SQL_MODE='' */",
	toolMysqldump8: "/*!80000 SET SESSION information_schema_stats_expiry=0 */",
}

// mydumper has no program_name. It sends mydumperFirstStatement, as applications may do too, and before it reads
// one of mydumperLaterStatements: the first on its first connection, and the second on those of its workers.
const mydumperFirstStatement = "SET SESSION wait_timeout = 2147483"

var mydumperLaterStatements = []string{"SET SESSION net_write_timeout = 2147483", "START TRANSACTION /*!40108 WITH CONSISTENT SNAPSHOT */"}

// dumpFailureCodes omits the errors with which a tool learns that a feature or a privilege is missing.
var dumpFailureCodes = []sqlerror.Code{
	sqlerror.Retryable, sqlerror.OutcomeUnknown, sqlerror.Interrupted, sqlerror.QueryTimeout, sqlerror.LockWaitTimeout,
	sqlerror.CapacityExceeded, sqlerror.TableDefinitionChanged, sqlerror.BinlogUnavailable, sqlerror.Unknown,
}

const (
	// failedDumpName is the only table and the only database that a failed dump lists.
	failedDumpName = "dump_has_failed"
	// mysqldump silently omits a view if this statement fails, which needs no other node.
	resultCharacterSetPrefix = "SET SESSION character_set_results"
	// mysqldump reports an empty result of this query, and after an error omits the view's collation.
	viewOptionsPrefix = "SELECT CHECK_OPTION, DEFINER, SECURITY_TYPE,"
)

type dumpState struct {
	tool dumpTool
	// mayBeMydumper is set by mydumperFirstStatement.
	mayBeMydumper bool
	// isFirstConnection is set by the first of mydumperLaterStatements.
	isFirstConnection bool
	// err, once set, fails the later statements.
	err error
	// catalogLockName is the named lock of registerDumpLock, or empty.
	catalogLockName string
}

// recognizeDumpTool precedes each statement.
func (s *Session) recognizeDumpTool(text string) {
	if s.dump.tool == noDumpTool && s.options.ProgramName == dumpProgramName {
		s.dump.tool = toolMysqldump
	}
	equalsText := func(known string) bool { return strings.EqualFold(text, known) }
	if index := slices.IndexFunc(dumpToolStatements[:], equalsText); index > 0 {
		s.dump.tool = dumpTool(index)
	} else if equalsText(mydumperFirstStatement) {
		s.dump.mayBeMydumper = true
	} else if s.dump.mayBeMydumper && slices.ContainsFunc(mydumperLaterStatements, equalsText) {
		s.dump.tool, s.dump.isFirstConnection = toolMydumper, s.dump.isFirstConnection || equalsText(mydumperLaterStatements[0])
	}
}

// recordDumpError follows each failed statement. A session that loads a dump may retry.
func (s *Session) recordDumpError(err *sqlerror.Error) {
	if s.dump.tool != noDumpTool && !s.isLoadingDump() && slices.Contains(dumpFailureCodes, err.Code) {
		s.failDump(err)
	}
}

func (s *Session) failDump(cause error) {
	if s.dump.err != nil {
		return
	}
	s.dump.err = sqlerror.New(sqlerror.Retryable, "the dump is incomplete after an earlier error; start it again: %s", sqlerror.From(convertError(cause)).Message)
	if s.dump.tool == toolMydumper {
		s.failDumpWorkers()
	}
}

// runDumpStatement is runPrepared for a dump tool.
func (x *execution) runDumpStatement(prepared *PreparedStatement, statement *syntax.Statement) error {
	err := x.dump.err
	if err == nil || runsInFailedDump(statement) {
		err = x.runPrepared(prepared, statement)
		err = cmp.Or(x.registerDumpPosition(statement, err), err)
	}
	if x.dump.tool == toolMydumper && err == nil {
		return x.registerDumpLock()
	} else if x.dump.tool == toolMydumper || err == nil || x.result.HasRows {
		return err
	}
	rows, isIgnored := getFailingResult(statement)
	if !isIgnored {
		return err
	}
	x.failDump(err)
	return x.sendRelation(scalar.NewTable([]string{"Name"}, rows))
}

// runsInFailedDump reports whether statement adds nothing to a dump, and its error would hide the failure.
func runsInFailedDump(statement *syntax.Statement) bool {
	switch node := statement.Node.(type) {
	case *syntax.Set:
		return strings.HasPrefix(statement.Text, resultCharacterSetPrefix)
	case *syntax.Show: // mydumper crashes if these two fail.
		return node.Kind == "index"
	case *syntax.Explain:
		return true
	}
	return false
}

// getFailingResult serves the statements whose error mysqldump ignores, and after which it may send no other.
// It returns rows that make that program fail.
func getFailingResult(statement *syntax.Statement) (rows [][]any, isIgnored bool) {
	show, isShow := statement.Node.(*syntax.Show)
	if !isShow {
		return nil, strings.HasPrefix(statement.Text, viewOptionsPrefix)
	}
	pattern, isLiteral := show.Like.(*ast.Literal)
	isUnfiltered := show.Where == nil && (show.Like == nil || isLiteral && pattern.Value.String() == "%")
	return [][]any{{failedDumpName}}, isUnfiltered && (show.Kind == "databases" || show.Kind == "tables" && !show.IsFull)
}
