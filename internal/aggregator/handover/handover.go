// Package handover passes the baselines of faulty and blind lines from the
// collectors who saw them healthy to those who come later.
//
//  1. Each aggregator asks the committees that are linked to it about the lines
//     that [state.ActiveFaults] says are owed baselines. They take turns, but a
//     fault that lasts is asked about at once, before a crash can lose what they know.
//     If they are still learning the line, it is asked about again until they are warm.
//  2. It takes what a majority agree on (agree.go), and commits that to the log.
//  3. A collector that is new to such a line asks any aggregator, and is answered from the log.
//
// Healthy lines' baselines take the same steps when there is time, and are kept as a reserve (reserve.go).
// A learner is also told who accuses its lines (disputes.go).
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

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Out of turn, an aggregator looks at so many lasting faults in a window, and asks at most so many committees.
const mostLasting, mostUrgent = 1024, 16

// After an early answer it asks again every so many windows, until the collectors are warm.
const earlyEvery = 4

// An urgency says why a poll was opened. A poll replaces one of a lower urgency on its topic.
// Of those that are out of turn, only a complete result is kept.
type urgency int

const (
	forReserve urgency = iota
	afterEarly
	forLasting
	inTurn
)

// The members have so many windows, and so much time, to answer. Each is asked
// with its next Status from this aggregator, which not every window brings.
const (
	answerWindows = 6
	answerTime    = 2 * wire.StatusDelay
)

// Config joins an Exchange to its aggregator.
type Config struct {
	Store   *state.Store
	Reports *reports.Store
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
	polls map[topic]*poll
	// borrowed has other aggregators' reports, by committee, and wanted the committees of which more are needed.
	borrowed map[int]LastReports
	wanted   map[int]bool
	// early has the lines whose last answer here was early, and the window of its question. Only Run uses it.
	early map[uint32]int64
	// rounds says, by committee, how far the renewal of its reserves has come. Only Run uses it.
	rounds map[int]*round
}

// A topic has one poll at a time. Reserves have their own, or a fault that cannot be settled would keep them from being renewed.
type topic struct {
	committee int
	reserve   bool
}

// A poll is a question to a committee, and its answers so far.
type poll struct {
	question *wire.Handover
	head     *state.Head // as it was asked
	closes   time.Time
	urgency  urgency
	// heard masks the seats that have answered, and answers holds what they said, by seat.
	heard   uint64
	answers []map[uint32]wire.Expected
}

// New returns an Exchange that asks nothing until it runs.
func New(config Config) *Exchange {
	return &Exchange{
		Config: config, polls: map[topic]*poll{}, early: map[uint32]int64{}, rounds: map[int]*round{},
		borrowed: map[int]LastReports{}, wanted: map[int]bool{},
	}
}

// Run closes and opens polls after each window, until ctx ends.
func (x *Exchange) Run(ctx context.Context) {
	for last := int64(0); ; {
		head, err := x.Store.Await(ctx, func(h *state.Head) bool { return h.Current != nil && h.Faults != nil && h.Last != last })
		if err != nil || x.Yield(ctx) != nil {
			return
		}
		for _, command := range x.settle(head) {
			// Whatever is lost here is still owed, and is asked for again.
			limited, cancel := context.WithTimeout(ctx, wire.Deadline)
			if _, err := x.Submit(limited, command); err != nil {
				x.Logger.Debug("baselines were not kept", "error", err)
			}
			cancel()
		}
		head = x.Store.Head()
		if head.Current != nil {
			x.open(head, last)
			x.openUrgent(head)
			x.openReserves(head)
		}
		last = head.Last
	}
}

// open asks the committees whose turn has come since an earlier window.
func (x *Exchange) open(head *state.Head, since int64) {
	pace := calm
	if head.Next != nil || head.Current.Change.Unfinished {
		pace = hurried
	}
	for c, committee := range head.Current.Committees {
		turn := func(window int64) int64 { return (window + int64(c) + int64(x.ID)*(pace.every/3+1)) / pace.every }
		if turn(head.Last) != turn(since) {
			early := func(line uint32) bool {
				found, _ := x.Store.Expected(head, []uint32{line}) // An error shows when a collector asks.
				return found[line].Early || !found[line].Complete
			}
			x.ask(head, c, pace.wanted(head.Faults, committee.Lines, turn(head.Last)+int64(x.ID), early), inTurn)
		}
	}
}

