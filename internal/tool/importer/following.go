package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

// FollowOptions select what Follow does besides Config.Follows.
type FollowOptions struct {
	// Verifies compares the sources with the cluster once. A difference is an error.
	Verifies bool
	// The others are those of follow.Config.
	CutsOver                               bool
	SkippedTransactions, SplitTransactions []string
}

// Follow continues an import whose tables are published. See package follow.
func Follow(ctx context.Context, config Config, options FollowOptions) error {
	j, err := openJob(ctx, config)
	if err != nil {
		return err
	}
	defer j.close()
	_, copiedTables, err := j.findPublishedTables(ctx)
	if err != nil {
		return err
	} else if copiedTables == nil {
		return fmt.Errorf("the database %s has no complete copy of these sources; run the import first, with the same --from and --into", j.Database)
	}
	following := follow.Config{
		Target: *j.newFollowedTarget(), CheckSettings: j.findBinlogProblem, SplitTransactions: options.SplitTransactions,
		OnMessage: j.OnMessage, CutsOver: options.CutsOver, Follows: config.Follows, SkippedTransactions: options.SkippedTransactions,
	}
	for _, opened := range j.inputs {
		source, isServer := opened.input.(*server)
		if !isServer {
			return errors.New("--follow, --cutover and --verify need running servers, not the dump " + opened.getName())
		}
		followed, err := j.newFollowedSource(ctx, source, copiedTables)
		if err != nil {
			return err
		}
		following.Sources = append(following.Sources, followed)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	if config.Follows {
		tasks.Go(func() error { return follow.Run(ctx, following) })
	}
	if options.Verifies {
		tasks.Go(func() error { return follow.Verify(ctx, following) })
	}
	return tasks.Wait()
}

func (j *job) newFollowedSource(ctx context.Context, source *server, copiedTables follow.OwnedTables) (*follow.Source, error) {
	state, followed := j.newCopyState(source.Name), *source.Source
	err := state.loadRecord(ctx)
	followed.Start, followed.Tables = state.Position, copiedTables
	return &followed, err
}

func (j *job) newFollowedTarget() *follow.Target {
	defineTable := func(ctx context.Context, statement string) (table *protocol.Table, err error) {
		err = j.target.runSession(ctx, func(session targetSession) error {
			request, err := defineTable(session, statement, nil, cmp.Or(j.target.watcher.Get().GetDatabase(j.Database), &protocol.Database{Name: j.Database}))
			table = request.GetTable()
			return err
		})
		return table, err
	}
	return &follow.Target{Database: j.Database, KV: j.target.kv, Watcher: j.target.watcher, Engine: j.target.engine, Execute: j.target.execute, DefineTable: defineTable}
}

// findBinlogProblem checks the present settings of the servers. It returns "" if their binary logs have all changes.
func (j *job) findBinlogProblem(ctx context.Context) (string, error) {
	var plan Plan
	for _, opened := range j.inputs {
		if err := opened.checkSettings(ctx, &plan, true); err != nil {
			return "", wrapError(opened.getName(), err)
		} else if len(plan.Problems) > 0 {
			return plan.Problems[0].String(), nil
		}
	}
	return "", nil
}
