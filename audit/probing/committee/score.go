package committee

import (
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
)

// A Kind of fault.
type Kind string

// The kinds. Lossy is 30%, Slow is a lasting rise of delay by 40 to 120 ms, and Flapping is dead for 15 s in every 30.
const (
	Dead     Kind = "dead"
	Lossy    Kind = "loss"
	Slow     Kind = "delay"
	Flapping Kind = "flapping"
)

// KindOf undoes what Plant does.
func KindOf(f access.Fault) Kind {
	switch {
	case f.Flap > 0:
		return Flapping
	case f.Delay > 0:
		return Slow
	case f.Loss < 1:
		return Lossy
	}
	return Dead
}

// Plant gives a share of the lines that answer a fault of each kind. They begin at random within a stretch of time, and last so long.
func Plant(lines []access.Line, seed uint64, share float64, from, within, lasts time.Duration, kinds ...Kind) {
	random := rand.New(rand.NewPCG(seed, math.MaxUint64-1))
	for i := range lines {
		kind, onset := int(random.Float64()/share), from+time.Duration(random.Float64()*float64(within))
		if kind >= len(kinds) || lines[i].Mute {
			continue
		}
		fault := map[Kind]access.Fault{
			Dead: {Loss: 1}, Lossy: {Loss: 0.3}, Flapping: {Loss: 1, Flap: 15 * time.Second},
			Slow: {Delay: 40*time.Millisecond + time.Duration(random.Float64()*float64(80*time.Millisecond))},
		}[kinds[kind]]
		fault.From, fault.Until = onset, onset+lasts
		lines[i].Fault = fault
	}
}

// settling is how long a committee takes to find a dead line, and slow down on it.
const settling = 2 * time.Minute

// A Score judges the windows of a run, simulated or real, against what its lines did.
// An alert is false unless its window overlaps the line's fault.
type Score struct {
	Lines []access.Line
	// From is when counting begins.
	From time.Duration

	Windows int
	// Alerts and False count lines in windows. FalseLines has the lines with any false one.
	Alerts, False int
	FalseLines    map[int]bool
	// Healthy counts the healthy lines that answer, in windows, and Blind those of them that were blind.
	Healthy, Blind int
	// AllClear counts the windows that called a line healthy, and closed 30 s or more after it died.
	AllClear int
	// Since counts the verdicts on faults that have been found, and still last.
	Since [Alert + 1]int

	fdp            float64
	now            time.Duration
	pings          []int // by line, when counting began
	found, lingers map[int]time.Duration
}

// Add takes a window that closed at some time, and could be read so much later.
func (s *Score) Add(closed, later time.Duration, verdicts []Verdict) {
	if closed <= s.From || s.pings == nil {
		s.pings, s.FalseLines, s.found, s.lingers = nil, map[int]bool{}, map[int]time.Duration{}, map[int]time.Duration{}
		for i := range s.Lines {
			s.pings = append(s.pings, s.Lines[i].Pings)
		}
		s.From = max(s.From, closed)
		return
	}
	alerts, wrong := 0, 0
	for i, verdict := range verdicts {
		l := &s.Lines[i]
		f := l.Fault
		faulty := closed > f.From && closed-Window < f.Until && f.Until > 0
		if !faulty && !l.Mute {
			if s.Healthy++; verdict == Blind {
				s.Blind++
			}
		}
		if verdict == Healthy && f.Until > 0 && KindOf(f) == Dead && closed >= f.From+30*time.Second && closed <= f.Until {
			s.AllClear++
		}
		if _, found := s.found[i]; found && closed <= f.Until {
			s.Since[verdict]++
		}
		if verdict != Alert {
			continue
		}
		if alerts++; !faulty {
			wrong, s.FalseLines[i] = wrong+1, true
		} else if _, found := s.found[i]; !found {
			s.found[i] = closed + later - f.From
		}
		if f.Until > 0 && closed > f.Until {
			s.lingers[i] = closed - f.Until
		}
	}
	s.Windows, s.Alerts, s.False, s.now = s.Windows+1, s.Alerts+alerts, s.False+wrong, closed
	s.fdp += float64(wrong) / float64(max(alerts, 1))
}

// FDP returns the mean share of a window's alerts that were false.
func (s *Score) FDP() float64 { return s.fdp / float64(s.Windows) }

// Numbers ascend.
type Numbers []float64

// Quantile returns the least number that a share of them do not pass.
func (n Numbers) Quantile(share float64) float64 {
	if len(n) == 0 {
		return math.NaN()
	}
	return n[max(int(math.Ceil(share*float64(len(n))))-1, 0)]
}

