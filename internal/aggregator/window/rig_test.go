package window

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The times in these tests are synctest's, so they are exact.
const (
	seats      = 7
	need       = 4
	committees = 20
	hop        = 15 * time.Millisecond
	never      = time.Hour
)

// rig is five nodes one hop apart, their collectors, and one copy of the state for all.
type rig struct {
	t *testing.T
	*statetest.Replica
	activeEpoch *state.ActiveEpoch
	schedule    wire.Schedule
	window      int64
	nodes       map[uint64]*Node
	// leader is 0 while there is none, and trip is how long its commits take.
	leader, elections, trip atomic.Uint64
	// doubt, if set, is a span in which aggregator 2 knows no leader.
	doubt  atomic.Pointer[[2]time.Time]
	voters atomic.Pointer[[]uint64]
	// ahead is how far the machines' wall clocks are.
	ahead atomic.Int64
	// hung, if set, is the last state that an aggregator's node has applied.
	hung [6]atomic.Pointer[state.Head]
	// slowList, if not 0, is a window whose late alerts take 5 s to read.
	slowList atomic.Int64
	// stale, if set, is the state that an aggregator's report store goes by.
	stale [6]atomic.Pointer[state.Head]

	mu      sync.Mutex
	depose  context.CancelFunc
	frozen  map[uint64]bool
	slow    map[uint64]time.Duration // added to each of its notes
	lose    func(from, to uint64, n note) bool
	drop    func(state.Command) bool // says which commands have no effect
	reports map[sent]wire.Findings   // that collectors would send again
	asked   map[sent][]uint64        // by whom, before they had a report
	asks    int
	restart func(id uint64) // It forgets what it has heard of epochs and peers.
	// decided and alerted have when each set and each late alert was committed.
	decided map[int64]time.Time
	alerted map[uint32]time.Time
}

type sent struct {
	window    int64
	collector uint32
}

func scenario(t *testing.T, play func(t *testing.T, r *rig)) {
	scenarioOn(t, wire.Schedule{Window: 10 * time.Second}, 0, play)
}

// scenarioOn starts a cluster that has not decided the windows of the last outage, which is then the time since it had a leader.
func scenarioOn(t *testing.T, schedule wire.Schedule, outage time.Duration, play func(t *testing.T, r *rig)) {
	scenarioOf(t, 50, schedule, outage, play)
}

// scenarioOf is scenarioOn with about so many lines in each committee.
func scenarioOf(t *testing.T, lines int, schedule wire.Schedule, outage time.Duration, play func(t *testing.T, r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{
			t: t, schedule: schedule, window: schedule.At(time.Now().Add(-outage)), nodes: map[uint64]*Node{},
			frozen: map[uint64]bool{}, slow: map[uint64]time.Duration{}, reports: map[sent]wire.Findings{}, asked: map[sent][]uint64{},
			decided: map[int64]time.Time{}, alerted: map[uint32]time.Time{},
		}
		r.Replica = statetest.New(t, schedule, must.Get(placement.Synthetic(lines*committees, seats*committees, seats, placement.Key{})), r.window)
		r.activeEpoch = r.Head().Current
		r.trip.Store(uint64(2 * hop))
		r.voters.Store(&[]uint64{1, 2, 3, 4, 5})
		ctx, stop := context.WithCancel(t.Context())
		for id := uint64(1); id <= 5; id++ {
			r.nodes[id] = r.newNode(ctx, id)
		}
		var stops [6]func()
		start := func(id uint64) {
			running, cancel := context.WithCancel(ctx)
			stops[id] = cancel
			go r.nodes[id].Run(running)
		}
		r.elect(1) // First, or a node that looked before then would count its time with a leader from its next look.
		for id := range r.nodes {
			start(id)
		}
		r.restart = func(id uint64) {
			stops[id]()
			synctest.Wait()
			n := r.nodes[id]
			n.mu.Lock()
			n.announced = nil
			clear(n.peers)
			n.mu.Unlock()
			start(id)
		}
		synctest.Wait() // Or a second election of the same node could reach it first.
		play(t, r)
		r.elect(0)
		stop()
		time.Sleep(2 * never)
	})
}

