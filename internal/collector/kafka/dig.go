package kafka

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// freeDig is how many bytes a dig reads at once. It goes on only while a line lacks a state, with a byte for each of the collector's own.
const freeDig = 32 << 20

// mostSuffixes bounds how many endings of keys a dig learns.
const mostSuffixes = 16

// A dig searches the topic's past for states, since a key that carries nothing else may have no recent record to be found by.
// It reads whole partitions, those with the fewest records first. Other nodes' keys show what may follow a node's name,
// such as a subscription. The partitions that such keys of its own nodes would be in are also read, at the pace of a followed one's past.
type dig struct {
	suffixes map[string]bool
	likely   map[int32]bool
	unsized  map[int32]bool
	left     map[int32]*span
	// The dig may read on while spent is under freeDig, plus the own bytes since it began at ownBefore.
	spent, ownBefore int64
}

func (s *search) beginDig() {
	s.dig = dig{suffixes: map[string]bool{}, unsized: map[int32]bool{}, left: map[int32]*span{}, ownBefore: s.ownBytes.Load()}
	for number := range int32(len(s.layout.leaders)) {
		s.dig.unsized[number] = true
	}
}

// aimDig finds the likely partitions, by the hashes that are in use.
func (s *search) aimDig(found *census) {
	s.dig.likely = map[int32]bool{}
	for i := range found.hashes {
		for node := range s.duty.Nodes {
			for suffix := range s.dig.suffixes {
				s.dig.likely[int32(hashes[i]([]byte(node+suffix), len(s.layout.leaders)))] = true
			}
		}
	}
}

// digOn reads one more answer, and reports whether it could.
func (s *search) digOn(ctx context.Context) (more bool) {
	d := &s.dig
	unpaid := d.spent >= freeDig+s.ownBytes.Load()-d.ownBefore
	if d.spent >= freeDig && !s.duty.LacksStates {
		return false
	}
	s.sizeDig(ctx)
	numbers := slices.DeleteFunc(slices.Sorted(maps.Keys(d.left)), func(number int32) bool { return !s.mayAsk(s.layout.leader(number)) })
	if unpaid {
		numbers = slices.DeleteFunc(numbers, func(number int32) bool { return !d.likely[number] })
	}
	if len(numbers) == 0 || unpaid && !s.pastPace.AllowN(time.Now(), fetchBytes) {
		return false
	}
	number := slices.MinFunc(numbers, func(a, b int32) int { return cmp.Compare(d.left[a].to-d.left[a].from, d.left[b].to-d.left[b].from) })
	s.ask(ctx, []int32{number}, func(leader int32, _ []int32) error {
		left := d.left[number]
		chunks, err := s.searching.fetch(ctx, s.layout, leader, map[int32]cursor{number: {Offset: left.from}}, 0)
		got, answered := chunks[number]
		if errors.Is(got.err, kerr.OffsetOutOfRange) {
			d.unsized[number] = true
			return nil
		}
		if more = answered && got.err == nil; more {
			if !unpaid {
				d.spent += int64(len(got.batches))
			}
			if s.spotStates(number, got, left) || left.from >= left.to || len(got.batches) == 0 {
				delete(d.left, number)
			}
		}
		return cmp.Or(err, got.err)
	})
	return more
}

func (s *search) sizeDig(ctx context.Context) {
	s.ask(ctx, slices.Collect(maps.Keys(s.dig.unsized)), func(leader int32, numbers []int32) error {
		starts, err := s.searching.offsets(ctx, leader, numbers, theStart)
		ends, failure := s.searching.offsets(ctx, leader, slices.Collect(maps.Keys(starts)), theEnd)
		for number, end := range ends {
			delete(s.dig.unsized, number)
			if delete(s.dig.left, number); starts[number] < end {
				s.dig.left[number] = &span{from: starts[number], to: end}
			}
		}
		return cmp.Or(err, failure)
	})
}

// spotStates reads a chunk, and reports whether nothing more need be dug for in its partition.
// One with a state of one of the lines is followed, and its past is read as far back as that state.
// As a backlog, days of records would blind lines whose states may long since have moved elsewhere.
func (s *search) spotStates(number int32, got chunk, left *span) (done bool) {
	spotter := lineSpotter{wanted: func(series *feed.Series) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.duty.hasLine(series.Line) && s.isState(series, &s.duty)
	}}
	s.mu.Lock()
	p := s.partitions[number]
	done = p != nil && p.Unnamed
	s.mu.Unlock()
	reader := feed.NewRecordReader(s.config.Format, s.config.Naming, &spotter)
	left.from = s.searching.eachRecord(got, left.from, func(r *record) {
		if at := bytes.IndexByte(r.key, ':'); at >= 0 && len(r.key) <= longestName && len(s.dig.suffixes) < mostSuffixes {
			s.dig.suffixes[string(r.key[at:])] = true
		}
		named := s.duty.nodeOf(r.key) != nil
		if done || named && p != nil {
			return
		}
		_ = reader.Read(r.value, r.time()) // A bad record is for its own collectors to count.
		if reader.Flush(); spotter.spotted {
			p = s.followFrom(number, got.end, got.end, r.key)
			s.mu.Lock()
			p.stateAt = new(r.offset)
			s.mu.Unlock()
			done, spotter.spotted = !named, false
		}
	}, func(int64, error) {})
	return done
}