// Mean returns their mean.
func (n Numbers) Mean() (mean float64) {
	for _, x := range n {
		mean += x / float64(len(n))
	}
	return mean
}

// Within returns the share of them that are at most some number.
func (n Numbers) Within(most float64) float64 {
	under, _ := slices.BinarySearch(n, math.Nextafter(most, math.Inf(1)))
	return float64(under) / float64(len(n))
}

func (s *Score) gather(number func(i int, l *access.Line) (float64, bool)) (n Numbers) {
	for i := range s.Lines {
		if x, counts := number(i, &s.Lines[i]); counts {
			n = append(n, x)
		}
	}
	slices.Sort(n)
	return n
}

// Load returns the probes a second of the lines that are chosen.
func (s *Score) Load(chosen func(*access.Line) bool) Numbers {
	return s.gather(func(i int, l *access.Line) (float64, bool) {
		return float64(l.Pings-s.pings[i]) / (s.now - s.From).Seconds(), chosen(l)
	})
}

// Well chooses the lines that answer, and have no fault.
func Well(l *access.Line) bool { return !l.Mute && l.Fault.Until == 0 }

// LongDead chooses the lines that have not answered since well before counting began.
func (s *Score) LongDead(l *access.Line) bool {
	return l.Mute || l.Fault.Until > s.now && l.Fault.From+settling < s.From && KindOf(l.Fault) == Dead
}

func (s *Score) counts(l *access.Line, kind Kind, limit float64) bool {
	return l.Fault.Until > 0 && l.Fault.From >= s.From && KindOf(l.Fault) == kind && l.Modem.Rate == limit
}

// Found returns the seconds from onset to alert, for a kind of fault on modems with some limit. It is infinite for a miss.
func (s *Score) Found(kind Kind, limit float64) Numbers {
	return s.gather(func(i int, l *access.Line) (float64, bool) {
		if after, found := s.found[i]; found {
			return after.Seconds(), s.counts(l, kind, limit)
		}
		return math.Inf(1), s.counts(l, kind, limit)
	})
}

// Lingers is Found for the seconds from a repair to the last alert.
func (s *Score) Lingers(kind Kind, limit float64) Numbers {
	return s.gather(func(i int, l *access.Line) (float64, bool) {
		return s.lingers[i].Seconds(), s.counts(l, kind, limit) && l.Fault.Until < s.now
	})
}

// Print writes all its figures.
func (s *Score) Print(w io.Writer) {
	load := s.Load(Well)
	fmt.Fprintf(w, "probes a second at a healthy line: mean %.2f, p99 %.2f, most %.2f; long dead or mute: %.2f\n",
		load.Mean(), load.Quantile(0.99), load.Quantile(1), s.Load(s.LongDead).Mean())
	var examples []string
	for _, i := range slices.Sorted(maps.Keys(s.FalseLines))[:min(len(s.FalseLines), 4)] {
		l := &s.Lines[i]
		examples = append(examples, fmt.Sprintf("%d (loss %.1f%%, limit %g, queue %v, fault %v)", i, 100*l.Loss, l.Modem.Rate, l.Queued, l.Fault.Until > 0))
	}
	fmt.Fprintf(w, "%d windows: mean FDP %.2f%%, %d of %d alerts false, on %d lines %s\n", s.Windows, 100*s.FDP(), s.False, s.Alerts, len(s.FalseLines), strings.Join(examples, " "))
	fmt.Fprintf(w, "healthy lines blind: %.3f%%; dead for 30 s and called healthy: %d\n", 100*float64(s.Blind)/float64(s.Healthy), s.AllClear)
	fmt.Fprintf(w, "faults that have been found: %d windows alert, %d are blind, %d healthy\n", s.Since[Alert], s.Since[Blind], s.Since[Healthy])
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer columns.Flush()
	fmt.Fprintln(columns, "fault\tlimit\tlines\tfound\twithin 2 min\tmedian s\tp95 s\talert outlasts repair, median s\tp95 s")
	for _, kind := range []Kind{Dead, Flapping, Lossy, Slow} {
		for _, limit := range []float64{0, 10, 5, 1} {
			if found, lingers := s.Found(kind, limit), s.Lingers(kind, limit); len(found) > 0 {
				fmt.Fprintf(columns, "%s\t%g\t%d\t%.0f%%\t%.0f%%\t%.1f\t%.1f\t%.0f\t%.0f\n", kind, limit, len(found), 100*found.Within(math.MaxFloat64),
					100*found.Within(120), found.Quantile(0.5), found.Quantile(0.95), lingers.Quantile(0.5), lingers.Quantile(0.95))
			}
		}
	}
}
