package main

import (
	"context"
	"fmt"
)

// suspendHotSplits switches the cluster's auto-split setting off. resume restores it.
func (f *connectionFlags) suspendHotSplits(ctx context.Context) (resume func() error, err error) {
	wasDisabled, err := f.swapAutoSplitDisabled(ctx, true)
	if err != nil {
		return nil, fmt.Errorf("switch auto-split off: %w", err)
	}
	return func() error {
		if _, err := f.swapAutoSplitDisabled(context.WithoutCancel(ctx), wasDisabled); err != nil {
			return fmt.Errorf("%w; run \"hotsplit settings --auto-split=%t\"", err, !wasDisabled)
		}
		return nil
	}, nil
}

func (f *connectionFlags) swapAutoSplitDisabled(ctx context.Context, isDisabled bool) (wasDisabled bool, err error) {
	pool, controller, err := f.connectController()
	if err != nil {
		return false, err
	}
	defer pool.Close()
	ctx, cancel := context.WithTimeout(ctx, defaultAdminTimeout)
	defer cancel()
	status, err := controller.GetStatus(ctx)
	if err != nil {
		return false, err
	}
	wasDisabled, status.Settings.AutoSplitDisabled = status.Settings.AutoSplitDisabled, isDisabled
	return wasDisabled, controller.SetSettings(ctx, status.Settings)
}
