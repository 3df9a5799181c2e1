package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// workloadFlags describe the load of the bench, demo and chaos commands.
type workloadFlags struct {
	workload  bench.Workload
	name      string
	readRatio float64
	listRatio float64
	isStep    bool
	isReadHot bool
}

func (f *workloadFlags) addFlags(command *cobra.Command, defaults bench.Workload) {
	f.workload = defaults
	w, flags := &f.workload, command.Flags()
	flags.StringVar(&f.name, "workload", "sale",
		"sale, varied (a sale whose shape is drawn from --seed), insert (single rows), read (point reads) or hot-row")
	flags.IntVar(&w.Rate, "rate", w.Rate, "requests per second, reads included")
	flags.Var(&w.Mix, "mix", "relative weights of the requests")
	flags.Float64Var(&f.readRatio, "read-ratio", 0, "rescale --mix so that reads are this fraction")
	flags.Uint64Var(&w.Seed, "seed", w.Seed, "seed of the schedule, the keys and the rows")
	flags.DurationVar(&w.Warmup, "warmup", w.Warmup, "first phase: load to which the gates do not apply")
	flags.DurationVar(&w.Before, "before", w.Before, "second phase: load before the sale")
	flags.DurationVar(&w.Ramp, "ramp", w.Ramp, "third phase: the climb to --hot-share")
	flags.DurationVar(&w.Hold, "hold", w.Hold, "last phase: the time at --hot-share")
	flags.BoolVar(&f.isStep, "step", false, "same as --ramp 1s")
	flags.IntVar(&w.SellerCount, "sellers", w.SellerCount, "number of sellers")
	flags.Float64Var(&w.ZipfExponent, "zipf", w.ZipfExponent, "Zipf exponent of the sellers' popularity; 0 is uniform")
	flags.IntVar(&w.PreloadCount, "preload", w.PreloadCount, "orders to preload over all sellers")
	flags.IntVar(&w.HotPreloadCount, "hot-preload", w.HotPreloadCount, "further orders to preload for each hot seller")
	flags.IntVar(&w.HotSellerCount, "hot-sellers", w.HotSellerCount, fmt.Sprintf("number of sellers that share the sale, from id %d", bench.FirstHotSeller))
	flags.Uint16Var(&w.HotSellerOffset, "hot-seller-offset", 0, "add this to the hot sellers' ids, so that a later run with --state finds them unsplit")
	flags.Float64Var(&w.HotWriteShare, "hot-share", w.HotWriteShare, "the hot sellers' final share of the writes; 0 disables the sale")
	flags.Float64Var(&w.HotReadShare, "hot-read-share", 0, "the hot sellers' final share of the reads (default: --hot-share)")
	flags.BoolVar(&f.isReadHot, "read-hot", false, "apply --hot-share to reads only")
	flags.DurationVar(&w.ChangeEvery, "change-every", 0, "pass the sale to other sellers at this interval")
	flags.DurationVar(&w.ToggleEvery, "toggle-every", 0, "switch the sale off and on at this interval")
	flags.IntVar(&w.NoteBytes, "note-bytes", w.NoteBytes, "length of an order's text column; raise it for wide rows")
	flags.IntVar(&w.ListLimit, "list-limit", w.ListLimit, "length of a list of a seller's newest orders")
	f.addShapeFlags(command)
	command.MarkFlagsMutuallyExclusive("step", "ramp")
	command.MarkFlagsMutuallyExclusive("read-hot", "hot-read-share")
}

func (f *workloadFlags) resolveWorkload(command *cobra.Command) (bench.Workload, error) {
	if f.name == "varied" {
		if err := setVariedDefaults(command, f.workload.Seed); err != nil {
			return f.workload, err
		}
	}
	w, flags := f.workload, command.Flags()
	mix := w.Mix.String()
	switch f.name {
	case "sale", "varied":
	case "insert":
		mix, w.WithoutItems = "place=1", true
	case "read":
		mix = "read=1"
	case "hot-row":
		mix, w.SingleRow = "update=99,read=1", true
	default:
		return w, fmt.Errorf("invalid --workload %q: expected sale, varied, insert, read or hot-row", f.name)
	}
	if !flags.Changed("mix") {
		if err := w.Mix.Set(mix); err != nil {
			return w, err
		}
	}
	if flags.Changed("read-ratio") {
		if err := w.Mix.SetReadRatio(f.readRatio); err != nil {
			return w, err
		}
	}
	if flags.Changed("list-ratio") {
		if err := w.Mix.SetListRatio(f.listRatio); err != nil {
			return w, err
		}
	}
	if !flags.Changed("hot-read-share") {
		w.HotReadShare = w.HotWriteShare
	}
	if f.isReadHot {
		w.HotWriteShare = 0
	}
	if f.isStep {
		w.Ramp = time.Second
	}
	return w, w.Validate()
}
