package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
)

// A dataset is real lines, as one collector would see them, with labelled events.
type dataset struct {
	name string
	setting
	windows map[int64][][]point
	events  []event
}

// An event is the windows in which an alarm on a line counts as finding it.
type event struct {
	line     int // anyLine if the label does not say
	from, to int64
}

const anyLine = -1

func (d *dataset) add(line int, at time.Time, value float64) {
	window := d.windowOf(at)
	for len(d.windows[window]) <= line {
		d.windows[window] = append(d.windows[window], nil)
	}
	d.windows[window][line] = append(d.windows[window][line], point{at, value})
	d.lines = max(d.lines, line+1)
}

func (d *dataset) windowOf(at time.Time) int64 { return at.UnixNano() / int64(d.length) }

type tracesCommand struct {
	Data string `arg:"" type:"existingdir" help:"A folder with ripe-rtt, nab and cisco-telemetry; see README.md."`
}

// Run counts alarms, where an alarm is a run of windows at or under a level.
func (c *tracesCommand) Run() error {
	header("traces", "test", "events", "at 1e-3: found / other alarms / time in alarm", "at 1e-6", "at 1e-9")
	for _, load := range []func(string) (*dataset, error){loadRIPE, loadNAB, loadCisco} {
		d, err := load(c.Data)
		if err != nil {
			return err
		}
		accepting := d.setting
		accepting.acceptAfter = 12 * d.length
		d.printRow("shipped", newShipped(d.setting))
		d.printRow("shipped, accepting after 12 windows", newShipped(accepting))
		for _, name := range []string{"robust-z", "plain-count", "pooled-mean"} {
			d.printRow(name, candidates[name](d.setting))
		}
	}
	return nil
}

func (d *dataset) printRow(name string, t test) {
	numbers := slices.Sorted(maps.Keys(d.windows))
	var p [][]float64
	for window := numbers[0]; window <= numbers[len(numbers)-1]; window++ {
		samples := make([][]point, d.lines)
		copy(samples, d.windows[window])
		p = append(p, slices.Clone(t.window(window, samples)))
	}
	fmt.Printf("| %s | %s | %d |", d.name, name, len(d.events))
	for _, level := range []float64{1e-3, 1e-6, 1e-9} {
		fmt.Printf(" %s |", d.score(p, numbers[0], level))
	}
	fmt.Println()
}

// score credits an event only if an alarm starts in it, so that an alarm that never ends finds one event.
func (d *dataset) score(p [][]float64, first int64, level float64) string {
	found, alarmed := map[int]bool{}, make([]bool, d.lines)
	var others, verdicts, inAlarm int
	for i, window := range p {
		for line, one := range window {
			if !(one >= 0) {
				continue
			}
			was := alarmed[line]
			if verdicts++; one > level {
				alarmed[line] = false
				continue
			}
			alarmed[line], inAlarm = true, inAlarm+1
			if !was && !d.credit(found, line, first+int64(i)) {
				others++
			}
		}
	}
	return fmt.Sprintf("%d / %d / %.1f%%", len(found), others, 100*float64(inAlarm)/float64(verdicts))
}

func (d *dataset) credit(found map[int]bool, line int, window int64) (any bool) {
	for i, e := range d.events {
		if (e.line == line || e.line == anyLine) && e.from <= window && window <= e.to {
			found[i], any = true, true
		}
	}
	return any
}

func newDataset(name string, length time.Duration) *dataset {
	return &dataset{name: name, setting: setting{length: length, bad: detect.Both}, windows: map[int64][][]point{}}
}
