// Package importer copies MySQL and MariaDB databases, or their dumps, into a cluster.
//
// The tables are hidden until all rows of all inputs are saved and counted. Then they hold each server's rows at
// one position of its binary log, from which package follow continues. The progress is saved in the cluster, so the
// same call resumes after any failure. See journal/import-copy.md.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// defaultCheckpointBytes is the default of Config.CheckpointBytes for each worker.
	defaultCheckpointBytes = 256 << 20
	maxParallelChecks      = 16
	// maxDefaultParallelism leaves most of MySQL's default of 151 connections to the source's application.
	maxDefaultParallelism = 32
)

// Config configures an import. Pool, Controller, Locations and OnMessage are required.
type Config struct {
	Pool       *transport.Pool
	Controller *controlclient.Client
	// Locations has the URLs of servers and the directories of dumps. All must have the same tables.
	Locations []string
	// DumpDatabase selects one of several databases in a dump.
	DumpDatabase string
	// Database is the name in the cluster. It defaults to that in the inputs.
	Database string
	// PartitionKeys and TableGroups are keyed by table name.
	PartitionKeys map[string][]string
	TableGroups   map[string]string
	// ExcludedNames has the tables and other objects to leave out.
	ExcludedNames []string
	// Follows says that the servers' binary logs will be applied after the copy.
	Follows bool
	// ShareIndex, from 0, selects this process's part of the servers, and of the files of each dump.
	ShareIndex, ShareCount int
	// Parallelism is the number of connections to a server, and of chunks that are encoded at once.
	Parallelism int
	// CheckpointBytes of input are sorted together. A resumed copy repeats up to twice that.
	CheckpointBytes uint64
	SpillDirectory  string
	// OnMessage gets the progress and the notes, one line at a time, from any goroutine.
	OnMessage func(message string)
}

// input is a server or a dump.
type input interface {
	// getName returns what identifies the input in messages and in the saved state.
	getName() string
	open(ctx context.Context) error
	close()
	readDefinitions(ctx context.Context) (*definitions, error)
	checkSettings(ctx context.Context, plan *Plan, follows bool) error
	// listChunks returns the chunks of a table with their saved progress, or nil if they are not planned yet.
	listChunks(state *copyState, schema *rowcodec.Schema) []*chunk
	// readChunk calls visit for each current row of part, with the converted values of the visible columns.
	readChunk(ctx context.Context, schema *rowcodec.Schema, part *chunk, visit rowVisitor) error
}

type openInput struct {
	input
	definitions *definitions
}

// job is one process's part of an import.
type job struct {
	Config
	target *target
	inputs []*openInput // Sorted by name.
	// importID is the same in each process and each attempt. A restored cluster has other table ids, and so another importID.
	importID uint64
	plan     *Plan
	progress *progress
}

// Summary describes the outcome of Run.
type Summary struct {
	Database string `json:"database"`
	// IsPublished is false while other shares are incomplete.
	IsPublished bool `json:"is_published"`
	// WasPublished says that an earlier run had finished the copy. The counts are then zero.
	WasPublished bool   `json:"was_published"`
	TableCount   int    `json:"table_count"`
	RowCount     uint64 `json:"row_count"`
}

// ProblemError refuses an import before it has changed anything.
type ProblemError struct{ Plan *Plan }

func (e *ProblemError) Error() string {
	var text strings.Builder
	text.WriteString("nothing was changed, because of these problems:")
	for _, problem := range e.Plan.Problems {
		fmt.Fprintf(&text, "\n  %s", problem)
	}
	return text.String()
}

func (p Problem) String() string { return fmt.Sprintf("%s: %s; %s", p.Object, p.Reason, p.Remedy) }

// Check returns what Run would do, and what prevents that. It changes nothing.
func Check(ctx context.Context, config Config) (*Plan, error) {
	j, err := openJob(ctx, config)
	if err != nil {
		return nil, err
	}
	defer j.close()
	return j.plan, j.buildPlan(ctx)
}

