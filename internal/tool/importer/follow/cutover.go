package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

const (
	cutoverPollInterval = 100 * time.Millisecond
	// quietPeriod is how long the binlogs of the read-only sources must not grow. It catches the accounts that read_only exempts.
	quietPeriod = time.Second
)

var errAllApplied = errors.New("the sources are read-only, and all their transactions are applied")

// waitForCutover returns errAllApplied, or the error that ends the import.
func (j *job) waitForCutover(ctx context.Context) error {
	var quietEnds []Position
	var quietStartTime, lastReportTime time.Time
	for {
		ends := make([]Position, len(j.followers))
		var obstacle string
		err := j.retryTransientErrors(ctx, "cutover", func() (err error) {
			obstacle = ""
			for index := 0; index < len(ends) && obstacle == "" && err == nil; index++ {
				ends[index], obstacle, err = j.Sources[index].readFinalPosition(ctx)
			}
			return err
		})
		if err != nil {
			return err
		}
		if obstacle != "" || !slices.Equal(ends, quietEnds) {
			if obstacle == "" && quietEnds != nil {
				obstacle = "a read-only source is still written; stop the accounts that read_only exempts"
			}
			quietEnds, quietStartTime = ends, time.Now()
			if slices.Contains(ends, Position{}) {
				quietEnds = nil
			}
		} else if time.Since(quietStartTime) >= quietPeriod {
			if obstacle = j.findUnappliedSource(ends); obstacle == "" {
				return errAllApplied
			}
		}
		if obstacle != "" && time.Since(lastReportTime) > reportInterval {
			j.OnMessage("cutover: waiting, because " + obstacle)
			lastReportTime = time.Now()
		}
		if err := wait.Sleep(ctx, cutoverPollInterval); err != nil {
			return err
		}
	}
}

func (j *job) findUnappliedSource(ends []Position) (obstacle string) {
	for index, follower := range j.followers {
		saved := follower.getStatus().checkpoint
		if !saved.Position.hasReached(follower.source, ends[index]) {
			return follower.source.Name + " has transactions that are not yet applied"
		}
		for xid := range saved.PreparedXA {
			return fmt.Sprintf("%s has the prepared XA transaction %s; commit it or roll it back", follower.source.Name, xid)
		}
	}
	return ""
}

// readFinalPosition returns the end of the binlog, or else the reason why that can still grow.
func (s *Source) readFinalPosition(ctx context.Context) (end Position, obstacle string, err error) {
	variable, replicationQuery := "super_read_only", "SHOW REPLICA STATUS"
	if s.IsMariaDB {
		variable, replicationQuery = "read_only", "SHOW GLOBAL STATUS WHERE Variable_name = 'Slaves_running' AND Value <> '0'"
	}
	rows, err := queryStrings(ctx, s.DB, "SELECT @@global."+variable)
	if err != nil || rows[0][0] == "0" || rows[0][0] == "OFF" {
		return end, fmt.Sprintf("%s accepts writes; when its lag is low, pause the applications and run SET GLOBAL %s = ON there", s.Name, variable), err
	}
	const sqlThreadRunningColumn = 11
	rows, err = queryStrings(ctx, s.DB, replicationQuery)
	if err != nil || slices.ContainsFunc(rows, func(row []string) bool { return s.IsMariaDB || row[sqlThreadRunningColumn] == "Yes" }) {
		return end, s.Name + " is a running replica; make its primary read-only, let it catch up, and run STOP REPLICA", err
	}
	end, err = readBinlogEnd(ctx, s, s.DB)
	end.FileTime = 0
	return end, "", err
}

// completeCutover raises the AUTO_INCREMENT counters to those of the sources, which have also used values for
// deleted and rolled back rows. It then ends the import for good, since the way back writes the sources' binlogs.
func (j *job) completeCutover(ctx context.Context) error {
	catalog, err := j.Target.Watcher.Refresh(ctx)
	if err != nil {
		return err
	}
	counters := map[string]uint64{}
	for _, source := range j.Sources {
		if err := source.readCounters(ctx, counters); err != nil {
			return err
		}
	}
	for name, counter := range counters {
		schema := catalog.GetTable(j.Target.Database, name)
		if schema == nil || findAutoIncrementColumn(schema) < 0 {
			continue
		}
		if err := j.Target.Execute(ctx, fmt.Sprintf("ALTER TABLE %s.%s AUTO_INCREMENT = %d", ast.QuoteName(j.Target.Database), ast.QuoteName(name), counter)); err != nil {
			return err
		}
	}
	return j.updateCheckpoints(ctx, func(_ int, saved *checkpoint) error {
		err := saved.checkOwner(j.owner)
		saved.IsCutOver = true
		return err
	})
}

// readCounters raises the entry of each table in counters to its next AUTO_INCREMENT value.
func (s *Source) readCounters(ctx context.Context, counters map[string]uint64) error {
	conn, err := s.DB.Conn(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if !s.IsMariaDB {
		if _, err := conn.ExecContext(ctx, "SET information_schema_stats_expiry = 0"); err != nil {
			return err
		}
	}
	rows, err := queryStrings(ctx, conn, "SELECT table_name, auto_increment FROM information_schema.tables WHERE table_schema = ? AND auto_increment > 1", s.Database)
	for _, row := range rows {
		counter, err := strconv.ParseUint(row[1], 10, 64)
		if err != nil {
			return permanentError{err}
		}
		if !slices.Contains(s.ExcludedTables, row[0]) {
			counters[row[0]] = max(counters[row[0]], counter)
		}
	}
	return err
}
