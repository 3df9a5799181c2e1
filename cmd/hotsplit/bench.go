package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

func newBenchCommand() *cobra.Command {
	return newGroupCommand("bench", "Generate load, measure it and check every answer",
		newFlashSaleCommand(), newCheckoutCommand(), newBenchMergeCommand())
}

// resultFlags select how a benchmark result is reported.
type resultFlags struct {
	outputPath      string
	isJSON          bool
	areGatesChecked bool
}

func (f *resultFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.outputPath, "output", "", "also write the result as JSON to this `file`")
	flags.BoolVar(&f.isJSON, "json", false, "print the result as JSON, and the timeline on standard error")
	flags.BoolVar(&f.areGatesChecked, "require-gates", false, "exit with status 1 if a gate is missed, not only after a wrong answer")
}

// selectTextOutput returns the stream for everything but JSON.
func (f *resultFlags) selectTextOutput(command *cobra.Command) io.Writer {
	if f.isJSON {
		return command.ErrOrStderr()
	}
	return command.OutOrStdout()
}

// reportResult writes the JSON and returns an error if the result is a failure.
func (f *resultFlags) reportResult(command *cobra.Command, result *bench.Result) error {
	var err error
	if f.outputPath != "" {
		err = result.WriteFile(f.outputPath)
	}
	if f.isJSON {
		err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
	}
	if count := result.Violations.CountViolations(); count > 0 {
		return errors.Join(err, fmt.Errorf("the checker found %d wrong answers", count))
	}
	if f.areGatesChecked && !result.Summary.Held {
		return errors.Join(err, errors.New("a gate was missed"))
	}
	return err
}

func newBenchMergeCommand() *cobra.Command {
	var report resultFlags
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the result files of all shards of a run",
		Example: "  hotsplit bench merge shard-*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := bench.MergeResultFiles(paths)
			if err != nil {
				return err
			}
			result.PrintTimeline(report.selectTextOutput(command))
			result.PrintSummary(report.selectTextOutput(command))
			return report.reportResult(command, result)
		},
	}
	report.addFlags(command)
	return command
}
