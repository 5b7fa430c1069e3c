package relay

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/profile"
	identities "github.com/quorvet/quorvet/internal/collector/stream"
)

// Any series may be a state that is sent on change, so its age and its silence show nothing. It is dead only by a collector's own rules:
//
//   - It was polled, and has stopped. It goes once another has taken its place, or else after a day. One stays while it may show that a state is replaced.
//   - It has been replaced, along with its line's polled series: see replaced.go.
//
// Labels such as a session's number make series of which neither is known. Where room is short, those are evicted that no collector would test.

const (
	// stoppedFor is how long a polled series is kept with no heir, and crowdedFor how long on a crowded line.
	stoppedFor, crowdedFor = 24 * time.Hour, time.Hour
	// strayFor is how long a silent line is kept that is in no stream.
	strayFor = 30 * 24 * time.Hour
	// mostTested is how many series of one line and metric a collector tests. A line with more in all keeps less of its past.
	mostTested = 128
	// Of a run of series that came one after another, a crowded line keeps runEnds at each end, and those of the last crowdedFor.
	runEnds = 8
	// evictedAtOnce spares a full line a search for each new series.
	evictedAtOnce = 32
	// Each line is looked at about once in tidyRounds seconds, tidiedAtOnce at a time.
	tidyRounds, tidiedAtOnce = 60, 32
	// mostIdentities bounds the labels whose meaning is remembered.
	mostIdentities = 1 << 16
)

// A reaper is what the shelf needs to find dead series.
type reaper struct {
	// untidied has the lines that this round has yet to look at.
	untidied   []string
	startedAt  second
	identities map[labelled]*identities.Identity
	evicted    atomic.Uint64
	// example is a series that was evicted, if any has been since that was logged.
	example         *series
	evictionWarning rate.Sometimes
}

type labelled struct {
	feed.Name
	identities.Labels
}

// identity sorts a series' labels by the shipped profiles.
func (h *shelf) identity(s *series) *identities.Identity {
	if s.id != nil {
		return s.id
	}
	key := labelled{*s.Name, s.Labels}
	if h.identities[key] == nil {
		if h.identities == nil || len(h.identities) == mostIdentities {
			h.identities = map[labelled]*identities.Identity{}
		}
		var shipped profile.Config
		h.identities[key] = new(identities.Identify(s.Labels, s.Targeted, shipped, shipped.Of(s.Metric, int(s.OfLabels))))
	}
	s.id = h.identities[key]
	return s.id
}

// succeeds reports whether a series may go on from an earlier. It began once that had ended, or is another poller's and has outlasted it.
func (h *shelf) succeeds(later, earlier *series) bool {
	if later == earlier || later.heard < earlier.heard || later.Metric != earlier.Metric {
		return false
	}
	its, own := h.identity(later), h.identity(earlier)
	return its.Part == own.Part && (later.born >= earlier.heard || its.Rest == own.Rest)
}

// tidySome is called once a second.
func (r *Relay) tidySome(now second) {
	if r.duty.Load() == nil { // Every line would seem to be a stray.
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.untidied) == 0 {
		r.untidied = slices.AppendSeq(make([]string, 0, len(r.lines)), maps.Keys(r.lines))
	}
	share := min(len(r.untidied), max(len(r.lines)/tidyRounds, 32*tidiedAtOnce))
	for names := range slices.Chunk(r.untidied[:share], tidiedAtOnce) {
		for _, name := range names {
			r.tidyLocked(name, now)
		}
		r.mu.Unlock() // Writes take their turn.
		r.mu.Lock()
	}
	r.untidied = r.untidied[share:]
	r.tellOfCrowdingLocked()
	if s := r.example; s != nil {
		r.example = nil
		r.evictionWarning.Do(func() {
			r.config.Logger.Warn("series are evicted, since a label of theirs keeps changing: drop it at the poller", "line", s.Line, "metric", s.Metric, "labels", s.Labels)
		})
	}
}

func (r *Relay) tidyLocked(name string, now second) {
	l := r.lines[name]
	if l.streams != nil || !l.abandoned(now, r.startedAt) {
		r.tidy(l, now)
		return
	}
	var numbers []uint64
	for _, s := range slices.Clone(l.series) {
		numbers = append(numbers, s.number)
		r.drop(s)
	}
	r.logDroppedLocked(numbers)
	delete(r.lines, name)
}

// abandoned reports whether a stray's poller has left it. If that happened after the line had left the relay, its states now change elsewhere.
// One from before the relay's start may have left, and its polls count as missed only since then.
func (l *line) abandoned(now, startedAt second) bool {
	last, polled, stopped, mayHaveLeft := l.left, 0, 0, l.left != 0
	for _, s := range l.series {
		last, mayHaveLeft = max(last, s.heard), mayHaveLeft || s.born < startedAt
		if s.polled() {
			polled++
		}
		if s.polled() && s.overdueSince(max(s.heard, startedAt), now) {
			stopped++
		}
	}
	return now.since(last) > strayFor || mayHaveLeft && polled > 0 && stopped == polled
}

