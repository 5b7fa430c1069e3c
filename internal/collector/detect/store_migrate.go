package detect

import (
	"cmp"
	"encoding/gob"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
)

// metricV2 and seriesV2 are what still has a use of version 2 of the saved baselines.
// Its pools scored windows in a way that no test does now. The tails take their place within a few windows.
type metricV2 struct {
	Name   string
	Config struct{ Bad Direction }
}

type seriesV2 struct {
	Tracks [2]struct {
		Level float64 // mirrored on the low side
		Scale float32 // of a window's level
	}
	LastTime, HeldSince, Until              int64
	LastValue, FirstValue                   float64
	Interval, Samples, Zeros, Quantum       float32
	P, Before, Latest                       float32
	Age                                     uint16
	Rises, Falls                            uint8
	Counter, Flag, Rested, Rare, Told, Held bool
}

func (d *Detector) migrateMetric(decoder *gob.Decoder, count int) (*metric, error) {
	var saved metricV2
	if err := decoder.Decode(&saved); err != nil {
		return nil, err
	}
	m := d.newMetric(saved.Name)
	return m, decodeBatches(decoder, count, func(old seriesV2) { m.series.add(old.migrate(m, saved.Config.Bad)) })
}

func (old *seriesV2) migrate(m *metric, bad Direction) series {
	s := series{Until: old.Until, P: old.P, Before: old.Before, Told: old.Told, Reader: reader{
		LastTime: old.LastTime, LastValue: old.LastValue, FirstValue: old.FirstValue, Interval: old.Interval,
		Rises: old.Rises, Falls: old.Falls, Counter: old.Counter, Rested: old.Rested,
	}}
	if old.Age < seeds {
		return s
	}
	up, down := old.Tracks[high], old.Tracks[low]
	level, last := (up.Level-down.Level)/2, float64(old.Latest)
	switch bad {
	case High:
		level = up.Level
	case Low:
		level, last = -down.Level, -last
	}
	if old.Held {
		s.HeldSince = cmp.Or(old.HeldSince, 1)
	}
	s.reachFrom(m, level)
	if len(m.sides) == 0 {
		return s
	}
	wander := float64(max(up.Scale, down.Scale))
	s.inherit(m, baseline{
		Level: level, Anchor: level, Least: level, Most: level, Last: last, Step: float64(old.Quantum), Age: old.Age,
		Wander: wander, Noise: wander * math.Sqrt(float64(max(old.Samples, 1))),
	}, old.Held)
	s.Inherited = false
	if old.Quantum > 0 {
		s.Baseline.Steps = trustedSteps
	}
	if old.Rare && !old.Flag { // It counts rare events, and how rare is known.
		s.Baseline.Zeros = old.Zeros
		samples := float32(old.Age) * old.Samples
		s.Counts[high].History.Healthy = tally{Samples: samples, Bad: samples * (1 - old.Zeros)}
	}
	return s
}

// reachFrom says whether a probe or a link has worked, and is failing, by the level that it had when it was tested as any other metric.
func (s *series) reachFrom(m *metric, level float64) {
	held := s.HeldSince != 0
	// A link's level is a running mean, which the window of a failure may have moved off its state.
	if m.role != noRole && m.failure(level) < burstShare || m.role == linkState && (held || m.failure(math.Round(level)) == 0) {
		if s.Reach = reached; held && m.failure(s.Reader.LastValue) >= cleanShare {
			s.Counts[limit].resume()
		} else if held && m.role != linkState {
			s.Counts[limit].Lull = unknownLull
		}
	}
}

// takeRole converts the series that were tested before their metric's name gave it a role.
func (m *metric) takeRole() {
	for _, s := range m.series.edit {
		if m.role == noRole || s.Reach != untried || s.Baseline.Age < seeds || s.Reader.Counter {
			continue
		}
		if m.result && s.Reader.LastTime != 0 && s.Reader.LastValue == 0 { // It answers, and may have alerted for doing so.
			s.forgetBaseline()
			s.Reach = reached
			continue
		}
		if s.reachFrom(m, s.Baseline.Level); len(m.sides) == 0 { // Nothing would end a departure from its baseline.
			held := s.HeldSince
			s.forgetBaseline()
			s.HeldSince = held
		}
	}
}

// mendRanges is for versions 4 and 5. Their builds converted version 2 with a range of healthy levels that reached to zero,
// and passed it on. A gauge's range that is nearer to zero than to its level is taken for one of those.
func (m *metric) mendRanges() {
	for _, s := range m.series.edit {
		b := &s.Baseline
		if s.Reader.Counter || m.config.Bad == High || b.Zeros > 0 || m.quantity == usage {
			continue
		}
		nearZero := func(edge float64) bool { return math.Abs(edge) < math.Abs(edge-b.Anchor) }
		if nearZero(b.Least) {
			b.Least = b.Anchor
		}
		if nearZero(b.Most) {
			b.Most = b.Anchor
		}
		if f := b.Former; m.config.Bad == Low && !f.Accepted && f.Seconds == longestFormer && nearZero(f.Level) {
			b.Former = former{}
		}
	}
}

