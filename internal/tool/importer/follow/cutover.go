package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

const (
	// cutoverPollInterval exceeds the 100 ms for which information_schema.innodb_trx must be unread to be refreshed.
	cutoverPollInterval = 150 * time.Millisecond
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
				err := j.retryTransientErrors(ctx, "cutover", func() (err error) {
					obstacle, err = j.confirmFinalPositions(ctx, ends)
					return err
				})
				if err != nil || obstacle == "" {
					return cmp.Or(err, errAllApplied)
				}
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

// confirmFinalPositions returns an error unless the cluster has the sources' definitions, and an obstacle unless ends are still final.
func (j *job) confirmFinalPositions(ctx context.Context, ends []Position) (obstacle string, err error) {
	var differences []string
	for index, follower := range j.followers {
		source := follower.source
		// Unlike XA RECOVER, this needs no further privilege. The binlog since the copy lacks a transaction that was prepared earlier.
		rows, err := queryStrings(ctx, source.DB, "SELECT trx_started FROM information_schema.innodb_trx WHERE trx_rows_modified > 0 LIMIT 1")
		if err != nil {
			return "", err
		} else if len(rows) > 0 {
			return fmt.Sprintf("%s has uncommitted changes since %s; end that transaction, which XA RECOVER lists if it is prepared", source.Name, rows[0][0]), nil
		}
		found, err := j.listDefinitionDifferences(ctx, source, follower.getStatus().checkpoint.Tables)
		if err != nil {
			return "", err
		}
		differences = append(differences, found...)
		if end, obstacle, err := source.readFinalPosition(ctx); err != nil || end != ends[index] {
			return cmp.Or(obstacle, source.Name+" is still written"), err
		}
	}
	if err := cmp.Or(j.requireSettings(ctx), j.checkOwnedTables(ctx)); err != nil || len(differences) == 0 {
		return "", err
	}
	return "", newPermanentError("cannot cut over: %s. Make the definitions equal, compare the rows with --verify, and run the command again", strings.Join(differences, "; "))
}

// readFinalPosition returns the end of the binlog, or else the reason why that can still grow.
func (s *Source) readFinalPosition(ctx context.Context) (end Position, obstacle string, err error) {
	variable := "super_read_only"
	if s.IsMariaDB {
		variable = "read_only"
	}
	rows, err := queryStrings(ctx, s.DB, "SELECT @@global."+variable)
	if err != nil || rows[0][0] == "0" || rows[0][0] == "OFF" {
		return end, fmt.Sprintf("%s accepts writes; when its lag is low, pause the applications and run SET GLOBAL %s = ON there", s.Name, variable), err
	}
	if obstacle, err = s.findReplicaObstacle(ctx); err != nil || obstacle != "" {
		return end, obstacle, err
	}
	end, err = readBinlogEnd(ctx, s, s.DB)
	end.FileTime = 0
	return end, "", err
}

// completeCutover raises the AUTO_INCREMENT counters to those of the sources, which have also used values for
// deleted and rolled back rows. It then ends the import for good, since the way back writes the sources' binlogs.
func (j *job) completeCutover(ctx context.Context) error {
	catalog, err := j.Target.Watcher.Refresh(ctx)
	if err == nil {
		err = j.alignGeneratedIndexes(ctx, catalog)
	}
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
