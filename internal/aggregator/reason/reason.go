// Package reason finds out why a line alerted: the metric, its value and what was expected.
//
// Reports carry no reasons, so a window costs nothing more. Collectors keep theirs, and are
// asked only when a line begins to alert (keep.go), an incident opens or somebody reads a line's evidence:
//
//  1. The aggregator that wants to know asks one of the committee's owners, and the others if that one is slow or misses a member.
//  2. Each asks the members that are linked to it. For a JSON reporter, which cannot
//     be asked, it answers from what came with the report.
//  3. The first takes what a majority say (agree.go).
//
// Neither waits long for the rest once a majority agree, so a silent liar costs little time.
//
// A line's graph is fetched by the same path (graph.go), and joined in median.go.
//
// A member is silent if it has no point for that time, is quarantined, or gives no valid answer in 1.5 s. So is a JSON
// reporter. The median is then a range, which holds the whole committee's median whatever
// the silent would say. If most members are honest and answer, it is within what they measured. Liars cannot add a metric.
// Up to 32 earlier committees fill in a moved line's past, unless they were evacuated.
//
// To keep reasons, the leader asks about 64 lines a window, or one in 32,000 if that is more, newest first. It asks again
// every 8,640 windows. Collectors remember for 360 windows at most, and for only a few if all their lines fail.
package reason

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// patience is how long an owner waits for its collectors, and grace how long anybody does once a majority agree.
	patience = 500 * time.Millisecond
	grace    = 30 * time.Millisecond
	// headStart is how long the first owner is asked alone. It usually reaches every member, and the others would ask each again.
	headStart = 100 * time.Millisecond
	// toldBytes bounds the reasons that are held for all JSON reporters. Each has an equal share.
	toldBytes = 64 << 20
)

const call peer.Method[Question, Answers] = "why"

// Question asks some of a line's collectors why it was an outlier in a window.
type Question struct {
	Window     int64
	Line       string
	Collectors []uint32
	// Majority is how many of the line's whole committee make one.
	Majority int
	// Patience is how long they are waited for, if that is longer than usual.
	Patience time.Duration
	// OfCause says that a majority's reason does not settle it while their cause is open.
	OfCause bool
}

func (q Question) patience() time.Duration { return max(q.Patience, patience) }

// Answers is keyed by collector. One that answered that it has no reason has an empty list.
type Answers map[uint32][]wire.Reason

// Send passes a frame to those of the collectors that are linked here, and returns them. It must not block.
type Send func(frame []byte, collectors []uint32) (linked []uint32)

// Asker is one aggregator's part. It is safe for concurrent use.
type Asker struct {
	mesh *peer.Mesh
	send Send

	mu     sync.Mutex
	lastID uint64
	open   map[uint64]*inquiry
	told   map[uint32]*wire.RecentReasons // by collector
}

// An inquiry is a question to this aggregator's collectors.
type inquiry struct {
	awaited map[uint32]bool
	hear    func(reply)
}

// A reply is one collector's reasons, or its graph.
type reply struct {
	collector uint32
	reasons   []wire.Reason
	graph     []byte
}

// New returns an Asker. Call it before the mesh is in use.
func New(mesh *peer.Mesh, send Send) *Asker {
	a := &Asker{mesh: mesh, send: send, open: map[uint64]*inquiry{}, told: map[uint32]*wire.RecentReasons{}}
	call.Serve(mesh, a.askCollectors)
	graphCall.Serve(mesh, a.askForGraphs)
	return a
}

// Ask puts a question through some aggregators, and returns the majority's reason, or none.
func (a *Asker) Ask(ctx context.Context, aggregators []uint64, q Question) wire.Reason {
	return agree(a.gather(ctx, aggregators, q), q.Majority)
}

// AskInTurn is Ask for a reason that nobody waits for. The other aggregators, which would ask most
// members again, are asked only if the first one's answers settle nothing.
func (a *Asker) AskInTurn(ctx context.Context, aggregators []uint64, q Question) wire.Reason {
	if len(aggregators) == 0 || len(q.Collectors) < q.Majority {
		return wire.Reason{}
	}
	answers := Answers{}
	maps.Copy(answers, a.through(ctx, aggregators[0], q))
	if len(answers) < len(q.Collectors) && !q.settled(answers) {
		maps.Copy(answers, a.gather(ctx, aggregators[1:], q))
	}
	return agree(answers, q.Majority)
}

// through returns the answers that one aggregator gets in time, if any.
func (a *Asker) through(ctx context.Context, aggregator uint64, q Question) Answers {
	ctx, cancel := context.WithTimeout(ctx, q.patience()+patience)
	defer cancel()
	answers, _ := call.Call(ctx, a.mesh, aggregator, q) // The others may know enough.
	return answers
}

// AskForCause is Ask, and returns the line's cause too.
func (a *Asker) AskForCause(ctx context.Context, aggregators []uint64, q Question) (wire.Cause, wire.Reason) {
	q.OfCause = true
	answers := a.gather(ctx, aggregators, q)
	if q.causeIsOpen(answers) {
		return wire.CauseUnanswered, agree(answers, q.Majority)
	}
	return agreeOnCause(answers, q.Majority), agree(answers, q.Majority)
}

