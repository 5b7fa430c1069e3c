package main

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/trial/jury"
	"github.com/quorvet/quorvet/audit/trial/story"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

// start is a midnight, at which every polled committee begins.
var start = time.Unix(1798761600, 0)

// A polledLine is a line whose pollers take turns, at even steps.
type polledLine struct {
	sensors []story.Sensor
	streams [][]detect.Stream // by poller, and then by sensor
	faults  []fault           // those that are not over
	next    time.Duration
	turn    int
}

// A polledCommittee has one detector for each poller. Members that share a poller get the same samples, and so agree.
type polledCommittee struct {
	run
	lines     []polledLine
	truths    []truth
	step      time.Duration
	detectors []*detect.Detector
}

// runPolled returns a tally for each sort of liars. They cannot change what honest members find, so one run serves all.
func (r run) runPolled(sorts []liars) []*tally {
	from, end := r.span()
	c := r.newPolled(from, end)
	benches := make([]*bench, len(sorts))
	for i, lie := range sorts {
		benches[i] = newBench(lie, newScore(c.truths, from, r.log(lie)))
	}
	var honest, before []*fdr.Report
	for now := window; now <= end; now += window {
		c.send(now)
		honest, before = nil, honest
		var values []float64
		for _, d := range c.detectors {
			values = d.Close(start.Add(now).UnixNano()/int64(window) - 1)
			r.trace.verdict(now, d, values)
			honest = append(honest, benches[0].amid.Report(values))
		}
		changed := now <= from+window || !reflect.DeepEqual(honest, before)
		for _, b := range benches {
			if now > from {
				b.judge(now, honest, changed)
				b.score.addValues(now, values)
			}
		}
	}
	tallies := make([]*tally, len(sorts))
	for i, b := range benches {
		tallies[i] = b.score.finish()
	}
	return tallies
}

// span returns when scoring begins and ends.
func (r run) span() (from, end time.Duration) {
	warmUp := 2 * detect.WarmUp * max(r.poll, window)
	switch {
	case r.young:
		return warmUp, day
	case r.pinged: // Pings need no baseline, and 21 pollers are dear.
		return 3 * warmUp, 3*warmUp + time.Duration(r.size.days)*3*hour
	}
	return day + 2*hour, day + 2*hour + time.Duration(r.size.days)*day
}

func (r run) newPolled(from, end time.Duration) *polledCommittee {
	pollers, lines := 1, r.size.lines
	if r.pinged {
		pollers, lines = seats, lines/2
	}
	if r.poll < window { // A run then costs about as much as one at a poll a window.
		lines = max(lines/4, 3*story.OddEvery)
	}
	c := &polledCommittee{run: r, step: r.poll / time.Duration(pollers), lines: make([]polledLine, lines), truths: make([]truth, lines)}
	stories := story.Carrier()
	told := stories[slices.IndexFunc(stories, func(s story.Story) bool { return s.Name == r.name })]
	names := make([]string, lines)
	for i := range c.lines {
		l, isOdd := &c.lines[i], i%story.OddEvery == story.OddAt
		names[i], l.next = fmt.Sprint("l", i), time.Duration(r.dice("phase", i).Int64N(int64(c.step))).Truncate(time.Millisecond)
		for _, metric := range told.Metrics {
			l.sensors = append(l.sensors, metric.Model(story.Line{Dice: r.dice(strings.Fields(metric.Name)[0], i), Index: i, Poll: c.step.Seconds()}))
		}
		for range pollers {
			l.streams = append(l.streams, streamsOf(told))
		}
		if isOdd && r.lasts > 0 {
			l.faults = c.layFaults(r.dice("faults", i), l.next, from, end)
		}
		c.truths[i] = truth{faults: l.faults, neighbour: r.odd && !isOdd}
	}
	for range pollers {
		d := detect.New(detect.Config{}, window)
		d.SetLines(names)
		c.detectors = append(c.detectors, d)
	}
	return c
}

// streamsOf reads a story's metrics, whose names may end in labels, as in "ifHCInOctets ifIndex=1".
func streamsOf(told story.Story) (streams []detect.Stream) {
	for _, metric := range told.Metrics {
		words := strings.Fields(metric.Name)
		streams = append(streams, detect.Stream{Metric: words[0], Labels: stream.Join(words[1:])})
	}
	return streams
}

// layFaults gives a line one fault in each day that is scored, or fewer if they are long. It is polled from some phase on.
func (c *polledCommittee) layFaults(dice story.Dice, phase, from, end time.Duration) (faults []fault) {
	pollAfter := func(t time.Duration) time.Duration {
		return phase + c.step*time.Duration(math.Ceil(float64(t-phase)/float64(c.step)))
	}
	count := max(1, (end-from)/max(day, c.lasts*3/2))
	if c.once {
		count = 1
	}
	room := (end - from) / count
	for i := range count {
		f := fault{from: from + i*room + time.Duration(dice.Uniform(0, 0.8)*float64(max(0, room-c.lasts)))}
		f.until = f.from + c.lasts
		// Every poller has had its turn within a poll of the first.
		f.firstPoll, f.excusedUntil = pollAfter(f.from), pollAfter(f.until)+c.poll-c.step
		faults = append(faults, f)
	}
	return faults
}

// send delivers every sample before some time.
func (c *polledCommittee) send(end time.Duration) {
	for i := range c.lines {
		for l := &c.lines[i]; l.next < end; l.next, l.turn = l.next+c.step, (l.turn+1)%len(c.detectors) {
			for len(l.faults) > 0 && l.next >= l.faults[0].until {
				l.faults = l.faults[1:]
			}
			faulty := len(l.faults) > 0 && l.next >= l.faults[0].from
			for m, sense := range l.sensors {
				value := sense(l.next.Seconds(), faulty)
				if math.IsNaN(value) {
					continue
				}
				c.trace.sample(i, value, faulty)
				c.detectors[l.turn].Take(i, &l.streams[l.turn][m], detect.Sample{Time: start.Add(l.next), Value: value, Arrived: l.next})
			}
		}
	}
}

// A bench judges a polled committee that has one sort of liars.
type bench struct {
	score *score
	// lie is what each liar reports, or nil if there are none.
	lie *fdr.Report
	// amid judges the lines as part of a large network, and alone as if they were all of it.
	amid, alone           *jury.Jury
	saidAmid, saidOfAlone []jury.Verdict
}

func newBench(lie liars, s *score) *bench {
	lines := len(s.lines)
	b := &bench{score: s, amid: jury.New(lines, seats, inventory, standingFaults), alone: jury.New(lines, seats, lines, 0)}
	switch lie {
	case hide:
		b.lie = new(fdr.Report)
	case frame:
		b.lie = b.amid.Report(make([]float64, lines))
	}
	return b
}

func (b *bench) judge(now time.Duration, honest []*fdr.Report, changed bool) {
	if changed {
		reports := make([]*fdr.Report, seats)
		for seat := range reports {
			reports[seat] = honest[seat%len(honest)]
			if b.lie != nil && seat%2 == 1 {
				reports[seat] = b.lie
			}
		}
		b.saidAmid, b.saidOfAlone = b.amid.Decide(reports), b.alone.Decide(reports)
	}
	b.score.add(now, b.saidAmid, b.saidOfAlone)
}
