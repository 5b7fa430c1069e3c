package main

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/quorvet/quorvet/audit/trial/drill"
	"github.com/quorvet/quorvet/internal/collector/detect"
)

type drillsCommand struct {
	Pattern *regexp.Regexp `arg:"" default:"." help:"Run only the drills whose names match, such as loss-30/2s/crowded."`
	Test    string         `default:"shipped" enum:"shipped,robust-z,plain-count,pooled-mean" help:"One of ${enum}."`
	Lines   int            `default:"240"`
	Seed    uint64         `default:"1"`
	All     bool           `help:"List the drills that pass too."`
}

// Run prints the drills that miss a target, and then how many meet each.
func (c *drillsCommand) Run() error {
	config, err := detect.ParseConfig([]byte(drill.Config))
	if err != nil {
		return err
	}
	drills := slices.DeleteFunc(drill.All(c.Lines, c.Seed), func(d drill.Drill) bool { return !c.Pattern.MatchString(d.String()) })
	marks := make([]drill.Marks, len(drills))
	inParallel(len(drills), func(i int) { marks[i] = drills[i].Mark(c.play(drills[i], config), statedNull) })

	targets := []string{"timely", "held", "ends", "unmoved", "valid"}
	header("drill", "timely", "median delay / ideal", "later windows held", "lingering / overdue", "slowed by others", "healthy at 1e-3, 1e-5, 1e-7, 1e-9", "misses")
	met, quiet := map[int][]int{}, drill.Marks{}
	var total drill.Marks
	for i, d := range drills {
		m := marks[i]
		if d.Setting == drill.Quiet {
			quiet = m
		}
		s := summarise(m, quiet, max(drill.Window, d.Poll))
		if met[d.Poll] == nil {
			met[d.Poll] = make([]int, len(targets)+2)
		}
		var misses []string
		for n, ok := range []bool{20*s.timely >= 19*s.findable, 10*m.Held >= 9*m.Later, m.Overdue+m.Verdicts == 0, 20*s.slowed <= s.findable, valid(m)} {
			if ok {
				met[d.Poll][n]++
			} else {
				misses = append(misses, targets[n])
			}
		}
		if met[d.Poll][len(targets)+1]++; len(misses) == 0 {
			met[d.Poll][len(targets)]++
		}
		if len(misses) > 0 || c.All {
			fmt.Printf("| %v | %d of %d | %.0f / %.0f s | %d of %d | %d / %d | %d | %v of %d | %v |\n", d, s.timely, s.findable, s.delay, s.ideal,
				m.Held, m.Later, m.Lingering, m.Overdue, s.slowed, m.Below, m.Healthy, misses)
		}
		total.Held, total.Lingering, total.Overdue = total.Held+m.Held, total.Lingering+m.Lingering, total.Overdue+m.Overdue
	}
	fmt.Println()
	header(slices.Concat([]string{"seconds between polls"}, targets, []string{"all five", "drills"})...)
	for _, poll := range drill.Polls {
		fmt.Printf("| %d |", poll)
		for _, count := range met[poll] {
			fmt.Printf(" %d |", count)
		}
		fmt.Println()
	}
	fmt.Printf("\n%d windows alarmed after a repair, %d of them overdue: %.1f%% of the marked lines' alarms.\n",
		total.Lingering, total.Overdue, 100*float64(total.Lingering)/float64(total.Lingering+total.Held))
	return nil
}

// statedNull is the default law for loss, as a chance of so many lost probes. Its bursts are left out, which favours the ideal test.
func statedNull(lost, tries, _ int) float64 {
	return distuv.Binomial{N: float64(tries), P: 0.01}.Survival(float64(lost) - 1)
}

// play runs a test on a drill, and returns its p-values.
func (c *drillsCommand) play(d drill.Drill, config detect.Config) func(line, window int) float64 {
	s := setting{lines: d.Lines, length: drill.Window * time.Second, metric: d.Kind.Metric(), named: config.Metrics, bad: detect.Low}
	if s.cumulative = s.metric == "crc_errors_total"; s.cumulative || slices.Contains([]string{"rtt_ms", "loss_percent", "ifOperStatus"}, s.metric) {
		s.bad = detect.High
	}
	t, due := candidates[c.Test](s), make([][]point, d.Lines)
	lines, first := make([][]point, d.Lines), d.Windows()
	for line := range lines {
		samples := d.Line(line).Samples
		first, lines[line] = min(first, samples[0].Second/drill.Window), make([]point, len(samples))
		for i, s := range samples {
			lines[line][i] = point{time.Unix(drill.Start+int64(s.Second), 0), s.Value}
		}
	}
	var verdicts [][]float64
	for window := first; window < d.Windows(); window++ {
		number := int64(drill.Start/drill.Window + window)
		for line, points := range lines {
			n := 0
			for n < len(points) && points[n].at.Unix()/drill.Window == number {
				n++
			}
			due[line], lines[line] = points[:n], points[n:]
		}
		verdicts = append(verdicts, slices.Clone(t.window(number, due)))
	}
	return func(line, window int) float64 {
		if window < first || window-first >= len(verdicts) {
			return math.NaN()
		}
		return verdicts[window-first][line]
	}
}

// A summary counts the faults that the ideal test finds.
type summary struct {
	findable, timely int
	slowed           int     // by more than a step, against the same fault on a quiet collector
	delay, ideal     float64 // medians
}

func summarise(m, quiet drill.Marks, step int) (s summary) {
	var delays, ideals []float64
	for i, f := range m.Findings {
		if !f.Findable() {
			continue
		}
		delays, ideals = append(delays, f.Delay), append(ideals, f.Ideal)
		if s.findable++; f.Timely() {
			s.timely++
		}
		if len(quiet.Findings) == len(m.Findings) && f.Delay > quiet.Findings[i].Delay+float64(step) {
			s.slowed++
		}
	}
	if s.findable > 0 {
		s.delay, s.ideal = median(delays), median(ideals)
	}
	return s
}

// valid allows each level four standard deviations, and one more unless even one is unlikely.
func valid(m drill.Marks) bool {
	for i, level := range drill.Levels {
		if allowed := level * float64(m.Healthy); float64(m.Below[i]) > allowed+4*math.Sqrt(allowed)+min(1, 100*allowed) {
			return false
		}
	}
	return true
}
