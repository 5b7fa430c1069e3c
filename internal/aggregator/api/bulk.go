package api

import (
	"context"
	"weak"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A list of millions of lines takes core-seconds to render, and after an outage readers ask for several of each window that was missed.
// Those are made one at a time, and wait between their parts while a set needs the cores.

// bulkItems is the length from which a list takes over about 10 ms.
const bulkItems = 1 << 18

// A list is one of a window's, which is yet to be read.
type list struct {
	// length returns about how many items it has, for much less than a read costs. It is nil if nothing may come before the list.
	length func() int
	read   func() (document, error)
}

// counted returns a list's length by its window's record, or 0 if there is none.
func (s *server) counted(number int64, count func(wire.Summary) int) func() int {
	return func() (length int) {
		_ = s.Store.Summaries(number, number+1, false, func(summary wire.Summary) bool { // The read gives the error.
			length = count(summary)
			return false
		})
		return length
	}
}

// onceOverdue is for a list of alerts, which is urgent until its window's deadline.
func (s *server) onceOverdue(number int64, length func() int) func() int {
	if s.Store.Head().Schedule.Overdue(number, s.Cluster.Now()) {
		return length
	}
	return nil
}

func alertLines(summary wire.Summary) int { return summary.AlertLines }
func blindLines(summary wire.Summary) int { return summary.BlindLines }
func offLines(summary wire.Summary) int   { return summary.Link.OffLines }

// bulkBody renders a long list in its turn. Each caller queues by itself, so one that gives up leaves no work behind.
func (s *server) bulkBody(ctx context.Context, key bodyKey, read func() (document, error)) (*body, error) {
	giveWay := func() { _ = s.Yield(context.WithoutCancel(ctx)) } // Others may be waiting for the same list.
	b, err := inTurn(ctx, s.bulk, func() (*body, error) {
		return s.bodies.get(key, func() (*body, error) {
			giveWay()
			d, err := read()
			if err != nil {
				return nil, err
			}
			d.giveWay = giveWay
			return s.everyLine.render(d, key.encoding)
		})
	})
	return b, s.explain(key.number, err)
}

// everyLine is the last rendering of all an epoch's lines, for as long as some window's list has it. It needs the turn for long lists.
type everyLine struct {
	epoch uint64
	body  weak.Pointer[body]
}

// render shares the lines of an epoch among the windows that list them all, as each that was deferred does twice.
func (e *everyLine) render(d document, want encoding) (*body, error) {
	if d.allOf == nil || want != zstandard { // Only its frames may be concatenated.
		return d.filledAndRendered(want)
	}
	lines := e.body.Value()
	if lines == nil || e.epoch != d.allOf.epoch {
		headless := d
		headless.head = nil
		var err error
		if lines, err = headless.filledAndRendered(want); err != nil {
			return nil, err
		}
		e.epoch, e.body = d.allOf.epoch, weak.Make(lines)
	}
	head := frameOf(d.head)
	return &body{
		encoding: want, parts: append([][]byte{head}, lines.parts...), sharing: lines,
		size: len(head) + lines.size, plainSize: len(d.head) + lines.plainSize,
	}, nil
}

// epochLines stands for the items of a document that lists all of an epoch's lines.
type epochLines struct {
	epoch uint64
	read  func() (document, error)
}

// allLines is lineList for all the lines of an epoch, which are read only if they must be.
func (s *server) allLines(window int64, epoch uint64) document {
	d := lineList(window, true, nil, nil)
	d.allOf = &epochLines{epoch, func() (document, error) {
		lines, err := s.Store.LinesIn(epoch)
		return lineList(window, true, lines, s.Store.Head().Current.Inventory), err
	}}
	return d
}

// filledAndRendered is render, for a document that may stand for all of an epoch's lines.
func (d document) filledAndRendered(want encoding) (*body, error) {
	if d.allOf != nil {
		full, err := d.allOf.read()
		if err != nil {
			return nil, err
		}
		d.items, d.appendItem = full.items, full.appendItem
	}
	return d.render(want), nil
}