// AskForAll is Ask, and returns the other metrics on which a majority agree too.
func (a *Asker) AskForAll(ctx context.Context, aggregators []uint64, q Question) (reasons []wire.Reason) {
	answers := a.gather(ctx, aggregators, q)
	for best := agree(answers, q.Majority); best.Valid(); best = agree(answers, q.Majority) {
		reasons = append(reasons, best)
		for collector, said := range answers {
			answers[collector] = slices.DeleteFunc(slices.Clone(said), func(r wire.Reason) bool { return r.Metric == best.Metric })
		}
	}
	return reasons
}

func (a *Asker) gather(ctx context.Context, aggregators []uint64, q Question) Answers {
	if len(q.Collectors) < q.Majority {
		return nil
	}
	replies := make(chan Answers, len(aggregators))
	ctx, done := context.WithCancel(ctx)
	defer done()
	alone, askAll := context.WithTimeout(ctx, headStart)
	defer askAll()
	for i, id := range aggregators {
		go func() {
			if i > 0 {
				if <-alone.Done(); ctx.Err() != nil {
					return
				}
			}
			// A call that is cancelled loses its connection, so those that are not needed run on.
			answers := a.through(context.WithoutCancel(ctx), id, q)
			if len(answers) < len(q.Collectors) {
				askAll()
			}
			replies <- answers
		}()
	}
	return q.collect(ctx, Answers{}, replies, len(aggregators))
}

// inquire sends a question to those of the collectors that are linked here, and returns them.
// It passes each one's first answer to hear, until done is called. hear must not block.
func (a *Asker) inquire(question wire.Why, collectors []uint32, hear func(reply)) (asked map[uint32]bool, done func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastID++
	question.ID, asked = a.lastID, map[uint32]bool{}
	for _, collector := range a.send(question.Frame(), collectors) {
		asked[collector] = true
	}
	a.open[question.ID] = &inquiry{maps.Clone(asked), hear}
	return asked, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.open, question.ID)
	}
}

func (a *Asker) askCollectors(ctx context.Context, q Question) (Answers, error) {
	answers, replies := Answers{}, make(chan Answers, len(q.Collectors))
	asked, done := a.inquire(wire.Why{Window: q.Window, Line: q.Line}, q.Collectors, func(r reply) { replies <- Answers{r.collector: r.reasons} })
	defer done()
	a.mu.Lock()
	for _, collector := range q.Collectors {
		if told := a.told[collector]; told != nil && !asked[collector] {
			if reasons, held := told.Find(q.Window, q.Line); held {
				answers[collector] = reasons
			}
		}
	}
	a.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, q.patience())
	defer cancel()
	return q.collect(ctx, answers, replies, len(asked)), nil
}

// collect adds so many replies to the answers. It stops sooner when more would change little, or ctx ends.
func (q Question) collect(ctx context.Context, answers Answers, replies <-chan Answers, awaited int) Answers {
	var enough <-chan time.Time
	for ; awaited > 0 && len(answers) < len(q.Collectors); awaited-- {
		if enough == nil && q.settled(answers) {
			enough = time.After(grace)
		}
		select {
		case reply := <-replies:
			maps.Copy(answers, reply)
		case <-enough:
			return answers
		case <-ctx.Done():
			return answers
		}
	}
	return answers
}

// settled reports whether a majority agree, or too many have no reason for that.
func (q Question) settled(answers Answers) bool {
	if q.OfCause && q.causeIsOpen(answers) {
		return false
	}
	possible := len(q.Collectors)
	for _, reasons := range answers {
		if len(reasons) == 0 {
			possible--
		}
	}
	return possible < q.Majority || agree(answers, q.Majority).Valid()
}

// causeIsOpen reports whether the members that have yet to answer decide if a line waits for its cause.
// Liars alone are too few for that, and they cannot close the question by answering first.
func (q Question) causeIsOpen(answers Answers) bool {
	waiting := 0
	for _, reasons := range answers {
		if len(reasons) > 0 && (reasons[0].Cause == wire.CauseAwaited || reasons[0].Cause == wire.PowerLost) {
			waiting++
		}
	}
	silent := len(q.Collectors) - len(answers)
	return waiting < q.Majority && waiting+silent >= q.Majority
}

// Answer takes a collector's answer.
func (a *Asker) Answer(collector uint32, answer wire.Why) {
	a.take(answer.ID, reply{collector: collector, reasons: answer.Reasons})
}

func (a *Asker) take(question uint64, r reply) {
	a.mu.Lock()
	defer a.mu.Unlock()
	open := a.open[question]
	if open != nil && open.awaited[r.collector] {
		delete(open.awaited, r.collector)
		open.hear(r)
	}
}

// Tell keeps the reasons that came with a JSON report, from one of so many collectors.
func (a *Asker) Tell(collector uint32, collectors int, window int64, reasons []wire.LineReason) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.told[collector] == nil {
		a.told[collector] = new(wire.RecentReasons)
	}
	a.told[collector].Add(window, reasons, min(toldBytes/collectors, 1<<20))
}