// tidy drops a line's dead series.
func (h *shelf) tidy(l *line, now second) {
	crowded, keptFor := len(l.series) > mostTested || h.count > mostSeries/2, stoppedFor
	if crowded {
		keptFor = crowdedFor
	}
	if slices.ContainsFunc(l.series, func(s *series) bool { return s.stopped(now) }) {
		h.dropStopped(l, now, keptFor)
	}
	h.reviewReplaced(l, now)
	if crowded {
		h.thinRuns(l, now)
	}
	h.reviewCrowding(l, now)
}

func (h *shelf) dropStopped(l *line, now second, keptFor time.Duration) {
	for _, alike := range h.alike(l.series) {
		var dead []*series
		for _, s := range alike {
			isHeir := func(other *series) bool { return other.heard > s.heard && h.succeeds(other, s) }
			if s.stopped(now) && !h.takesTurns(s, alike) && (now.since(s.heard) > keptFor || slices.ContainsFunc(alike, isHeir)) {
				dead = append(dead, s)
			}
		}
		for _, s := range dead {
			if !h.isWitness(s, now) {
				h.drop(s)
			}
		}
	}
}

// alike groups series by their metrics and their declared labels. Each group keeps their order.
func (h *shelf) alike(all []*series) (groups [][]*series) {
	places, last := map[[2]string]int{}, [2]string{}
	at := -1
	for _, s := range all {
		if key := [2]string{s.Metric, string(h.identity(s).Part)}; at < 0 || key != last { // Most are like the one before.
			var known bool
			at, known = places[key]
			if !known {
				at, places[key], groups = len(groups), len(groups), append(groups, nil)
			}
			last = key
		}
		groups[at] = append(groups[at], s)
	}
	return groups
}

// takesTurns reports whether a series may be one word of a state that is given in a label. A link that flaps on a beat makes each word seem polled.
func (h *shelf) takesTurns(s *series, siblings []*series) bool {
	return !s.measured() && slices.ContainsFunc(siblings, func(other *series) bool {
		overlaps, apart := other.born < s.heard && s.born < other.heard, time.Duration(s.values[0].at-other.values[0].at).Abs()
		if !overlaps || apart <= time.Duration(s.step/8) {
			return false
		}
		own, its := h.identity(s), h.identity(other)
		return own.Part == its.Part && own.Poller == its.Poller && own.Rest != its.Rest
	})
}

// thinRuns evicts the middle of each long run of series that came one after another.
func (h *shelf) thinRuns(l *line, now second) {
	var silent []*series
	for _, s := range l.series {
		if now.since(s.heard) > crowdedFor {
			silent = append(silent, s)
		}
	}
	if len(silent) <= 2*runEnds {
		return
	}
	for _, alike := range h.alike(silent) {
		run := alike[:1]
		for _, s := range alike[1:] {
			if s.born > run[len(run)-1].heard {
				run = append(run, s)
			}
		}
		for i := runEnds; i < len(run)-runEnds; i++ {
			h.evict(run[i])
		}
	}
}

func (h *shelf) evict(s *series) {
	h.drop(s)
	h.evicted.Add(1)
	h.example = s
}

func (h *shelf) hasRoom(l *line) bool {
	stray := l == nil || l.streams == nil
	return h.count < mostSeries && (l == nil || len(l.series) < mostOfLine) && (!stray || h.strays < mostStrays)
}

// makeRoom reports whether a line, which may be nil, can have another series.
// It drops those that have stopped, and then the stalest of those that came when their metric had all that a collector tests.
func (h *shelf) makeRoom(l *line, now second) bool {
	if h.hasRoom(l) || l == nil {
		return h.hasRoom(l)
	}
	var untested []*series
	byMetric := map[string][]*series{}
	for _, s := range l.series {
		byMetric[s.Metric] = append(byMetric[s.Metric], s)
	}
	for _, siblings := range byMetric {
		tested := 0
		for _, s := range siblings {
			if s.stopped(now) && !h.takesTurns(s, siblings) {
				h.drop(s)
				continue
			}
			tested++
			if tested > mostTested {
				untested = append(untested, s)
			}
		}
	}
	slices.SortFunc(untested, func(a, b *series) int { return cmp.Or(cmp.Compare(a.heard, b.heard), cmp.Compare(a.number, b.number)) })
	if !h.hasRoom(l) {
		for _, s := range untested[:min(len(untested), evictedAtOnce)] {
			h.evict(s)
		}
	}
	return h.hasRoom(l)
}
