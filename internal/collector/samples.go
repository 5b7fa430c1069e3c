package collector

import (
	"cmp"
	"fmt"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Ready reports whether the collector knows its lines, and will test or save the samples that it has taken.
// It takes no lock, so a write has been counted and dated by the time that it waits for a test.
func (c *Collector) Ready() bool { return c.knowsLines.Load() && !c.stopped.Load() }

// Take passes samples to the test. The collector must know its lines.
func (c *Collector) Take(samples []feed.Sample, local bool, receipt *feed.Receipt) {
	c.take(samples, local, receipt, false)
}

// take also queues the samples for the sample log, if log is set.
func (c *Collector) take(samples []feed.Sample, local bool, receipt *feed.Receipt, log bool) {
	var counts [outcomeCount]int
	var first [outcomeCount]*feed.Sample

	arrived := c.now()
	c.mu.Lock()
	now, uptime := c.now(), c.uptime()
	dating := dating{now: now, arrived: arrived, local: local, schedule: wire.Schedule{Window: c.config.Window}, skew: c.skew.follow(measureSkew(now), stepsSince(c.started))}
	dating.lag, dating.byPollers = c.lagLocked(), log && c.stamps.followed && c.guessing()
	c.route(samples)
	var stamp time.Time
	var when sampleTime
	plain := 0
	middle := len(samples) / 2 // Its stamp stands for the batch's.
	for i := 0; i < len(samples); i++ {
		s := &samples[i]
		if i == 0 || s.Time != stamp { // Most have the time of the one before.
			stamp, when = s.Time, dating.date(s.Time, receipt)
		}
		ahead := samples[i:]
		if i <= middle {
			ahead = samples[i:middle]
		}
		if run := c.takePlain(ahead, &when); run > 0 {
			if log {
				c.logLocked(ahead[:run], &when)
			}
			if c.detector.Missed(when.nanos) {
				counts[delayed], first[delayed] = counts[delayed]+run, cmp.Or(first[delayed], s)
			} else {
				plain += run
			}
			i += run - 1
			continue
		}
		at := when.Time
		result := c.observe(s, at, uptime)
		onChange := c.tookState
		if onChange {
			receipt.Keep, c.tookState = c.stateLog.keep, false
			receipt.Again = !c.holdIfEarly(s, at, local, result) || receipt.Again
		}
		switch {
		case !log || result != taken && result != delayed:
		case onChange: // Those have a log of their own, so they only give their window a file.
			c.logLocked(nil, &when)
		default:
			s.Value = testedValue(s)
			c.logLocked(samples[i:i+1], &when)
		}
		if log && !local && !onChange && !s.Time.IsZero() && i == middle {
			c.stamps.note(at.Sub(now), result)
		}
		if s.Freshness >= stream.ReadBack || s.Spoilt() { // The first may be read many times, and the parser has counted the second.
			continue
		}
		if result == late && s.Freshness == stream.Stale {
			result = stale
		}
		if counts[result]++; first[result] == nil {
			first[result] = s
		}
	}
	if len(c.logging) > 0 {
		c.sampleLog.add(receipt, c.logging...)
		c.logging = c.logging[:0]
	}
	c.mu.Unlock()

	receipt.Missed = receipt.Missed || counts[delayed] > 0
	c.tally.add(taken, uint64(plain))
	for i, s := range first {
		if s == nil {
			continue
		}
		result := outcome(i)
		c.account(result, uint64(counts[i]), func() string { return describe(s, now) })
		switch result {
		case unassigned, excess:
			receipt.Unwanted += counts[i]
		case late, early, malformed, overflow:
			if receipt.Lost == 0 {
				receipt.Why = fmt.Sprintf("%s (%s: %s)", describe(s, now), outcomes[i].name, outcomes[i].why)
			}
			receipt.Lost += counts[i]
		}
	}
}

// dating moves the stamps of one batch of samples to the cluster's time.
type dating struct {
	// A test or a save may have held the batch up since it arrived. If that counted, the next poll would seem to come too soon.
	now, arrived time.Time
	schedule     wire.Schedule
	skew, lag    time.Duration
	// local says that the sender shares this machine's clock, and byPollers that the time is a guess which has followed stamps.
	local, byPollers bool
}

// A sampleTime is when a sample counts.
type sampleTime struct {
	time.Time
	nanos, window int64
	// near says that it is close to now, so that nanos cannot have overflowed.
	near bool
}

// date gives a write's samples that have no stamp one time, which its receipt keeps.
func (d *dating) date(stamp time.Time, receipt *feed.Receipt) sampleTime {
	at := clusterTime(stamp, d.now, d.skew, d.local || d.byPollers && leftBehind(stamp, d.now, d.skew))
	switch {
	case stamp.IsZero() && !receipt.Dated.IsZero():
		at = receipt.Dated
	case stamp.IsZero():
		at, receipt.Dated = d.arrived, d.arrived
	case d.lag > 0 && !d.local && d.now.Sub(at) > d.lag/2:
		at = at.Add(d.lag)
	}
	const day = 24 * 60 * 60
	ahead := at.Unix() - d.now.Unix()
	return sampleTime{at, at.UnixNano(), d.schedule.At(at), -day < ahead && ahead < day}
}

// uptime is never 0.
func (c *Collector) uptime() time.Duration { return time.Since(c.started) + 1 }

var detectorOutcomes = [...]outcome{
	detect.Taken: taken, detect.Delayed: delayed, detect.Late: late, detect.Early: early, detect.Invalid: malformed, detect.Full: overflow,
	detect.Ignored: ignored, detect.Standby: standby, detect.Untrusted: ambiguous, detect.Crowded: excess,
}

// A route is where a feed's series goes, for one generation of the collector's lines.
type route struct {
	generation, line int32 // These come first, beside what a plain sample reads of its stream.
	stream           detect.Stream
}

// route brings the samples' routes up to date, where their lines are assigned.
// In a loop of its own, the processor fetches many routes from memory at once.
func (c *Collector) route(samples []feed.Sample) {
	for i := range samples {
		s := &samples[i]
		r, known := s.Route.(*route)
		if known && r.generation == c.generation {
			continue
		}
		line, assigned := c.lineTable.index[s.Line]
		if !assigned {
			continue
		}
		if known && r.generation < c.configured {
			r.stream = r.stream.Renewed()
		} else if !known {
			r = &route{stream: detect.Stream{Metric: s.Metric, OfLabels: int(s.OfLabels), Labels: s.Labels, Targeted: s.Targeted, Sum: s.Sum}}
		}
		r.generation, r.line, s.Route = c.generation, int32(line), r
	}
}

// takePlain is a short cut for nearly all samples. It takes those from the first on that are plain and have its stamp, and returns how many.
func (c *Collector) takePlain(samples []feed.Sample, when *sampleTime) (taken int) {
	if !when.near {
		return 0
	}
	for i := range samples {
		s := &samples[i]
		r, known := s.Route.(*route)
		routed, number := known && r.generation == c.generation, s.Word == "" && s.Freshness == stream.Fresh
		if !routed || !number || s.Time != samples[0].Time || !c.detector.TakePlain(&r.stream, when.nanos, s.Value) {
			return i
		}
	}
	return len(samples)
}

func (c *Collector) observe(s *feed.Sample, t time.Time, uptime time.Duration) outcome {
	r, known := s.Route.(*route)
	if !known || r.generation != c.generation {
		return unassigned
	}
	return detectorOutcomes[c.detector.Take(int(r.line), &r.stream, detect.Sample{Time: t, Value: s.Value, Word: s.Word, Arrived: uptime, Freshness: s.Freshness, Follows: s.Follows})]
}

// Drop accounts for samples that a parser passed over.
func (c *Collector) Drop(problem feed.Problem, n int, detail string) {
	result := [...]outcome{feed.Malformed: malformed, feed.Unnamed: unnamed, feed.Ignored: ignored, feed.Stale: stale, feed.Overflow: overflow}[problem]
	c.account(result, uint64(n), func() string { return detail })
}

func describe(s *feed.Sample, now time.Time) string {
	text := fmt.Sprintf("line %.80q, metric %.80q, value %v", s.Line, s.Metric, s.Value)
	if s.Word != "" {
		text = fmt.Sprintf("line %.80q, metric %.80q, text %q", s.Line, s.Metric, s.Word)
	}
	if s.Labels != "" {
		text += fmt.Sprintf(", labels %.200s", s.Labels)
	}
	if !s.Time.IsZero() {
		text += fmt.Sprintf(", stamped %s, %v old", s.Time.UTC().Format(time.RFC3339), now.Sub(s.Time).Round(time.Millisecond))
	}
	return text
}
