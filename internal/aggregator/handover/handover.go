// Package handover passes the baselines of faulty and blind lines from the
// collectors who saw them healthy to those who come later.
//
//  1. Each aggregator asks the committees that are linked to it about the lines
//     that [state.ActiveFaults] says are owed baselines.
//  2. It takes what a majority agree on (agree.go), and commits that to the log.
//  3. A collector that is new to such a line asks any aggregator, and is answered from the log.
//
// Nothing but step 2's commit needs to last. If an aggregator fails, the lines
// are still owed, and another asks.
package handover

import (
	"context"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A pace says how much one aggregator asks of one committee.
type pace struct {
	// every is how many windows pass between questions, and lines how many a question is about. They bound what a storm costs.
	every int64
	lines int
	// A line is asked about once it has been owed baselines for so many windows. Most faults and gaps are over sooner.
	faultyFor, blindFor int
	// Every so many questions, active faults are asked about again, since other metrics may have come to show them.
	refresh int64
}

// The pace is hurried while a change may be waiting for the answers.
var (
	calm    = pace{every: 32, lines: 16, faultyFor: state.RecoveryWindows, blindFor: state.RecoveryWindows, refresh: 12}
	hurried = pace{every: 8, lines: 64, faultyFor: 1, blindFor: 4, refresh: 4}
)

// The members have so many windows, and so much time, to answer. Each is asked
// with its next Status from this aggregator, which not every window brings.
const (
	answerWindows = 6
	answerTime    = 2 * wire.StatusDelay
)

// Config joins an Exchange to its aggregator.
type Config struct {
	Store *state.Store
	// ID is the aggregator's. It spreads the aggregators' questions over the windows.
	ID     uint64
	Submit func(context.Context, state.Command) ([]byte, error)
	// Yield waits until no window needs the processor.
	Yield  func(context.Context) error
	Logger *slog.Logger
}

// Exchange is one aggregator's part in handovers. It is safe for concurrent use.
type Exchange struct {
	Config
	mu    sync.Mutex
	polls map[int]*poll // by committee
}

// A poll is a question to a committee, and its answers so far.
type poll struct {
	question *wire.Handover
	head     *state.Head // as it was asked
	closes   time.Time
	// heard masks the seats that have answered, and answers holds what they said, by seat.
	heard   uint64
	answers []map[uint32]wire.Expected
}

// New returns an Exchange that asks nothing until it runs.
func New(config Config) *Exchange {
	return &Exchange{Config: config, polls: map[int]*poll{}}
}

// Run closes and opens polls after each window, until ctx ends.
func (x *Exchange) Run(ctx context.Context) {
	for last := int64(0); ; {
		head, err := x.Store.Await(ctx, func(h *state.Head) bool { return h.Current != nil && h.Faults != nil && h.Last != last })
		if err != nil || x.Yield(ctx) != nil {
			return
		}
		for _, command := range x.close(head) {
			// Whatever is lost here is still owed, and is asked for again.
			limited, cancel := context.WithTimeout(ctx, wire.Deadline)
			if _, err := x.Submit(limited, command); err != nil {
				x.Logger.Debug("baselines were not kept", "lines", len(command.Lines), "error", err)
			}
			cancel()
		}
		head = x.Store.Head()
		x.open(head, last)
		last = head.Last
	}
}

// open asks the committees whose turn has come since an earlier window.
func (x *Exchange) open(head *state.Head, since int64) {
	if head.Current == nil {
		return
	}
	pace := calm
	if head.Next != nil || head.Current.Change.Unfinished {
		pace = hurried
	}
	for c, committee := range head.Current.Committees {
		turn := func(window int64) int64 { return (window + int64(c) + int64(x.ID)*(pace.every/3+1)) / pace.every }
		if turn(head.Last) == turn(since) || head.Evacuating(c) {
			continue
		}
		asked := pace.wanted(head.Faults, committee.Lines, turn(head.Last))
		if len(asked) == 0 {
			continue
		}
		x.mu.Lock()
		if x.polls[c] == nil {
			x.polls[c] = &poll{
				question: &wire.Handover{Revision: head.Revision, Epoch: head.Current.Number, Window: head.Last, Asked: asked},
				head:     head, closes: time.Now().Add(answerWindows*head.Schedule.Window + answerTime), answers: make([]map[uint32]wire.Expected, len(committee.Members)),
			}
		}
		x.mu.Unlock()
	}
}

// wanted returns the positions to ask about, the most urgent first. Each kind
// starts at a random place, so that lines which get no answer do not keep others out.
func (p pace) wanted(faults *state.ActiveFaults, lines []uint32, turn int64) []uint32 {
	var faulty, blind, kept []uint32
	unwell := faults.Unwell()
	for position, line := range lines {
		if !unwell.Has(line) {
			continue
		}
		switch owed, active := faults.Owed(line), faults.Has(line); {
		case active && owed >= p.faultyFor:
			faulty = append(faulty, uint32(position))
		case owed >= p.blindFor:
			blind = append(blind, uint32(position))
		case active && owed == 0 && turn%p.refresh == 0:
			kept = append(kept, uint32(position))
		}
	}
	var asked []uint32
	for _, positions := range [][]uint32{faulty, blind, kept} {
		start := rand.IntN(max(1, len(positions)))
		asked = append(append(asked, positions[start:]...), positions[:start]...)
	}
	return asked[:min(len(asked), p.lines)]
}

// close ends the polls that are answered or out of time, and returns what they settled.
func (x *Exchange) close(head *state.Head) (commands []*state.KeepExpected) {
	for c, p := range x.snapshot() {
		if p.head.Revision == head.Revision && time.Now().Before(p.closes) && !p.answered(head, c) {
			continue
		}
		x.mu.Lock()
		delete(x.polls, c)
		x.mu.Unlock()
		for _, position := range p.question.Asked {
			expected, settled := p.result(head, c, position)
			if !settled {
				continue
			}
			i := slices.IndexFunc(commands, func(k *state.KeepExpected) bool { return k.Asked == p.head.Last })
			if i < 0 {
				i, commands = len(commands), append(commands, &state.KeepExpected{Revision: head.Revision, Asked: p.head.Last, Lines: map[uint32]wire.Expected{}})
			}
			commands[i].Lines[p.head.Current.Committees[c].Lines[position]] = expected
		}
	}
	return commands
}

// snapshot copies the polls, so that links need not wait while answers are merged.
func (x *Exchange) snapshot() map[int]*poll {
	x.mu.Lock()
	defer x.mu.Unlock()
	polls := make(map[int]*poll, len(x.polls))
	for c, p := range x.polls {
		twin := *p
		twin.answers, polls[c] = slices.Clone(p.answers), &twin
	}
	return polls
}

// answered reports whether more answers would add nothing.
func (p *poll) answered(head *state.Head, committee int) bool {
	return bits.OnesCount64(p.heard) == len(p.answers) || !slices.ContainsFunc(p.question.Asked, func(position uint32) bool {
		expected, _ := p.result(head, committee, position)
		return !expected.Complete
	})
}

// result returns what a poll found of one line. It settles nothing while the
// members who did not answer could have made up a majority that knows the line.
func (p *poll) result(head *state.Head, committee int, position uint32) (_ wire.Expected, settled bool) {
	if p.heard == 0 || p.head.Revision != head.Revision {
		return wire.Expected{}, false
	}
	var complete []wire.Expected
	silent, excluded := 0, head.Excluded(head.Current, committee)
	for seat, answers := range p.answers {
		switch answer, answered := answers[position]; {
		case excluded>>seat&1 == 1:
		case !answered:
			silent++
		case answer.Complete:
			complete = append(complete, answer)
		}
	}
	majority := head.Current.Merger.Need()
	return agree(complete, majority), len(complete) >= majority || len(complete)+silent < majority
}

// Question implements ingest.Handovers.
func (x *Exchange) Question(head *state.Head, collector uint32) *wire.Handover {
	x.mu.Lock()
	defer x.mu.Unlock()
	if p, _ := x.pollOf(head, collector); p != nil {
		return p.question
	}
	return nil
}

// pollOf returns the open poll of a collector's committee, and its seat. The caller holds the lock.
func (x *Exchange) pollOf(head *state.Head, collector uint32) (*poll, int) {
	if head.Current != nil {
		if c, seat, seated := head.Current.Seat(collector); seated && x.polls[c] != nil && x.polls[c].head.Revision == head.Revision {
			return x.polls[c], seat
		}
	}
	return nil, 0
}

// Take implements ingest.Handovers.
func (x *Exchange) Take(head *state.Head, collector uint32, message wire.Handover) *wire.Handover {
	if message.Revision != head.Revision {
		return nil
	}
	if len(message.Asked) > 0 {
		return x.answer(head, collector, message)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if p, seat := x.pollOf(head, collector); p != nil && message.Window == p.question.Window && p.heard>>seat&1 == 0 {
		p.heard, p.answers[seat] = p.heard|1<<seat, message.Answers
	}
	return nil
}

// answer tells a collector what the log holds of some of its own lines.
func (x *Exchange) answer(head *state.Head, collector uint32, question wire.Handover) *wire.Handover {
	active := head.Current
	if head.Next != nil && head.Next.Number == question.Epoch {
		active = head.Next
	}
	c, _, seated := active.Seat(collector)
	if !seated || active.Number != question.Epoch {
		return nil
	}
	own := active.Committees[c].Lines
	asked := slices.DeleteFunc(question.Asked, func(position uint32) bool { return int64(position) >= int64(len(own)) })
	lines := make([]uint32, len(asked))
	for i, position := range asked {
		lines[i] = own[position]
	}
	found, err := x.Store.Expected(head, lines)
	if err != nil {
		x.Logger.Warn("cannot read baselines", "error", err)
	}
	reply := question.Reply()
	for i, position := range asked {
		if expected, ok := found[lines[i]]; ok {
			reply.Answers[position] = expected
		}
	}
	return reply
}