// Run copies this process's share. The process that ends last verifies and publishes the tables.
func Run(ctx context.Context, config Config) (Summary, error) {
	j, err := openJob(ctx, config)
	if err != nil {
		return Summary{}, err
	}
	defer j.close()
	return j.runCopy(ctx)
}

func openJob(ctx context.Context, config Config) (_ *job, err error) {
	config.Parallelism, config.ShareCount = cmp.Or(config.Parallelism, min(runtime.GOMAXPROCS(0), maxDefaultParallelism)), max(1, config.ShareCount)
	config.CheckpointBytes = cmp.Or(config.CheckpointBytes, uint64(config.Parallelism)*defaultCheckpointBytes)
	j := &job{Config: config, plan: &Plan{}}
	defer func() {
		if err != nil {
			j.close()
		}
	}()
	for index, location := range config.Locations {
		opened, err := parseInput(location, config.DumpDatabase)
		if err != nil {
			return nil, fmt.Errorf("invalid --from number %d: %w", index+1, err)
		} else if slices.ContainsFunc(j.inputs, func(other *openInput) bool { return other.getName() == opened.getName() }) {
			return nil, fmt.Errorf("--from names %s twice", opened.getName())
		}
		j.inputs = append(j.inputs, &openInput{input: opened})
	}
	slices.SortFunc(j.inputs, func(left, right *openInput) int { return strings.Compare(left.getName(), right.getName()) })
	err = parallel.ForEach(ctx, j.inputs, maxParallelChecks, func(ctx context.Context, opened *openInput) (err error) {
		if err = opened.open(ctx); err == nil {
			opened.definitions, err = opened.readDefinitions(ctx)
		}
		return wrapError(opened.getName(), err)
	})
	if err != nil {
		return nil, err
	}
	j.Database = cmp.Or(j.Database, j.inputs[0].definitions.databaseName)
	var status *protocol.ClusterStatus
	err = retryWhileUnavailable(ctx, func() (err error) {
		status, err = j.Controller.GetStatus(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	identity := []string{fmt.Sprint(status.ClusterId), strings.ToLower(j.Database)}
	for _, opened := range j.inputs {
		if identity = append(identity, opened.getName()); config.Database == "" && opened.definitions.databaseName != j.Database {
			return nil, errors.New("the sources' databases have different names; name the one in the cluster with --into")
		}
	}
	j.importID, j.plan.Database = xxh3.HashString(strings.Join(identity, "\x00")), j.Database
	j.target, err = openTarget(ctx, config.Pool, config.Controller)
	for _, opened := range j.inputs {
		switch source := opened.input.(type) {
		case *server:
			source.ExcludedTables = j.ExcludedNames
		case *dump:
			source.target = j.target
		}
	}
	return j, err
}

func parseInput(location, dumpDatabase string) (input, error) {
	if strings.Contains(location, "://") || strings.Contains(location, "@") && !isDirectory(location) {
		return parseServer(location)
	}
	directory, err := filepath.Abs(location)
	return &dump{directory: directory, database: dumpDatabase}, err
}

func isDirectory(path string) bool {
	information, err := os.Stat(path)
	return err == nil && information.IsDir()
}

func (j *job) close() {
	for _, opened := range j.inputs {
		opened.close()
	}
	if j.target != nil {
		j.target.close()
	}
}

func (j *job) buildPlan(ctx context.Context) error {
	for _, opened := range j.inputs {
		if err := opened.checkSettings(ctx, j.plan, j.Follows); err != nil {
			return wrapError(opened.getName(), err)
		}
		source, isServer := opened.input.(*server)
		for _, object := range opened.definitions.objects {
			if isServer && object.err == nil && !slices.Contains(j.ExcludedNames, object.name) {
				var err error
				if object.err, err = source.checkDefinitionText(ctx, object); err != nil {
					return wrapError(opened.getName(), err)
				}
			}
		}
	}
	return j.target.runSession(ctx, func(session targetSession) error {
		j.planTables(session)
		j.checkTarget()
		return ctx.Err()
	})
}

func (j *job) report(format string, arguments ...any) { j.OnMessage(fmt.Sprintf(format, arguments...)) }

// wrapError returns nil if err is nil.
func wrapError(subject string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", subject, err)
}
