package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/metadata"
)

// maxArchiveLag is how long after its time a restore waits for a running collector to reach it.
const maxArchiveLag = 10 * time.Second

// ArchiveRequest selects what a restore reads from an archive.
type ArchiveRequest struct {
	Bucket archive.Bucket
	Target archive.Target
	// ClusterID is needed only if several clusters use the archive.
	ClusterID uint64
	// Table, as DATABASE.TABLE, restores only that table, into a cluster that may have others.
	Table string
	// Value restores only the rows of Table with that value in the first partition column.
	Value *string
	// Into is the new name of Table, as TABLE or DATABASE.TABLE.
	Into string
	// ShareCount processes, each with another ShareIndex from zero on, divide the rows. The first creates and publishes the tables.
	ShareIndex, ShareCount int
	// SortBytes limits the memory for sorting the changes.
	SortBytes int
}

// IsArchive reports whether location names an archive, and not the directory of one backup.
func IsArchive(location string) bool {
	_, manifestErr := os.Stat(filepath.Join(location, manifestName))
	_, archiveErr := os.Stat(filepath.Join(location, archive.RootDirectory))
	return strings.Contains(location, "://") || manifestErr != nil && archiveErr == nil
}

// VerifyArchive reads all that RestoreFromArchive would, and needs no cluster.
func VerifyArchive(ctx context.Context, config Config, request ArchiveRequest) (Summary, error) {
	s := &session{Config: config}
	s.Parallelism = cmp.Or(s.Parallelism, DefaultParallelism)
	rows, err := s.openRows(ctx, request, 0, func(*pointRows) error { return nil })
	if err != nil {
		return Summary{}, err
	}
	defer rows.changes.Close()
	units, summarize, err := rows.listCountedUnits()
	if err == nil {
		err = parallel.ForEach(ctx, units, s.Parallelism, func(ctx context.Context, unit rowUnit) error {
			return unit.read(ctx, func(uint32, []byte) error { return nil })
		})
	}
	return summarize(), err
}

// RestoreFromArchive restores a whole cluster like Restore, or one table. It changes nothing before it has verified every file that it needs.
func RestoreFromArchive(ctx context.Context, config Config, request ArchiveRequest) (Summary, error) {
	s := newSession(config)
	defer s.rows.Close()
	var job *restoreJob
	rows, err := s.openRows(ctx, request, s.Pool.GetClusterID(), func(rows *pointRows) (err error) {
		if job, err = s.newArchiveJob(ctx, rows, request); err == nil {
			_, err = s.checkTarget(ctx, job)
		}
		return err
	})
	if err != nil {
		return Summary{}, fmt.Errorf("%w; nothing was changed", err)
	}
	defer rows.changes.Close()
	units, summarize, err := rows.listCountedUnits()
	if err != nil {
		return Summary{}, fmt.Errorf("%w; nothing was changed", err)
	}
	job.units = units
	for groupID, sizeBytes := range rows.groupBytes {
		job.groupBytes[groupID] = sizeBytes * uint64(max(request.ShareCount, 1))
	}
	err = s.runRestore(ctx, job)
	return summarize(), err
}

func (s *session) newArchiveJob(ctx context.Context, rows *pointRows, request ArchiveRequest) (*restoreJob, error) {
	point := rows.point
	identity := fmt.Sprintf("%x %d %v %q %q", point.ClusterID, point.Epoch, point.Timestamp, strings.ToLower(request.Table), request.Into)
	if request.Value != nil {
		identity += *request.Value + " "
	}
	job := &restoreJob{
		catalog: point.Catalog, nextAutoIncrements: point.NextAutoIncrements, groupBytes: map[uint32]uint64{}, loadID: xxh3.HashString(identity) | 1,
		isPartial: request.Table != "", shareIndex: request.ShareIndex, shares: archive.SharedRestore{Feed: point.Feed, ShareCount: request.ShareCount},
	}
	if !job.isPartial {
		return job, nil
	}
	existing, err := s.loadSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	table := rows.selection.tables[rows.selection.filter.TableID].Table
	job.catalog = newPartialCatalog(rows.source, table, request.Into, existing, point.ClusterID == s.Pool.GetClusterID())
	if err := validateTableName(job.catalog.Tables[0]); err != nil {
		return nil, fmt.Errorf("invalid name %q: %w", request.Into, err)
	}
	return job, nil
}

func validateTableName(table *protocol.Table) error {
	if strings.EqualFold(table.Database, metadata.InformationSchemaName) || strings.EqualFold(table.Database, accounts.DatabaseName) {
		return fmt.Errorf("%s is a system database", table.Database)
	}
	return cmp.Or(catalog.ValidateName(table.Database, sqlerror.WrongDatabaseName), catalog.ValidateName(table.Name, sqlerror.WrongTableName))
}

