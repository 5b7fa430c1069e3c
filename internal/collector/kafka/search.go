package kafka

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/support/clock"
)

const (
	// The looks at growth may read growthShare bytes for each of the collector's own. The patrol gets what they leave, and patrolShare more.
	growthShare, patrolShare = 1.5, 0.5
	// blindRate is the patrol's bytes a second while nothing at all is heard.
	blindRate = 256 << 10
	// A sweep costs as much as an hour of a collector's own bytes, in a plant of 1,000 nodes. So there may be few.
	sweepEvery, sweepBurst = time.Hour, 4
)

// A search decides which partitions to look into. It has four ways, from the cheapest up:
//
//   - A hint is where a common hash would put one of the nodes. It is watched for as long as it is not followed.
//   - A partition that has grown busier is looked into, within a budget. That finds what comes late, or in a second partition.
//   - The patrol goes round all partitions for ever, within a budget. It finds what the others miss.
//   - A sweep looks into all partitions at once, when something has newly been missing for a poll, or many have grown.
//
// moves.go and dig.go add what a state that is sent only once needs.
// What can be missing is a node, if the keys name nodes, and otherwise a line.
type search struct {
	*Consumer
	layout  *layout
	relaid  bool // the partitions have just been found to have changed
	duty    Duty
	looks   map[int32]*look
	hints   map[int32]bool
	shunned map[int32]time.Time // until when each broker that failed is left alone
	poll    time.Duration       // the usual time between polls
	span    time.Duration       // of a look: a little over that

	paces        []pace // of each partition
	measuredAt   time.Time
	measuredOwn  int64 // the own bytes then
	growthCredit int64 // bytes that the looks at growth may read
	leftOver     int64 // bytes of a poll's share that they have not needed, for the patrol

	dig dig

	missing map[string]*absence
	sweeps  *rate.Limiter
	sweptAt time.Time
	// thorough says that the sweep goes on when all is found, since a node may have several keys.
	thorough bool
	// forGrowth says that it goes on whatever the keys are, since it looks for new ones.
	forGrowth bool
	// surveyed says that one such sweep has begun, in this run or an earlier one. Until then, keys that were found by luck may not be all.
	surveyed bool

	// nodesSince is when it got its nodes, or zero if that was before a restart. movedAt is when a key last changed partitions, until that is acted on.
	nodesSince, movedAt time.Time

	patrolAt int32
	credit   int64 // bytes that the patrol may read
	paidFor  int64 // the own bytes when it was last paid
	paidAt   time.Time
}

type absence struct {
	since time.Time
	heard bool // it was there before
	// These are the start and the span of the last sweep for it.
	sweptAt time.Time
	swept   time.Duration
}

// A census is what the followed partitions carry.
type census struct {
	// heard has the nodes or lines that have come, and says whether they still do.
	heard     map[string]bool
	byLine    bool
	intervals []time.Duration
	suffixes  map[string]bool // what keys have after a node's name
	hashes    map[int]bool    // those that explain a key's partition
	unhinted  bool            // some key's partition is explained by none
}

// severalKeys reports whether a node may have more than one key.
func (c *census) severalKeys() bool { return c.byLine || len(c.suffixes) > 1 || !c.suffixes[""] }

func newSearch(c *Consumer) *search {
	return &search{
		Consumer: c, looks: map[int32]*look{}, shunned: map[int32]time.Time{}, missing: map[string]*absence{},
		surveyed: c.Stats().Partitions > 0, paidAt: time.Now(),
	}
}

func (s *search) run(ctx context.Context) {
	var watch timeWatch
	for more := false; ctx.Err() == nil; {
		if !more {
			_ = clock.Sleep(ctx, tick) // The loop ends with ctx.
		}
		if more = false; s.host.Ready() && s.Consumer.layout.Load() != nil {
			if watch.wentBack(s.host.Now()) {
				*s = *newSearch(s.Consumer)
			}
			s.plan(s.host.Now())
			s.measure(ctx, s.host.Now())
			more = s.read(ctx)
			more = s.digOn(ctx) || more
		}
	}
}

func (s *search) plan(now time.Time) {
	duty, l := s.host.Duty(), s.Consumer.layout.Load()
	s.relaid = s.layout != nil && (l.id != s.layout.id || len(l.leaders) != len(s.layout.leaders))
	if s.layout == nil || s.relaid {
		clear(s.looks)
		clear(s.missing)
		s.sweeps, s.paces = nil, make([]pace, len(l.leaders))
	}
	if s.relaid {
		s.movedAt = now
	}
	if s.layout == nil && !s.surveyed || s.layout != nil && !maps.Equal(duty.Nodes, s.duty.Nodes) {
		s.nodesSince = now
	}
	afresh := s.sweeps == nil || !maps.Equal(duty.Nodes, s.duty.Nodes)
	if afresh {
		s.sweeps = rate.NewLimiter(rate.Every(sweepEvery), sweepBurst)
	}
	newStates := duty.Generation != s.duty.Generation && len(duty.OnChange) > 0
	if s.duty, s.layout = duty, l; afresh || newStates {
		s.beginDig()
	}
	found := s.takeCensus(now)
	s.poll = max(duty.Window, time.Second)
	if slices.Sort(found.intervals); len(found.intervals) > 0 {
		s.poll = max(s.poll, found.intervals[len(found.intervals)/2])
	}
	s.span = s.poll + s.poll/5
	s.noteMissing(&found, now)
	s.hint(&found)
	s.aimDig(&found)
	s.sweep(&found, now)
	s.sweepAfterMove(&found, now)
	s.pay(&found)
	s.lookAtGrowth()
	s.patrol()
}

