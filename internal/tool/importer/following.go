package importer

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

// FollowOptions select what Follow does besides Config.Follows.
type FollowOptions struct {
	// Verifies compares the sources with the cluster once. A difference is an error.
	Verifies bool
	// CutsOver and SkippedTransactions are those of follow.Config.
	CutsOver            bool
	SkippedTransactions []string
}

// Follow continues an import whose tables are published. See package follow.
func Follow(ctx context.Context, config Config, options FollowOptions) error {
	j, err := openJob(ctx, config)
	if err != nil {
		return err
	}
	defer j.close()
	if isPublished, err := j.isPublished(ctx); err != nil {
		return err
	} else if !isPublished {
		return fmt.Errorf("the database %s has no complete copy of these sources; run the import first, with the same --from and --into", j.Database)
	}
	following := follow.Config{
		Target:    follow.Target{Database: j.Database, KV: j.target.kv, Watcher: j.target.watcher, Engine: j.target.engine, Execute: j.target.execute},
		OnMessage: j.OnMessage, CutsOver: options.CutsOver, Follows: config.Follows, SkippedTransactions: options.SkippedTransactions,
	}
	for _, opened := range j.inputs {
		source, isServer := opened.input.(*server)
		if !isServer {
			return errors.New("--follow, --cutover and --verify need running servers, not the dump " + opened.getName())
		}
		state := j.newCopyState(source.Name)
		if err := state.loadRecord(ctx); err != nil {
			return err
		}
		source.Start = state.Position
		following.Sources = append(following.Sources, source.Source)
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