// openUrgent asks about lasting faults, and then about those with early answers.
// It starts at a random line, so that those which get no answer do not keep others out.
func (x *Exchange) openUrgent(head *state.Head) {
	asked, seen := map[int][]uint32{}, 0
	committees := map[urgency][]int{}
	add := func(line uint32, why urgency) {
		if c, position, ok := head.Current.Position(line); ok && len(asked[c]) < calm.lines {
			if asked[c] = append(asked[c], position); len(asked[c]) == 1 {
				committees[why] = append(committees[why], c)
			}
		}
	}
	for line := range head.Faults.Lasting(rand.Uint32()) {
		add(line, forLasting)
		if seen++; seen == mostLasting {
			break
		}
	}
	for line, window := range x.early {
		if seen++; seen > mostLasting {
			break
		}
		switch {
		case head.Last-window < earlyEvery: // Its commit may not have reached this replica yet.
		case head.Faults.Has(line) && head.Faults.Kept(line):
			add(line, afterEarly)
		default:
			delete(x.early, line)
		}
	}
	opened := 0
	for _, why := range []urgency{forLasting, afterEarly} {
		for _, c := range committees[why] {
			if opened < mostUrgent && x.ask(head, c, asked[c], why) {
				opened++
			}
		}
	}
}

// ask opens a poll, unless the committee has one that is as urgent.
func (x *Exchange) ask(head *state.Head, committee int, positions []uint32, why urgency) (opened bool) {
	if len(positions) == 0 || head.Evacuating(committee) {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	about := topic{committee, why == forReserve}
	if p := x.polls[about]; p != nil && p.urgency >= why {
		return false
	}
	x.polls[about] = &poll{
		question: &wire.Handover{Revision: head.Revision, Epoch: head.Current.Number, Window: head.Last, Asked: positions, Reserve: about.reserve},
		head:     head, closes: time.Now().Add(answerWindows*head.Schedule.Window + answerTime), urgency: why,
		answers: make([]map[uint32]wire.Expected, len(head.Current.Committees[committee].Members)),
	}
	return true
}

// settle ends the polls that are over, and returns the commands that keep their results.
func (x *Exchange) settle(head *state.Head) (commands []state.Command) {
	for _, command := range x.close(head) {
		commands = append(commands, &state.ReplaceExpected{KeepExpected: *command})
	}
	if command := x.closeReserves(head); len(command.Lines) > 0 {
		commands = append(commands, &state.KeepReservesApart{KeepReserves: *command})
	}
	return commands
}

// close ends the polls about faulty and blind lines that are answered or out of time, and returns what they settled.
func (x *Exchange) close(head *state.Head) (commands []*state.KeepExpected) {
	for c, p := range x.snapshot(false) {
		if p.open(head) && !p.answered(head, c) {
			continue
		}
		x.end(topic{committee: c})
		for _, position := range p.question.Asked {
			expected, settled := p.result(head, c, position)
			line := p.head.Current.Committees[c].Lines[position]
			if _, was := x.early[line]; expected.Complete && !expected.Early {
				delete(x.early, line)
			} else if was || expected.Complete {
				x.early[line] = p.head.Last
			}
			if !expected.Complete && head.Faults.Kept(line) {
				expected, settled = x.withSecondFault(head, line, expected)
			}
			if !settled || p.urgency != inTurn && (!expected.Complete || expected.Early && head.Faults.Kept(line)) || x.holds(head, line, expected) {
				continue
			}
			i := slices.IndexFunc(commands, func(k *state.KeepExpected) bool { return k.Asked == p.head.Last })
			if i < 0 {
				i, commands = len(commands), append(commands, &state.KeepExpected{Revision: head.Revision, Asked: p.head.Last, Lines: map[uint32]wire.Expected{}})
			}
			commands[i].Lines[line] = expected
		}
	}
	return commands
}

// snapshot copies the polls about reserves, or the others, by committee, so that links need not wait while answers are merged.
func (x *Exchange) snapshot(reserve bool) map[int]*poll {
	x.mu.Lock()
	defer x.mu.Unlock()
	polls := make(map[int]*poll, len(x.polls))
	for about, p := range x.polls {
		if about.reserve == reserve {
			twin := *p
			twin.answers, polls[about.committee] = slices.Clone(p.answers), &twin
		}
	}
	return polls
}

func (x *Exchange) end(about topic) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.polls, about)
}

// open reports whether more answers may come.
func (p *poll) open(head *state.Head) bool {
	return p.head.Revision == head.Revision && time.Now().Before(p.closes) && bits.OnesCount64(p.heard) < len(p.answers)
}