func (s *search) takeCensus(now time.Time) census {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.prune(&s.duty, now); s.keyless(now) {
		s.keyLog.Do(func() {
			s.logger.Warn("Kafka records have no key, so this collector reads the whole topic: give each its node's name")
		})
		for number := range int32(len(s.layout.leaders)) {
			if p := s.partitions[number]; p != nil {
				p.Unnamed = true
			} else {
				s.open(number).anyway = true
			}
		}
	}
	found := census{heard: map[string]bool{}, byLine: len(s.duty.Nodes) == 0, suffixes: map[string]bool{}, hashes: map[int]bool{}}
	for _, p := range s.partitions {
		found.byLine, found.unhinted = found.byLine || p.Unnamed, found.unhinted || p.Unnamed
	}
	for number, p := range s.partitions {
		count := func(name string, h *hearing) {
			found.heard[name] = found.heard[name] || !p.silent(h, s.duty.Window)
			found.intervals = append(found.intervals, h.Interval)
		}
		for key, h := range p.Keys {
			node := string(s.duty.nodeOf([]byte(key)))
			found.suffixes[key[len(node):]] = true
			explained := false
			for i, hash := range hashes {
				if hash([]byte(key), max(1, p.Among)) == int(number) {
					found.hashes[i], explained = true, true
				}
			}
			if found.unhinted = found.unhinted || !explained; !found.byLine {
				count(node, h)
			}
		}
		if found.byLine {
			for line, here := range p.Lines {
				count(line, here.line)
			}
		}
	}
	return found
}

func (s *search) noteMissing(found *census, now time.Time) {
	wanted, missing := maps.Keys(s.duty.Nodes), map[string]*absence{}
	if found.byLine {
		wanted = maps.Keys(s.duty.Lines)
	}
	for name := range wanted {
		if comes, came := found.heard[name]; !comes {
			missing[name] = cmp.Or(s.missing[name], &absence{since: now, heard: came})
		}
	}
	s.missing = missing
}

// hint tries every hash until something is heard, and then only those that are in use.
func (s *search) hint(found *census) {
	s.hints = map[int32]bool{}
	suffixes := found.suffixes
	if len(found.heard) == 0 {
		suffixes = map[string]bool{"": true}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, hash := range hashes {
		if len(found.heard) > 0 && !found.hashes[i] {
			continue
		}
		for node := range s.duty.Nodes {
			for suffix := range suffixes {
				if number := int32(hash([]byte(node+suffix), len(s.layout.leaders))); s.partitions[number] == nil {
					s.hints[number] = true
					s.open(number)
				}
			}
		}
	}
}

func (s *search) sweep(found *census, now time.Time) {
	severalKeys, grown := found.severalKeys(), s.manyGrown()
	due := grown || severalKeys && len(found.heard) > 0 && !s.surveyed
	for _, a := range s.missing {
		// A sweep is worth repeating if polls have turned out to be slower than it allowed for.
		due = due || now.Sub(a.since) >= s.span && s.span > 2*a.swept
	}
	if due && s.sweeps.Allow() {
		s.logger.Info("searching the whole Kafka topic", "missing", len(s.missing), "such_as", slices.Sorted(maps.Keys(s.missing))[:min(3, len(s.missing))])
		s.sweptAt, s.thorough, s.surveyed = now, !s.surveyed, true
		if s.forGrowth = grown; grown {
			clear(s.paces)
		}
		for number := range int32(len(s.layout.leaders)) {
			if s.open(number).purpose != forMove {
				s.looks[number] = &look{purpose: forSweep} // One that is open may have passed over records without parsing them.
			}
		}
	}
	sought := false
	for _, a := range s.missing {
		if now.Sub(s.sweptAt) < s.span && s.span > 2*a.swept { // A sweep that has just begun serves for this one too.
			a.swept, a.sweptAt, s.thorough = s.span, s.sweptAt, s.thorough || !a.heard
		}
		sought = sought || a.sweptAt.Equal(s.sweptAt)
	}
	if !sought && !s.forGrowth && (!s.thorough || !severalKeys) {
		maps.DeleteFunc(s.looks, func(number int32, k *look) bool { return k.purpose == forSweep && !s.hints[number] })
	}
}

// pay gives the budgets their shares of what has been read since it was last called.
func (s *search) pay(found *census) {
	own := s.ownBytes.Load()
	earned, share := float64(own-s.paidFor), patrolShare
	if len(s.missing) > 0 && !slices.Contains(slices.Collect(maps.Values(found.heard)), true) {
		earned, share = blindRate*time.Since(s.paidAt).Seconds(), 1
	}
	if s.paidFor, s.paidAt = own, time.Now(); earned > 0 {
		s.credit = min(s.credit, 0) + int64(share*earned) + s.leftOver
		s.growthCredit, s.leftOver = s.growthCredit+int64(growthShare*earned), 0
	}
}

// patrol opens one look at a time, once the last is paid for. Credit is not saved up.
func (s *search) patrol() {
	if s.credit > 0 {
		s.patrolAt = (s.patrolAt + 1) % int32(len(s.layout.leaders))
		if s.open(s.patrolAt).purpose == forHint {
			s.looks[s.patrolAt] = &look{purpose: forPatrol}
		}
	}
}
