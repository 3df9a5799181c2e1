// Package parallel runs a task for each element of a slice.
package parallel

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// ForEach calls task for each element, and cancels the others after an error.
func ForEach[T any](ctx context.Context, elements []T, parallelism int, task func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for _, element := range elements {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return task(ctx, element)
		})
	}
	return group.Wait()
}
