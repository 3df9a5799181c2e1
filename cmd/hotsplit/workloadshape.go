package main

import (
	"fmt"
	"math/rand/v2"

	"github.com/spf13/cobra"
)

// addShapeFlags adds the flags that move a sale away from its default rows, keys and lists.
func (f *workloadFlags) addShapeFlags(command *cobra.Command) {
	w, flags := &f.workload, command.Flags()
	flags.IntVar(&w.MaxNoteBytes, "max-note-bytes", 0, "vary the text column from --note-bytes to this length")
	flags.IntVar(&w.MaxListLimit, "max-list-limit", 0, "vary the lists from --list-limit to this length")
	flags.Float64Var(&f.listRatio, "list-ratio", 0, "rescale --mix so that lists are this fraction")
	flags.Float64Var(&w.ListFilterShare, "list-filter-share", 0, "fraction of the lists that filter on the total")
	flags.Float64Var(&w.MinSelectivity, "min-selectivity", w.MinSelectivity,
		"a filter matches from this fraction to half of the orders")
	flags.Float64Var(&w.ListIndexShare, "list-index-share", 0, "fraction of the lists that use a secondary index")
	flags.Float64Var(&w.ListPageShare, "list-page-share", 0, "fraction of the lists that read page 2 to 5")
	flags.Float64Var(&w.NewestShare, "newest-share", 0,
		"fraction of the updates, amends and deletes that hit the first page of the list")
	flags.Float64Var(&w.Surge, "surge", w.Surge, "the total rate climbs by this factor with the sale, up to --rate")
	flags.BoolVar(&w.UniformKeys, "uniform-keys", false, "spread reads and updates evenly over the orders, old and new")
	flags.BoolVar(&w.RandomIDs, "random-ids", false, "use random order ids; all lists then use the secondary index")
}

// setVariedDefaults draws the flags of the varied workload that were not given, and prints them.
func setVariedDefaults(command *cobra.Command, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, seed))
	drawInteger := func(low, high int) int { return low + random.IntN(high-low+1) }
	drawPercent := func(low, high int) float64 { return float64(drawInteger(low, high)) / 100 }
	mix := fmt.Sprintf("place=%d,update=%d,read=%d,items=%d,list=%d,amend=%d,delete=%d",
		drawInteger(25, 35), drawInteger(8, 16), drawInteger(33, 43), drawInteger(1, 3),
		drawInteger(8, 12), drawInteger(3, 7), drawInteger(1, 4))
	line := "varied workload:"
	for _, flag := range []struct {
		name  string
		value any
	}{
		{"mix", mix},
		{"note-bytes", drawInteger(0, 128)},
		{"max-note-bytes", drawInteger(512, 1024)},
		{"list-limit", drawInteger(20, 50)},
		{"max-list-limit", drawInteger(100, 200)},
		{"list-filter-share", drawPercent(15, 40)},
		{"list-index-share", drawPercent(15, 40)},
		{"list-page-share", drawPercent(10, 30)},
		{"newest-share", drawPercent(10, 40)},
		{"surge", drawPercent(150, 500)},
	} {
		if !command.Flags().Changed(flag.name) {
			if err := command.Flags().Set(flag.name, fmt.Sprint(flag.value)); err != nil {
				return err
			}
			line += fmt.Sprintf(" --%s %v", flag.name, flag.value)
		}
	}
	command.PrintErrln(line)
	return nil
}
