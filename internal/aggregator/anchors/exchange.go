// Package anchors keeps the log's anchors up to date, and tells them to collectors. See package anchor.
//
//  1. An aggregator polls the committees that report to it. Each member says which of its lines have moved since it last gave them.
//  2. It asks all the members for those lines, in passes (poll.go). A line whose fault lasts is asked about out of turn.
//  3. It takes what a majority agree on (agree.go), and commits the anchors that have moved.
//  4. A collector that is new to a line asks any aggregator, and is answered from the log.
//
// An anchor is written again only when its level has moved by a quarter of its tolerance, or other members have measured it.
// A level that no collector could check becomes an anchor only if every member of the committee answers, and none knows of a fault.
//
// Only the commit needs to last. An aggregator that takes a committee over asks about all its lines.
package anchors

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Config joins an Exchange to its aggregator.
type Config struct {
	Store  *state.Store
	Submit func(context.Context, state.Command) ([]byte, error)
	// Yield waits until no window needs the processor.
	Yield  func(context.Context) error
	Logger *slog.Logger
}

// Exchange is one aggregator's part in that. It is safe for concurrent use.
type Exchange struct {
	Config
	mu    sync.Mutex
	polls map[int]*poll // by committee

	// Only Run uses these.
	offers offers
	turns  map[int]*turn     // by committee
	unmet  map[uint32]uint64 // by line: the seats whose last offers had a series that was not stored
	due    []bool            // by line: it is to be asked about
}

// New returns an Exchange that asks nothing until it runs.
func New(config Config) *Exchange {
	return &Exchange{Config: config, polls: map[int]*poll{}, turns: map[int]*turn{}, unmet: map[uint32]uint64{}}
}

// Run closes and opens polls after each window, until ctx ends.
func (x *Exchange) Run(ctx context.Context) {
	for last, migrated := int64(0), false; ; {
		head, err := x.Store.Await(ctx, func(h *state.Head) bool { return h.Current != nil && h.Faults != nil && h.Last != last })
		if err != nil {
			return
		}
		if migrated = migrated || x.migrate(ctx); migrated {
			x.closePolls(ctx, head)
			head = x.Store.Head()
			x.openPolls(head)
		}
		last = head.Last
	}
}

// migrate converts the baselines that an earlier release stored, and reports whether none is left.
func (x *Exchange) migrate(ctx context.Context) bool {
	for {
		if done, err := x.Store.Migrated(); done || err != nil || !x.commit(ctx, &state.MigrateBaselines{}) {
			return done && err == nil
		}
	}
}

func (x *Exchange) commit(ctx context.Context, command state.Command) bool {
	err := x.Yield(ctx)
	if err == nil {
		limited, cancel := context.WithTimeout(ctx, wire.Deadline)
		defer cancel()
		_, err = x.Submit(limited, command)
	}
	if err != nil {
		x.Logger.Debug("anchors were not stored", "error", err)
	}
	return err == nil
}

// Question implements ingest.Anchors.
func (x *Exchange) Question(head *state.Head, collector uint32) *wire.Anchors {
	x.mu.Lock()
	defer x.mu.Unlock()
	if p, _ := x.pollOf(head, collector); p != nil {
		return p.question
	}
	return nil
}

// pollOf returns a poll that a collector has yet to answer, and its seat. The caller holds the lock.
func (x *Exchange) pollOf(head *state.Head, collector uint32) (*poll, int) {
	if head.Current != nil {
		c, seat, seated := head.Current.Seat(collector)
		if p := x.polls[c]; seated && p != nil && p.revision == head.Revision && p.answers[seat] == nil {
			return p, seat
		}
	}
	return nil, 0
}

// Take implements ingest.Anchors.
func (x *Exchange) Take(head *state.Head, collector uint32, message wire.Anchors) *wire.Anchors {
	switch {
	case message.Revision < head.Revision || message.Revision >= head.NextRevision():
		return nil
	case !message.Poll:
		return x.answer(head, collector, message)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if p, seat := x.pollOf(head, collector); p != nil && message.Window == p.question.Window {
		p.answers[seat] = &message
	}
	return nil
}

// answer tells a collector what the log holds of some of its own lines.
func (x *Exchange) answer(head *state.Head, collector uint32, question wire.Anchors) *wire.Anchors {
	own, measurers, known := listOf(head.Current, collector, question.Epoch)
	if !known {
		own, measurers, known = listOf(head.Next, collector, question.Epoch)
	}
	if !known {
		return nil
	}
	asked := slices.DeleteFunc(question.Asked, func(position uint32) bool { return int64(position) >= int64(len(own)) })
	found, err := x.Store.Anchors(head, linesAt(own, asked))
	if err != nil {
		x.Logger.Warn("cannot read anchors", "error", err)
		return nil
	}
	var pack anchor.Pack
	for i, line := range found {
		if line.Number = asked[i]; line.Measurers == measurers {
			line.Past |= anchor.Familiar
		}
		pack.Add(line, math.MaxInt)
	}
	reply := question.Reply()
	reply.Lines = pack.Bytes()
	return reply
}

// listOf returns the lines that a collector has in an epoch, which may be nil, at some revision of its committee.
func listOf(active *state.ActiveEpoch, collector uint32, revision uint64) (lines []uint32, measurers uint16, known bool) {
	if active != nil {
		if c, _, seated := active.Seat(collector); seated {
			lines, known = active.LinesAt(c, revision)
			return lines, active.Measurers(c), known
		}
	}
	return nil, 0, false
}

func linesAt(lines, positions []uint32) []uint32 {
	found := make([]uint32, len(positions))
	for i, position := range positions {
		found[i] = lines[position]
	}
	return found
}
