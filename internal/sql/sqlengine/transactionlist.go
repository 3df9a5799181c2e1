package sqlengine

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/metadata"
)

// transactionSummary is what other sessions may see of a transaction. The zero value means that none is open.
type transactionSummary struct {
	characteristics
	// statementNumber and startSecond are those of the statement that started the transaction.
	statementNumber uint64
	startSecond     int64
}

// publishTransaction follows the start or the end of a transaction.
func (s *Session) publishTransaction() {
	var summary transactionSummary
	if s.transaction != nil {
		summary = transactionSummary{s.current, s.activity.statementCount, s.activity.startSecond.Load()}
	}
	s.activity.mu.Lock()
	defer s.activity.mu.Unlock()
	s.activity.transaction = summary
}

// listTransactions returns the rows of INNODB_TRX: the open transactions of this router. Autocommit statements have none.
func (e *Engine) listTransactions() (rows []metadata.Row) {
	for _, entry := range e.sessions.Range {
		if row := entry.(*Session).describeTransaction(); row != nil {
			rows = append(rows, row)
		}
	}
	slices.SortFunc(rows, func(left, right metadata.Row) int {
		return cmp.Compare(left["trx_id"].(uint64), right["trx_id"].(uint64))
	})
	return rows
}

func (s *Session) describeTransaction() metadata.Row {
	s.activity.mu.Lock()
	summary := s.activity.transaction
	s.activity.mu.Unlock()
	if summary == (transactionSummary{}) {
		return nil
	}
	return metadata.Row{
		"trx_id": uint64(s.options.ConnectionID)<<32 | uint64(uint32(summary.statementNumber)), "trx_state": "RUNNING",
		"trx_started":         time.Unix(summary.startSecond, 0).UTC(),
		"trx_mysql_thread_id": s.options.ConnectionID, "trx_query": newProcessRow(s.describeProcess())["INFO"],
		"trx_isolation_level": strings.ReplaceAll(summary.isolation, "-", " "), "trx_is_read_only": summary.isReadOnly,
		"trx_autocommit_non_locking": 0,
	}
}
