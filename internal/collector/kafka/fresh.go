package kafka

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// batching is how long a pipeline that works may hold a sample. Telegraf's defaults take half of it.
const batching = 20 * time.Second

// freshFor returns the age up to which a sample speaks of the present, for a line that is polled at some interval.
// A slow poll stays fresh for longer, since there can be no newer one, but the test takes none that is over a minute late.
func (d *Duty) freshFor(interval time.Duration) time.Duration {
	return d.Lag + max(batching, d.Window, min(interval, time.Minute))
}

// A delay is how late a line's samples come. A pipeline that is always late has nothing newer to give, unlike one that is catching up.
type delay struct {
	Usual time.Duration `json:"usual_delay,omitempty"`

	// These are the ages on arrival of the newest sample, and of the one that came at checkedAt.
	last, checked time.Duration
	checkedAt     time.Time
}

// arrive takes the age of a line's newest sample. A backlog cannot raise the usual delay, since its ages fall as it is read.
func (d *delay) arrive(age time.Duration, now time.Time) {
	if since := now.Sub(d.checkedAt).Abs(); since >= batching/2 {
		catchingUp := d.checked-age > since/4
		if steady := min(age, d.last); !d.checkedAt.IsZero() && (steady < d.Usual || !catchingUp) {
			d.Usual = steady
		}
		d.checked, d.checkedAt = age, now
	}
	d.last = age
}

// stale reports whether a sample is too old to test. A line's usual delay is allowed for, as far as the test takes late samples.
func (d *Duty) stale(age time.Duration, h *hearing) bool {
	return age > min(d.freshFor(h.Interval)+max(0, h.Usual-d.Lag), d.freshFor(time.Minute))
}

// A freshFilter is the sink of the followed partitions. It passes on only fresh samples of the collector's lines.
// An old one could end a fault that has come back, or page for one that is over.
type freshFilter struct {
	*Consumer
	// These are of the records being parsed.
	partition *partition
	duty      *Duty
	keyless   bool
	own, all  int64           // samples
	asked     map[string]bool // the host's answers to OnChange
}

type seriesName struct {
	line, metric string
	labels       stream.Labels
}

func (f *freshFilter) Ready() bool { return f.host.Ready() }

func (f *freshFilter) Drop(problem feed.Problem, n int, detail string) {
	f.host.Drop(problem, n, detail)
}

func (f *freshFilter) Take(samples []feed.Sample, _ bool, receipt *feed.Receipt) {
	f.mu.Lock()
	fresh, old, example := f.sift(samples, f.host.Now().Round(0))
	f.mu.Unlock()
	if f.host.Take(fresh, false, receipt); old > 0 {
		f.host.Drop(feed.Stale, old, example)
	}
}

// sift returns the samples to test now, in the same memory, and counts those that are too old.
func (f *freshFilter) sift(samples []feed.Sample, now time.Time) (fresh []feed.Sample, old int, example string) {
	var line string
	var t time.Time
	var ours, stale bool
	fresh, f.all = samples[:0], f.all+int64(len(samples))
	for i := range samples {
		s := &samples[i]
		if s.Line != line || !s.Time.Equal(t) { // The fields of a point share the answer.
			line, t = s.Line, s.Time
			ours, stale = f.hear(line, t, now)
		}
		if !ours {
			continue
		}
		f.own++
		switch isState := slices.Contains(f.duty.OnChange, s.Metric) || stale && f.onChange(s.Metric); {
		case isState && f.partition.keepState(s, stale, now):
		case !stale:
			fresh = append(fresh, *s)
		default:
			if old++; old == 1 {
				example = fmt.Sprintf("line %.80q, metric %.80q, %v old", line, s.Metric, now.Sub(t).Round(time.Second))
			}
		}
	}
	return fresh, old, example
}

// onChange also knows the metrics that the test has not met.
func (f *freshFilter) onChange(metric string) bool {
	answer, known := f.asked[metric]
	if !known {
		answer = f.host.OnChange(metric)
		f.asked[metric] = answer
	}
	return answer
}

// hear notes that a line has a sample of some time.
func (f *freshFilter) hear(line string, t, now time.Time) (ours, stale bool) {
	here := f.partition.Lines[line]
	if here == nil {
		if !f.duty.hasLine(line) {
			return false, false
		}
		here = f.carry(f.partition, line, now)
	}
	h := here.line
	if here.lastAt = now; f.keyless {
		f.keylessAt = now
	}
	newest, age := h.note(t, now, f.duty.Window), now.Sub(t)
	if newest {
		h.arrive(age, now)
	}
	if stale = f.duty.stale(age, h); newest && stale {
		h.Behind = age
	} else if newest {
		h.Behind = 0
	}
	return true, stale
}

// keepState takes a sample of a state that is sent only on change, and reports whether it now waits.
// The newest such sample is true of the present, however old. So an old one is tested once the stream has caught up, unless a newer has come.
func (p *partition) keepState(s *feed.Sample, stale bool, now time.Time) (waits bool) {
	name := seriesName{s.Line, s.Metric, s.Labels}
	if s.Time.Before(p.newest[name]) {
		return false
	}
	if len(p.newest) >= mostStates {
		clear(p.newest)
	}
	if p.newest[name] = slices.MinFunc([]time.Time{s.Time, now}, time.Time.Compare); stale {
		p.waiting[name] = *s
	} else {
		delete(p.waiting, name)
	}
	return stale
}

// deliverStates passes on the waiting states of lines that have caught up. It reports whether nothing is left to do. The caller holds the lock.
func (c *Consumer) deliverStates(p *partition, duty *Duty) (done bool) {
	if p.hasBacklog() {
		return false
	}
	late := p.lateBy(duty, c.host.Now()) > 0 || !p.at.ReadAt.After(p.foundAt) // It may have been followed from far back.
	for name, s := range p.waiting {
		if !late && p.lineBehind(hearingOf(c.lines, name.line), duty) == 0 {
			c.host.Take([]feed.Sample{s}, false, new(feed.Receipt))
			delete(p.waiting, name)
		}
	}
	return len(p.waiting) == 0
}