func (r *rig) newNode(ctx context.Context, id uint64) *Node {
	now := clock.New(func() time.Time { return time.Now().Add(time.Duration(r.ahead.Load())) })
	now.Observe(1, time.Now(), time.Now(), 1)
	head := func() *state.Head { return cmp.Or(r.stale[id].Load(), r.Head()) }
	n := New(Config{
		Mesh: peer.NewMesh(id, nil), Reports: reports.New(head, now.Now), Store: laggingStore{r.Store, &r.hung[id], &r.slowList}, Clock: now, Uptime: new(QuorumUptime),
		Leader:    func() (uint64, uint64) { return r.leaderOf(id), r.elections.Load() },
		Ask:       func(window int64, collectors []uint32) { time.AfterFunc(hop, func() { r.ask(id, window, collectors) }) },
		Commit:    r.commit,
		Voters:    func() []uint64 { return *r.voters.Load() },
		Published: func(Outcome) {}, SendAway: func() {}, Logger: slog.New(slog.DiscardHandler),
	})
	wires := wires{rig: r, from: id, queues: map[uint64]chan func(){}}
	for to := uint64(1); to <= 5; to++ {
		queue := make(chan func(), 10_000)
		wires.queues[to] = queue
		go func() {
			for {
				select {
				case deliver := <-queue:
					deliver()
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	n.notes = wires
	go func() {
		for clock.Sleep(ctx, time.Second) == nil {
			n.Reports.Sweep()
		}
	}()
	return n
}

type laggingStore struct {
	Store
	hung     *atomic.Pointer[state.Head]
	slowList *atomic.Int64
}

func (s laggingStore) LateAlerts(window int64) (*wire.LateList, error) {
	if window == s.slowList.Load() {
		time.Sleep(5 * time.Second)
	}
	return s.Store.LateAlerts(window)
}

func (s laggingStore) Watch() (*state.Head, <-chan struct{}) {
	head, changed := s.Store.Watch()
	return cmp.Or(s.hung.Load(), head), changed
}

func (r *rig) leaderOf(id uint64) uint64 {
	if span := r.doubt.Load(); id == 2 && span != nil && time.Now().After(span[0]) && time.Now().Before(span[1]) {
		return 0
	}
	return r.leader.Load()
}

type wires struct {
	*rig
	from   uint64
	queues map[uint64]chan func()
}

func (wires) Close() {}

func (w wires) Send(to uint64, n note) {
	w.mu.Lock()
	lost, due := w.frozen[w.from] || w.frozen[to] || w.lose != nil && w.lose(w.from, to, n), time.Now().Add(hop+w.slow[w.from])
	w.mu.Unlock()
	if to == w.from {
		w.nodes[to].receive(to, n)
	} else if !lost {
		w.queues[to] <- func() {
			time.Sleep(time.Until(due))
			w.nodes[to].receive(w.from, n)
		}
	}
}

func (r *rig) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rig) elect(id uint64) {
	r.locked(func() {
		if r.depose != nil {
			r.depose()
		}
		r.leader.Store(id)
		if r.elections.Add(1); id != 0 {
			ctx, depose := context.WithCancel(r.t.Context())
			r.depose = depose
			go r.nodes[id].Lead(ctx) //nolint:errcheck // It has none.
		}
	})
}

func (r *rig) commit(ctx context.Context, commands []state.Command) (err error) {
	if err := clock.Sleep(ctx, time.Duration(r.trip.Load())); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, command := range commands {
		if r.drop != nil && r.drop(command) {
			continue
		}
		if _, err = r.Commit(command); errors.As(err, new(state.Refusal)) {
			r.t.Errorf("%T: %v", command, err)
		}
		switch c := command.(type) {
		case *state.Decide:
			r.decided[c.Window] = time.Now()
		case *state.Defer:
			for window := c.Through; window >= r.Head().First && r.decided[window].IsZero(); window-- {
				r.decided[window] = time.Now()
			}
		case *state.Extend:
			r.noteLate(&c.Late)
		case *state.Conclude:
			r.noteLate(&c.Late)
		}
	}
	return err
}

func (r *rig) noteLate(c *state.Late) {
	for _, alert := range must.Get(r.LateAlerts(c.Window)).Alerts {
		if r.alerted[alert.Line].IsZero() {
			r.alerted[alert.Line] = time.Now()
		}
	}
}

func (r *rig) closed() time.Time { return r.schedule.Close(r.window) }

// at does something at a time after the close.
func (r *rig) at(after time.Duration, do func()) {
	time.AfterFunc(time.Until(r.closed().Add(after)), do)
}

func (r *rig) freeze(after time.Duration, ids ...uint64) {
	r.at(after, func() {
		r.locked(func() {
			for _, id := range ids {
				r.frozen[id] = true
			}
		})
	})
}

func (r *rig) owners(committee int) []uint64 { return r.Head().Owners(committee)[:wire.Owners] }

func (r *rig) line(committee int, position uint32) uint32 {
	return r.activeEpoch.Committees[committee].Lines[position]
}

func strong(positions ...uint32) fdr.Report {
	return fdr.Report{Lines: positions, P: slices.Repeat([]fdr.P{fdr.Strong}, len(positions))}
}

func (r *rig) deliver(to uint64, s sent, findings wire.Findings) {
	time.AfterFunc(hop, func() { _ = r.nodes[to].Reports.Take(s.collector, reports.Key{Window: s.window, Epoch: 1}, findings) })
}

// post sends a seat's report to some aggregators and no others, as a program that reports in JSON might.
func (r *rig) post(committee, seat int, after time.Duration, report fdr.Report, to ...uint64) {
	s := sent{r.window, r.activeEpoch.Committees[committee].Members[seat]}
	r.at(after, func() {
		for _, id := range to {
			r.deliver(id, s, wire.AppendFindings(nil, &report))
		}
	})
}

// send sends a seat's report to its first owner, and to any other that asks.
func (r *rig) send(committee, seat int, after time.Duration, report fdr.Report) {
	s := sent{r.window, r.activeEpoch.Committees[committee].Members[seat]}
	r.at(after, func() {
		r.locked(func() {
			r.reports[s] = wire.AppendFindings(nil, &report)
			for _, id := range append(r.asked[s], r.owners(committee)[0]) {
				r.deliver(id, s, r.reports[s])
			}
		})
	})
}

func (r *rig) ask(id uint64, window int64, collectors []uint32) {
	r.locked(func() {
		for _, collector := range collectors {
			s := sent{window, collector}
			if committee, _, _ := r.activeEpoch.Seat(collector); r.frozen[id] || !slices.Contains(r.owners(committee), id) {
				continue
			}
			if r.asks++; r.reports[s] != nil {
				r.deliver(id, s, r.reports[s])
			} else {
				r.asked[s] = append(r.asked[s], id)
			}
		}
	})
}

// prompt has every seat of the committees from first on report at the close.
func (r *rig) prompt(first int, report fdr.Report) {
	for committee := first; committee < committees; committee++ {
		for seat := range seats {
			r.send(committee, seat, 0, report)
		}
	}
}

// holdToCutoff has every seat report at the close, but for a minority of committee 0, on which a line hangs.
func (r *rig) holdToCutoff() {
	r.prompt(1, normal)
	for seat := range need {
		r.send(0, seat, 0, strong([]uint32{5}[:min(seat, 1)]...))
	}
}

// passed waits until a window holds up no later list, and is otherwise like result. The list may still be open.
func (r *rig) passed() result {
	return r.outcome(func(h *state.Head) bool { return h.Passed >= r.window })
}

// amended is result once the addendum has ended too. Its late alerts include the addendum's.
func (r *rig) amended() result {
	got := r.outcome(func(h *state.Head) bool { return h.LateFinal(r.window) })
	r.locked(func() { got.late = must.Get(r.LateAlerts(r.window)) })
	return got
}

// since is result for a window that closed before an outage ended. A later one's list must be on time, and it is then amended.
func (r *rig) since(resumed time.Time) result {
	got := r.result()
	if r.closed().Before(resumed) {
		return got
	}
	if got.late.Status != wire.Published {
		r.t.Errorf("a live window's list is %v", got.late.Status)
	}
	return r.amended()
}

// result is what became of a window.
type result struct {
	*wire.Record
	took      time.Duration
	undecided []uint32
	late      *wire.LateList
	// final is how long after the close the late list was.
	final time.Duration
}

func (r *rig) result() result {
	return r.outcome(func(h *state.Head) bool { return h.ListFinal(r.window) })
}

func (r *rig) outcome(ready func(*state.Head) bool) (got result) {
	must.Get(r.Await(r.t.Context(), func(h *state.Head) bool { return ready(h) && h.Last >= r.window }))
	r.locked(func() {
		got = result{
			Record: must.Get(r.Record(r.window)), took: r.decided[r.window].Sub(r.closed()), final: time.Since(r.closed()),
			undecided: must.Get(r.Undecided(r.window)), late: must.Get(r.Late(r.window)),
		}
	})
	return got
}

func lines(alerts []wire.Alert) (ids []uint32) {
	for _, alert := range alerts {
		ids = append(ids, alert.Line)
	}
	return ids
}

// whole reports whether each committee's one fault alerted, and no report was lost.
func (got result) whole() bool {
	return len(got.found()) == committees && got.late.Complete && (got.BlindLines == 0 || got.Status == wire.Deferred)
}

func (got result) String() string {
	return fmt.Sprintf("%v after %v with %d alerts and %d blind lines; %d late alerts after %v, complete %v",
		got.Status, got.took, len(got.Alerts), got.BlindLines, len(got.late.Alerts), got.final, got.late.Complete)
}

// found returns the lines that alerted, in the set or late.
func (got result) found() []uint32 {
	return slices.Sorted(slices.Values(lines(slices.Concat(got.Alerts, got.late.Alerts))))
}