// decodeMetricV3 fills in what version 3 lacked. A series that had departed begins its fault at its next sample.
func (d *Detector) decodeMetricV3(decoder *gob.Decoder, count int) (*metric, error) {
	m, err := d.decodeMetric(decoder, count, decodeBatches[series])
	if err != nil {
		return nil, err
	}
	for _, s := range m.series.edit {
		b := &s.Baseline
		b.Least, b.Most, b.Rejoined = b.Anchor, b.Anchor, 0
		b.Stood = float32(b.Age) * max(float32(d.buffer.length), s.Reader.Interval) / 1e9
	}
	m.takeRole()
	return m, nil
}

// joinRanks is for versions up to 6. They gave every line a series of every metric, and kept a line's further series in
// metrics of the same name and a higher rank. It keeps those that are in use, and renumbers the waiting samples to match.
func (d *Detector) joinRanks(ranked []*metric, waiting []savedSamples, lines int) (joined []*metric, _ error) {
	type place struct {
		key  string // the metric's name and, after a zero byte, any rank
		line uint32
	}
	byName, slots := map[string]*metric{}, map[place]uint32{}
	add := func(at place, s series) uint32 {
		name, _, _ := strings.Cut(at.key, "\x00")
		if byName[name] == nil {
			byName[name] = d.newMetric(name)
			joined = append(joined, byName[name])
		}
		m := byName[name]
		m.series.add(s)
		m.bindings, slots[at] = append(m.bindings, binding{Line: int32(at.line)}), uint32(m.series.len()-1)
		return slots[at]
	}
	for _, old := range ranked {
		key := old.name
		if old.rank > 0 {
			key += "\x00" + strconv.Itoa(old.rank)
		}
		for line, s := range old.series.all {
			if s.Reader.LastTime != 0 || s.Selector != "" || s.HeldSince != 0 || s.Reach != untried || s.Baseline.Age > 0 {
				add(place{key, uint32(line)}, *s)
			}
		}
		if m := byName[old.name]; m != nil && old.rank == 0 {
			m.tails, m.scaled = old.tails, old.scaled
		}
	}
	for _, m := range joined { // Those versions called a line healthy without a sibling that had stopped, so it is not missed now.
		latest := map[int32]int64{}
		for slot, o := range m.bindings {
			latest[o.Line] = max(latest[o.Line], m.at(int32(slot)).Reader.LastTime)
		}
		for slot, o := range m.bindings {
			s := m.at(int32(slot))
			s.Retired = s.Retired || s.HeldSince == 0 && s.Reader.LastTime != 0 && s.Until < latest[o.Line]
		}
	}
	for _, saved := range waiting {
		if int(slices.Max(saved.Lines)) >= lines {
			return nil, errors.New("the waiting samples do not fit the lines")
		}
		for i, line := range saved.Lines {
			slot, known := slots[place{saved.Metric, line}]
			if !known {
				slot = add(place{saved.Metric, line}, series{})
			}
			saved.Lines[i] = slot
		}
	}
	for i := range waiting {
		waiting[i].Metric, _, _ = strings.Cut(waiting[i].Metric, "\x00")
	}
	return joined, nil
}

// beatV6 is how versions 4 to 6 knew a cached counter. They tested its stale polls as rates of zero.
type beatV6 struct {
	Period, Leap, Still float32
	Score               uint8
}

// takeBeats gives such counters their usual pause, and their mean rate as a baseline.
func (m *metric) takeBeats() {
	const known = 16
	for _, s := range m.series.edit {
		b := &s.Baseline
		beat, poll := b.Beat, s.Reader.Interval
		if b.Beat = (beatV6{}); beat.Score < known || !m.spanned() {
			continue
		}
		pause := max(beat.Period-poll, 0)
		s.Reader.Span = span{Length: float64(beat.Still), Still: beat.Still, Untold: min(beat.Still, pause+poll), Pause: pause, Longest: pause + poll, Rises: firstRises, Learnt: pauseRises}
		if rate := float64(beat.Leap) * 1e9 / float64(beat.Period); b.Zeros > 0.1 {
			s.Fault, s.Sides = fault{}, [2]excursion{}
			s.inherit(m, baselineFrom(Baseline{Usual: rate, Now: rate * oneIf(!s.Departed), Noise: rate / 10, Wander: rate / 30}), s.Departed)
		}
	}
}
