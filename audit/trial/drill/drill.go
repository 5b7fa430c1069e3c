// Package drill makes up the faults that engineers expect a collector to hear,
// and marks a test's p-values against them. It imports nothing of the product
// and was written without sight of the test, so that it owes the test nothing.
//
// A Drill is one Kind of fault at one rate of polling, in one Setting. One line
// in twelve is marked: it has the fault, and the same samples in every setting,
// so that its delays can be compared. Lengths are given in steps. A step is a
// window, or a poll if that is longer.
package drill

import (
	"bufio"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"strconv"

	"github.com/quorvet/quorvet/audit/trial/story"
)

const (
	// Window is in seconds.
	Window = 10
	// Start is the Unix time of every drill's second 0, a midnight.
	Start = 1798761600
	// Config is all that the test may be told. It must know the other metrics by their names.
	Config = `version: 1
metrics:
  rx_power_dbm: {kind: gauge, bad: low, tolerance: 2}
  snr_margin_db: {kind: gauge, bad: low, tolerance: 3}
  rtt_ms: {kind: gauge, bad: high, tolerance: 30}
`
	day = 24 * 3600
	// The marked faults begin within onsetSteps of the end of the history, and are followed by calmSteps.
	historySteps, onsetSteps, calmSteps = 120, 30, 120
)

// Polls are the seconds between samples: 10 and 5 a window, and one a minute.
var Polls = []int{1, 2, 60}

// A Setting says what befalls the lines that are not marked.
type Setting string

const (
	// Quiet leaves them healthy.
	Quiet Setting = "quiet"
	// Crowded has a third of all lines faulty from before the marked faults to the end.
	Crowded Setting = "crowded"
	// Worn begins a day earlier. In that day a third of all lines have a fault about every hour.
	Worn Setting = "worn"
)

// Settings lists them all.
var Settings = []Setting{Quiet, Crowded, Worn}

// A Drill is a fleet of lines, named l0, l1 and so on, that report one metric.
type Drill struct {
	Kind    Kind
	Poll    int
	Setting Setting
	Lines   int
	Seed    uint64
}

// All returns every kind at every rate of polling in every setting.
func All(lines int, seed uint64) (drills []Drill) {
	for _, kind := range Kinds() {
		for _, poll := range Polls {
			for _, setting := range Settings {
				drills = append(drills, Drill{kind, poll, setting, lines, seed})
			}
		}
	}
	return drills
}

func (d Drill) String() string { return fmt.Sprintf("%s/%ds/%s", d.Kind.Name, d.Poll, d.Setting) }

func (d Drill) step() int { return max(Window, d.Poll) }

// first is the second at which polling begins. Window 0 begins at second 0 in every setting.
func (d Drill) first() int {
	if d.Setting == Worn {
		return 0
	}
	return day
}

func (d Drill) end() int {
	return day + (historySteps+onsetSteps+d.Kind.steps(d.step())+calmSteps)*d.step()
}

// Windows counts the windows from Start to the end. A drill that is not Worn has no samples in its first day.
func (d Drill) Windows() int { return d.end() / Window }

// A Sample is one poll of a line.
type Sample struct {
	Second int // from Start
	reading
}

// A Line is a line's samples, and the truth about them.
type Line struct {
	Marked  bool
	Samples []Sample
	Faults  []Fault // in order, and apart
}

// Line makes up one line. It is the same whenever it is asked for.
func (d Drill) Line(index int) Line {
	line := Line{Marked: index%12 == 0}
	plan := story.Dice{Rand: rand.New(d.source("plan", index))}
	switch {
	case line.Marked:
		line.Faults = d.markedFaults(plan)
	case index%3 == 1 && d.Setting != Quiet:
		line.Faults = d.otherFaults(plan)
	}
	source := d.source("line", index)
	dice := story.Line{Dice: story.Dice{Rand: rand.New(source)}, Index: index, Poll: float64(d.Poll)}
	first, ahead := d.first()+dice.IntN(d.Poll), line.Faults
	// A line that is born with its fault joins after the day of other faults.
	if line.Marked && d.Kind.fromStart {
		first = day + first%d.Poll
	}
	sense := d.Kind.metric.model(dice)
	for second := first; second < d.end(); second += d.Poll {
		if second/d.Poll == day/d.Poll {
			*source = *d.source("noise", index)
		}
		for len(ahead) > 0 && float64(second) >= ahead[0].To {
			ahead = ahead[1:]
		}
		harm := 0.0
		if len(ahead) > 0 && float64(second) >= ahead[0].From {
			harm = ahead[0].harm(float64(second) - ahead[0].From)
		}
		line.Samples = append(line.Samples, Sample{second, sense(float64(second), harm)})
	}
	return line
}

func (d Drill) markedFaults(dice story.Dice) []Fault {
	step := float64(d.step())
	from := day + (historySteps+dice.Uniform(0, onsetSteps))*step
	if d.Kind.fromStart {
		from = day
	}
	return d.Kind.lay(stage{story.Line{Dice: dice, Poll: float64(d.Poll)}, from, step, float64(d.end())})
}

// otherFaults are of every shape that the metric has, from faint to gross.
func (d Drill) otherFaults(dice story.Dice) (faults []Fault) {
	step, poll := float64(d.step()), story.Line{Dice: dice, Poll: float64(d.Poll)}
	draw := func(from, to float64) Fault {
		size := d.Kind.metric.worst * dice.Uniform(.1, 1)
		shapes := []shape{steady(d.Kind.metric.worst), steady(size), flapping(size, step*dice.Uniform(1, 12)), bursts(poll, size, 8*step, step)}
		return Fault{From: from, To: to, harm: shapes[dice.IntN(len(shapes))]}
	}
	if d.Setting == Crowded {
		return []Fault{draw(day+dice.Uniform(historySteps/2, historySteps)*step, float64(d.end()))}
	}
	for from := dice.Uniform(1800, 5400); from < day; from = faults[len(faults)-1].To + dice.Uniform(1800, 5400) {
		lengths := []float64{1, 2, 5, 30}
		faults = append(faults, draw(from, from+step*lengths[dice.IntN(len(lengths))]))
	}
	return faults
}

func (d Drill) source(purpose string, line int) *rand.PCG {
	stream := fnv.New64a()
	fmt.Fprintln(stream, d.Kind.Name, d.Poll, purpose, line)
	return rand.NewPCG(d.Seed, stream.Sum64())
}

// WriteCSV writes every sample, as quorvet detect reads them.
func (d Drill) WriteCSV(to io.Writer) error {
	out := bufio.NewWriterSize(to, 1<<16)
	row := []byte("time,line,metric,value\n")
	for index := range d.Lines {
		name := fmt.Sprintf(",l%d,%s,", index, d.Kind.Metric())
		for _, sample := range d.Line(index).Samples {
			row = append(strconv.AppendInt(row, int64(Start+sample.Second), 10), name...)
			row = append(strconv.AppendFloat(row, sample.Value, 'f', -1, 64), '\n')
			if _, err := out.Write(row); err != nil {
				return err
			}
			row = row[:0]
		}
	}
	return out.Flush()
}