// answered reports whether more answers would add nothing.
func (p *poll) answered(head *state.Head, committee int) bool {
	return !slices.ContainsFunc(p.question.Asked, func(position uint32) bool {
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
	complete, silent := p.said(head, committee, position)
	majority := head.Current.Merger.Need()
	return agree(complete, majority), len(complete) >= majority || len(complete)+silent < majority
}

// said returns the complete answers about one line, and how many members gave no answer.
func (p *poll) said(head *state.Head, committee int, position uint32) (complete []wire.Expected, silent int) {
	excluded := head.Excluded(head.Current, committee)
	for seat, answers := range p.answers {
		switch answer, answered := answers[position]; {
		case excluded>>seat&1 == 1:
		case !answered:
			silent++
		case answer.Complete:
			complete = append(complete, answer)
		}
	}
	return complete, silent
}

// Question implements ingest.Handovers.
func (x *Exchange) Question(head *state.Head, collector uint32) *wire.Handover {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, reserve := range []bool{false, true} {
		if p, _ := x.pollOf(head, collector, reserve); p != nil {
			return p.question
		}
	}
	return nil
}

// pollOf returns a poll that a collector has yet to answer, and its seat. The caller holds the lock.
func (x *Exchange) pollOf(head *state.Head, collector uint32, reserve bool) (*poll, int) {
	if head.Current != nil {
		c, seat, seated := head.Current.Seat(collector)
		if p := x.polls[topic{c, reserve}]; seated && p != nil && p.head.Revision == head.Revision && p.heard>>seat&1 == 0 {
			return p, seat
		}
	}
	return nil, 0
}

// Take implements ingest.Handovers.
func (x *Exchange) Take(head *state.Head, collector uint32, message wire.Handover) *wire.Handover {
	if message.Revision != head.Revision {
		return nil
	}
	if len(message.Asked) > 0 || message.Accusations != nil {
		return x.answer(head, collector, message)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if p, seat := x.pollOf(head, collector, message.Reserve); p != nil && message.Window == p.question.Window {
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
	c, seat, seated := active.Seat(collector)
	if !seated || active.Number != question.Epoch {
		return nil
	}
	own := active.Committees[c].Lines
	asked := slices.DeleteFunc(question.Asked, func(position uint32) bool { return int64(position) >= int64(len(own)) })
	lines := make([]uint32, len(asked))
	for i, position := range asked {
		lines[i] = own[position]
	}
	reply := question.Reply()
	if question.Accusations != nil {
		reply.Accusations = x.accusations(head, collector, active, c, question.Accusations.Accusers)
		return reply
	}
	members := checksum(active.Committees[c].Members)
	reserveOf := func(line uint32) (wire.Expected, bool) {
		reserve, ok := x.reserve(head, active, line)
		if reserve.Own = reserve.Members == members && reserve.Seats>>seat&1 == 1; reserve.Own {
			return ownLevels(reserve, seat), ok
		}
		return reserve.Expected, ok
	}
	if question.Reserve {
		for i, position := range asked {
			if reserve, ok := reserveOf(lines[i]); ok {
				reply.Answers[position] = reserve
			}
		}
		return reply
	}
	found, err := x.Store.Expected(head, lines)
	if err != nil {
		x.Logger.Warn("cannot read baselines", "error", err)
	}
	for i, position := range asked {
		if expected, ok := found[lines[i]]; err == nil {
			if expected, ok = tell(head, lines[i], expected, ok, reserveOf); ok {
				reply.Answers[position] = expected
			}
		}
	}
	return reply
}

// tell returns what a collector is told of a faulty or blind line, if anything. kept says that the log holds what is expected.
func tell(head *state.Head, line uint32, expected wire.Expected, kept bool, reserveOf func(uint32) (wire.Expected, bool)) (_ wire.Expected, ok bool) {
	faulty, mended := head.Faults.Has(line), head.Faults.Mended(line)
	expected.Well = mended && !head.Faults.Blind(line)
	unknown := !expected.Complete && len(expected.Baselines) == 0
	if unknown && needsNone(head, line) {
		return wire.Expected{Complete: true, Worked: expected.Worked}, true
	}
	if faulty && !unknown && !expected.Complete {
		reserve, _ := reserveOf(line)
		return narrowed(expected, reserve), kept
	}
	// The line may be alerting for a later fault, on a metric that an early answer lacks.
	lacking := expected.Complete && expected.Early && faulty && !mended
	expected.Complete = expected.Complete && !lacking
	if lacking || unknown && faulty {
		reserve, _ := reserveOf(line)
		if kept || orphaned(head, line) || len(reserve.Blamed) > 0 {
			expected = withReserve(expected, reserve)
		}
	}
	return expected, kept || expected.Earlier || len(expected.Blamed) > 0
}

// needsNone reports whether a line with no baselines in the log may be learnt afresh: it was
// well when it was last seen, and nobody is left to hand it over. Waiting for it to improve would never end.
func needsNone(head *state.Head, line uint32) bool {
	return head.Faults.Mended(line) && orphaned(head, line)
}

// orphaned reports whether a line's own collectors cannot judge it, and no others are coming.
func orphaned(head *state.Head, line uint32) bool { return head.Faults.Blind(line) && head.Next == nil }