// openRows verifies the backup's files and sorts the changes, unless check fails. The caller closes the changes.
// It replaces a damaged backup by the previous one, which needs more changes.
func (s *session) openRows(ctx context.Context, request ArchiveRequest, ownClusterID uint64, check func(*pointRows) error) (*pointRows, error) {
	feeds, err := chooseCluster(ctx, request, ownClusterID)
	if err != nil {
		return nil, err
	}
	var damage error
	for {
		rows, err := findRows(ctx, feeds, request)
		if err == nil {
			err = check(rows)
		}
		if err != nil {
			return nil, cmp.Or(damage, err)
		} else if damage != nil && s.OnWait != nil {
			s.OnWait(fmt.Sprintf("%v; trying the earlier backup %d", damage, rows.point.Number))
		}
		if err = rows.verifyFiles(ctx, s); errors.Is(err, archive.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
			damage, request.Target.ExcludedBackups = err, append(request.Target.ExcludedBackups, rows.point.Backup)
			if request.Target.Time.IsZero() { // An earlier epoch has another end.
				request.Target.Timestamp = rows.point.Timestamp
			}
			continue
		} else if err != nil {
			return nil, err
		}
		if err := rows.addMissingCounters(ctx); err != nil {
			return nil, describeMissingFile(err)
		}
		rows.changes = spill.NewSorter(spill.Options{}, cmp.Or(request.SortBytes, defaultSortBytes))
		if err := rows.sortChanges(ctx, s); err != nil {
			return nil, errors.Join(describeMissingFile(err), rows.changes.Close())
		}
		return rows, nil
	}
}

func findRows(ctx context.Context, feeds []archive.Feed, request ArchiveRequest) (*pointRows, error) {
	point, err := archive.FindRecoveryPoint(ctx, feeds, request.Target)
	for errors.Is(err, archive.ErrNotReached) && time.Since(request.Target.Time).Abs() < maxArchiveLag && wait.Sleep(ctx, 200*time.Millisecond) == nil {
		point, err = archive.FindRecoveryPoint(ctx, feeds, request.Target)
	}
	if err != nil {
		return nil, describeMissingFile(err)
	}
	omitTemporaryTables(point.Catalog)
	rows := &pointRows{point: point, groupBytes: map[uint32]uint64{}}
	if rows.source, err = catalog.NewSnapshot(point.Catalog, nil); err != nil {
		return nil, fmt.Errorf("compile the archive's catalog: %w", err)
	}
	rows.selection, err = selectRows(rows.source, request)
	return rows, err
}

// chooseCluster returns the epochs of the cluster to restore. A restored cluster often continues the archive of its
// predecessor, so the target's own epochs are the source of a table, and no source of a whole cluster while they are empty.
// A target with tables gets another cluster's table only by request.ClusterID, because that cluster may be unrelated.
func chooseCluster(ctx context.Context, request ArchiveRequest, ownClusterID uint64) ([]archive.Feed, error) {
	feeds, err := archive.ListFeeds(ctx, request.Bucket)
	if err != nil {
		return nil, err
	} else if len(feeds) == 0 {
		return nil, errors.New("the location has no archive")
	}
	clusters := map[uint64][]archive.Feed{}
	for _, feed := range feeds {
		clusters[feed.ClusterID] = append(clusters[feed.ClusterID], feed)
	}
	if own := clusters[ownClusterID]; own != nil && len(clusters) > 1 && request.ClusterID == 0 {
		switch isEmpty := isEmptyAt(ctx, own, request.Target); {
		case !isEmpty && request.Table != "":
			return own, nil
		case isEmpty && (request.Table == "" || isEmptyAt(ctx, own, archive.Target{})):
			delete(clusters, ownClusterID)
		}
	}
	var names []string
	for _, clusterID := range slices.Sorted(maps.Keys(clusters)) {
		if clusterID == request.ClusterID || request.ClusterID == 0 && len(clusters) == 1 {
			return clusters[clusterID], nil
		}
		description := "not restorable"
		if point, err := archive.FindRecoveryPoint(ctx, clusters[clusterID], archive.Target{}); err == nil {
			description = "until " + point.Timestamp.ToTime().UTC().Format(time.RFC3339)
		}
		names = append(names, fmt.Sprintf("%016x (%s)", clusterID, description))
	}
	return nil, fmt.Errorf("pass --cluster-id with one of the archive's clusters: %s", strings.Join(names, ", "))
}

// isEmptyAt reports whether target is before the retention of feeds, or has no usable table.
func isEmptyAt(ctx context.Context, feeds []archive.Feed, target archive.Target) bool {
	point, err := archive.FindRecoveryPoint(ctx, feeds, target)
	isPublished := func(table *protocol.Table) bool { return table.LoadId == 0 }
	return errors.Is(err, archive.ErrBeforeRetention) || err == nil && !slices.ContainsFunc(point.Catalog.Tables, isPublished)
}

// listCountedUnits is listUnits. summarize returns the totals of the units that were read to their end, each counted once.
func (r *pointRows) listCountedUnits() (_ []rowUnit, summarize func() Summary, _ error) {
	units, err := r.listUnits()
	totals := make([]struct{ rowCount, sizeBytes atomic.Uint64 }, len(units))
	for index, unit := range units {
		units[index].read = func(ctx context.Context, visit func(uint32, []byte) error) error {
			var rowCount, sizeBytes uint64
			err := unit.read(ctx, func(tableID uint32, row []byte) error {
				rowCount, sizeBytes = rowCount+1, sizeBytes+uint64(len(row))
				return visit(tableID, row)
			})
			if err == nil {
				totals[index].rowCount.Store(rowCount)
				totals[index].sizeBytes.Store(sizeBytes)
			}
			return err
		}
	}
	return units, func() Summary {
		summary := Summary{Time: r.point.Timestamp.ToTime().UTC(), TableCount: len(r.selection.tables), FileCount: int(r.fileCount), ReadBytes: r.readBytes}
		for index := range totals {
			summary.RowCount, summary.SizeBytes = summary.RowCount+totals[index].rowCount.Load(), summary.SizeBytes+totals[index].sizeBytes.Load()
		}
		return summary
	}, err
}
