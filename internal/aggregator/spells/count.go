package spells

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// Level is what a report has a row for.
type Level string

// The levels.
const (
	ByRegion Level = "region"
	ByNode   Level = "node"
	ByPort   Level = "port"
	ByLine   Level = "line"
)

// Query asks for the time from From up to To, to the millisecond.
type Query struct {
	From, To time.Time
	By       Level
	// Within keeps only the time that lines spent in a place. It may name a line only with ByLine.
	Within incident.Place
}

func (q Query) period() span { return span{q.From.UnixMilli(), q.To.UnixMilli()} }

// ErrTooLong refuses a period whose sums would overflow, which for 20 million lines is 14 years, or whose silences are too much to hold.
var ErrTooLong = errors.New("the period is too long")

// Count makes a report of the lines that were in the inventory at some time of a period.
// If no window of the period is kept, those are the lines of the next one that is.
func (l Ledger) Count(ctx context.Context, q Query) (*Report, error) {
	for {
		head := l.Store.Head()
		t, err := l.tally(ctx, head, q)
		switch {
		case l.Store.Head().Trimmed != head.Trimmed: // Some chapter or epoch may have gone from under it.
		case err != nil:
			return nil, err
		default:
			return t.report(q), nil
		}
	}
}

func (l Ledger) tally(ctx context.Context, head *state.Head, q Query) (*tally, error) {
	if q.period().length() > math.MaxInt64/int64(head.Current.Inventory.Len()+1) {
		return nil, fmt.Errorf("%w for so many lines", ErrTooLong)
	}
	next, epoch, err := startAt(l.Store, head, head.Schedule.At(q.From))
	if err != nil {
		return nil, err
	}
	silences, err := l.silences(ctx, head, q)
	if err != nil {
		return nil, err
	}
	if l.Charge != nil {
		defer l.Charge(silences.size())()
	}
	t := newTally(q, head.Schedule, epoch.Inventory, head.Current.Inventory, silences)
	t.dark.add(span{t.period.from, t.start(next)})
	source := chapters{l, &writer{store: l.Store, chapter: chapter{from: next, to: next}, epoch: epoch}}
	for end := min(head.Last, head.Schedule.At(q.To.Add(-time.Millisecond))) + 1; next < end; {
		c, err := source.covering(ctx, next, end)
		if err == nil {
			err = t.add(c, next)
		}
		if next = c.to; err != nil {
			return nil, err
		}
	}
	t.dark.add(span{t.start(head.Last + 1), t.period.to})
	return t, t.finish(func() error { return l.Yield(ctx) })
}

// chapters gives a report those that are stored, and writes the others.
type chapters struct {
	Ledger
	writer *writer
}

// covering returns a chapter that has a window. It reads no window from end on.
func (s *chapters) covering(ctx context.Context, window, end int64) (c chapter, err error) {
	stored, err := s.Store.Chapter(window)
	if stored != nil {
		c, err = decodeChapter(stored)
	}
	if err != nil || stored != nil && c.from <= window {
		c.to = min(c.to, end)
		return c, cmp.Or(err, s.Yield(ctx))
	}
	if s.writer.to != window {
		s.writer, err = newWriter(s.Store, window)
	}
	for err == nil && s.writer.to < end && !s.writer.full() {
		err = s.step(ctx, s.writer)
	}
	return s.writer.finish(), err
}

// Report has its rows with the most faulty time first, then the most unmeasured, and otherwise as the inventory has them.
type Report struct {
	// Whole is the sum of the rows.
	Whole Times
	order []uint32
	times func(row uint32) Times
	name  func(row uint32) incident.Place
}

// Len returns the number of rows.
func (r *Report) Len() int { return len(r.order) }

// Row returns one of them. A line has one for each place that it had in the period.
func (r *Report) Row(i int) (incident.Place, Times) { return r.name(r.order[i]), r.times(r.order[i]) }

func (t *tally) report(q Query) *Report {
	var r *Report
	unmeasured, faulty := func(row uint32) int64 { return t.places[row].Unmeasured }, func(row uint32) int64 { return t.places[row].Faulty }
	if q.By == ByLine {
		r, unmeasured, faulty = t.lineRows(), t.rows.unmeasuredIn, t.rows.faultyIn
	} else {
		r = t.placeRows(q.By)
	}
	for _, row := range r.order {
		r.Whole.add(r.times(row))
	}
	order, spare := sortDescending(r.order, nil, unmeasured)
	r.order, _ = sortDescending(order, spare, faulty)
	return r
}

func (t *tally) lineRows() *Report {
	return &Report{order: t.rows.inOrder(), times: t.rows.times, name: func(row uint32) incident.Place {
		at := t.rows.subject(row)
		return t.name(at.place, t.names.Name(at.line))
	}}
}

// placeRows numbers each row by the first port in it, and sums it there.
func (t *tally) placeRows(by Level) *Report {
	r := &Report{times: func(row uint32) Times { return t.places[row].Times }, name: func(row uint32) incident.Place {
		place := t.name(row, "")
		if by != ByPort {
			place.Port = ""
		}
		if by == ByRegion {
			place.Node = ""
		}
		return place
	}}
	rowOf := map[incident.Place]uint32{}
	for id, at := range t.places {
		if !at.wanted || at.Times == (Times{}) {
			continue
		}
		place := r.name(uint32(id))
		if row, found := rowOf[place]; found {
			t.places[row].add(at.Times)
			continue
		}
		r.order = append(r.order, uint32(id))
		if by != ByPort {
			rowOf[place] = uint32(id)
		}
	}
	return r
}
