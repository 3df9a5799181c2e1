// Command hotsplit-plot draws the timelines in result files of "hotsplit bench
// flash-sale" as one SVG image on standard output.
package main

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"math"
	"os"
	"strings"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
)

// The layout, in pixels.
const (
	leftMargin  = 60
	plotWidth   = 700
	plotHeight  = 130
	panelHeight = plotHeight + 55
	legendSpace = 50
)

var colors = []string{"#0b63c5", "#d1440f", "#2a8a3c", "#7b3fb0"}

type run struct {
	label  string
	result *bench.Result
}

// panel plots one value for each second. Its axis runs from the first tick to the last.
type panel struct {
	title         string
	ticks         []float64
	isLogarithmic bool
	gate          float64 // Zero for none.
	measure       func(result *bench.Result, index int) float64
}

var latencyTicks = []float64{1, 10, 100, 1000, 10_000}

var panels = []panel{
	{title: "Hot seller's share of the writes, %", ticks: []float64{0, 20, 40}, measure: func(result *bench.Result, index int) float64 {
		second := result.Timeline[index]
		return 100 * float64(second.Hot.Writes.CountSamples()) / float64(max(second.SumTraffic().Writes.CountSamples(), 1))
	}},
	{title: "Point-read p99 in each second, ms", ticks: latencyTicks, isLogarithmic: true, gate: 10, measure: func(result *bench.Result, index int) float64 {
		return 1000 * result.Timeline[index].SumTraffic().PointReads.GetQuantile(0.99).Seconds()
	}},
	{title: "Write p99 in each second, ms", ticks: latencyTicks, isLogarithmic: true, gate: 50, measure: func(result *bench.Result, index int) float64 {
		return 1000 * result.Timeline[index].SumTraffic().Writes.GetQuantile(0.99).Seconds()
	}},
	{title: "Splits, moves and leader transfers so far", ticks: []float64{0, 50, 100}, measure: func(result *bench.Result, index int) (count float64) {
		for _, event := range result.Events {
			if event.Second <= index && event.Error == "" {
				count++
			}
		}
		return count
	}},
}

func main() {
	if err := plotFiles(os.Stdout, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "hotsplit-plot:", err)
		os.Exit(1)
	}
}

func plotFiles(output io.Writer, arguments []string) error {
	if len(arguments) == 0 || len(arguments) > len(colors) {
		return fmt.Errorf("got %d arguments, expected 1 to %d of the form LABEL=FILE", len(arguments), len(colors))
	}
	var runs []run
	secondCount := 1
	for _, argument := range arguments {
		separator := strings.LastIndex(argument, "=")
		if separator < 0 {
			return fmt.Errorf("invalid argument %q: expected LABEL=FILE", argument)
		}
		result, err := bench.MergeResultFiles([]string{argument[separator+1:]})
		if err != nil {
			return err
		}
		runs = append(runs, run{argument[:separator], result})
		secondCount = max(secondCount, len(result.Timeline))
	}
	svg := bufio.NewWriter(output)
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n", leftMargin+plotWidth+30, legendSpace+len(panels)*panelHeight)
	fmt.Fprintln(svg, `<rect width="100%" height="100%" fill="white"/>`)
	for index, r := range runs {
		fmt.Fprintf(svg, `<text x="%d" y="20" fill="%s" font-weight="bold">%s, %d requests/s</text>`+"\n", leftMargin+index*plotWidth/len(runs), colors[index], html.EscapeString(r.label), r.result.Workload.Rate)
	}
	for index, p := range panels {
		fmt.Fprintf(svg, `<g transform="translate(%d %d)">`+"\n", leftMargin, legendSpace+10+index*panelHeight)
		p.draw(svg, runs, secondCount)
		fmt.Fprintln(svg, "</g>")
	}
	fmt.Fprintln(svg, "</svg>")
	return svg.Flush()
}

// toY clamps value to the axis.
func (p panel) toY(value float64) float64 {
	low, high := p.ticks[0], p.ticks[len(p.ticks)-1]
	value = min(max(value, low), high)
	if p.isLogarithmic {
		value, low, high = math.Log(value), math.Log(low), math.Log(high)
	}
	return plotHeight * (high - value) / (high - low)
}

func (p panel) draw(svg io.Writer, runs []run, secondCount int) {
	fmt.Fprintf(svg, `<text y="-10" font-weight="bold">%s</text>`+"\n", p.title)
	for _, tick := range p.ticks {
		fmt.Fprintf(svg, `<path d="M0 %.0[1]fh%[2]d" stroke="#ddd"/><text x="-6" y="%.0[1]f" dy="4" text-anchor="end">%[3]g</text>`+"\n", p.toY(tick), plotWidth, tick)
	}
	if p.gate > 0 {
		fmt.Fprintf(svg, `<path d="M0 %.0[1]fh%[2]d" stroke="black" stroke-dasharray="4"/><text x="%[2]d" dx="3" y="%.0[1]f" dy="4">gate</text>`+"\n", p.toY(p.gate), plotWidth)
	}
	for second := 0; second <= secondCount; second += 5 * (secondCount/80 + 1) {
		fmt.Fprintf(svg, `<text x="%d" y="%d" text-anchor="middle">%d s</text>`+"\n", second*plotWidth/secondCount, plotHeight+16, second)
	}
	for runIndex, r := range runs {
		fmt.Fprintf(svg, `<polyline fill="none" stroke-width="2" stroke="%s" points="`, colors[runIndex])
		for index := range r.result.Timeline {
			fmt.Fprintf(svg, "%d,%.0f ", (2*index+1)*plotWidth/(2*secondCount), p.toY(p.measure(r.result, index)))
		}
		fmt.Fprintln(svg, `"/>`)
	}
}
