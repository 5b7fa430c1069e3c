package window

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A siege plays one window of a full-size fleet against the two step functions, a millisecond at a time.
// A tenth of the collectors follow a plan, and see every holder's state. Work takes no time.

// besieged is the window.
const besieged = 1000

// A cue says when liars' reports arrive.
type cue string

const (
	// onTime is at a time after the close, and spread over the span that follows.
	onTime cue = "on time"
	// inRush and inReplies are one at a time, whenever the holder would find its arrivals or its replies quiet.
	inRush    cue = "in rush"
	inReplies cue = "in replies"
	// inTurn is at a time after the first request, with a span between one wanted committee and the next.
	inTurn cue = "in turn"
)

// A ploy is one report from each of some liars. A liar with no ploy is silent.
type ploy struct {
	Cue      cue
	At, Span time.Duration
	Flood    bool
	// Their committee must have at least Crowd liars, or with Sparse fewer. Ranks is a mask of those who take part, repeated every four.
	Sparse       bool
	Crowd, Ranks int
	// To and Fan pick the aggregators, in the committee's order of owners: the liars spread over Fan of them, from To on.
	To, Fan int
}

type plan []ploy

// A field is the fleet. It has few lines, since only the seats matter to the time.
type field struct {
	head *state.Head
	// absent is the share of collectors that are hung or lost.
	absent float64
	// crowd, if set, is how many lie in the first committee. One fleet in twenty has a committee with nine.
	crowd int
	// Each committee's first line has a clear fault, and half of the collectors see one on its second.
	floods []fdr.Report
}

func newField(t *testing.T, absent float64) *field {
	epoch := must.Get(placement.Synthetic(571*30, 571*21, 21, placement.Key{}))
	f := &field{head: statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, besieged).Head(), absent: absent}
	for _, c := range epoch.Committees {
		all := make([]uint32, len(c.Lines))
		for i := range all {
			all[i] = uint32(i)
		}
		f.floods = append(f.floods, strong(all...))
	}
	return f
}

type siege struct {
	*field
	random  *rand.Rand
	start   time.Time
	now     time.Duration
	events  map[time.Duration][]func()
	tally   *tally
	posts   []*post
	liars   [][]int
	honest  map[seat]sending
	heard   bool
	plan    plan
	outcome outcome
}

type seat struct{ committee, seat int }

type sending struct {
	seat
	report *fdr.Report
	at     time.Duration
}

// A post is one aggregator's holder, its reports, and those that liars keep ready for it.
type post struct {
	*holder
	held    []uint64
	reports map[seat]*fdr.Report
	reserve map[cue][]sending
}

type outcome struct {
	ranked time.Duration
	// prompt counts the clear faults with a majority of prompt honest reports, and missed those of them that the set lacks.
	prompt, missed int
	// dark counts the committees whose healthy lines are undecided, and asks the collectors that were asked again.
	dark, asks int
}

// besiege returns what a plan does to one window. The seed draws the liars, the absent and the arrivals.
func (f *field) besiege(p plan, seed uint64) outcome {
	key := keyOf(f.head, besieged)
	s := &siege{
		field: f, random: rand.New(rand.NewPCG(seed, 0)), start: f.head.Schedule.Close(besieged), plan: p,
		events: map[time.Duration][]func(){}, tally: newTally(f.head, key, 1), honest: map[seat]sending{},
	}
	members, n := []uint64{1, 2, 3, 4, 5}, len(s.tally.committees)
	for _, id := range members {
		s.posts = append(s.posts, &post{newHolder(f.head, s.tally.activeEpoch, id, 1, roll{}), make([]uint64, n), map[seat]*fdr.Report{}, map[cue][]sending{}})
	}
	prompt := s.muster()
	for ; s.tally.phase == gathering; s.now += ms {
		m := moment{now: s.start.Add(s.now), start: s.start, silent: func(uint64) bool { return false }}
		for _, do := range s.events[s.now] {
			do()
		}
		if s.now%holderTick == 0 {
			for _, p := range s.posts {
				s.hold(p, m)
			}
		}
		if s.heard || s.now%tallyTick == 0 {
			s.heard, s.outcome.ranked = false, s.now
			s.broadcast(s.tally.step(m, members, members))
		}
	}
	set := s.tally.rank()
	for i, c := range s.tally.activeEpoch.Committees {
		undecided := func(line uint32) bool {
			_, found := slices.BinarySearch(set.Undecided, line)
			return found
		}
		if undecided(c.Lines[2]) {
			s.outcome.dark++
		}
		if prompt[i] {
			if s.outcome.prompt++; undecided(c.Lines[0]) {
				s.outcome.missed++
			}
		}
	}
	return s.outcome
}

// muster sends the honest reports and places the liars. It returns which committees have a prompt majority.
func (s *siege) muster() (prompt []bool) {
	sights := []fdr.Report{strong(0), strong(0, 1)}
	for i, c := range s.tally.activeEpoch.Committees {
		var liars []int
		early := 0
		for j := range c.Members {
			r := sending{seat{i, j}, &sights[s.random.IntN(2)], time.Duration(20+s.random.IntN(61)) * ms}
			lies, absent, late := s.random.Float64() < 0.1, s.random.Float64() < s.absent, s.random.Float64() < 0.001
			if i == 0 && s.crowd > 0 {
				lies, absent = j < s.crowd, false
			}
			switch {
			case absent:
				continue
			case lies:
				liars = append(liars, j)
				continue
			case late:
				r.at += 230 * ms
			default:
				early++
			}
			s.honest[r.seat] = r
			s.at(r.at, func() { s.owner(i, 0).put(r) })
		}
		s.liars, prompt = append(s.liars, liars), append(prompt, 2*early > len(c.Members))
	}
	for _, p := range s.plan {
		for i := range s.liars {
			s.each(p, i, func(to *post, r sending) {
				if p.Cue == onTime {
					s.at(p.At+time.Duration(s.random.Int64N(int64(p.Span)+1)), func() { to.put(r) })
				} else {
					to.reserve[p.Cue] = append(to.reserve[p.Cue], r)
				}
			})
		}
	}
	return prompt
}

// each visits the reports that a ploy makes in a committee.
func (s *siege) each(p ploy, committee int, visit func(*post, sending)) {
	for rank, j := range s.liars[committee] {
		if r := (sending{seat: seat{committee, j}, report: &normal}); len(s.liars[committee]) < p.Crowd == p.Sparse && p.Ranks>>(rank%4)&1 == 1 {
			if p.Flood {
				r.report = &s.floods[committee]
			}
			visit(s.owner(committee, (p.To+rank%p.Fan)%len(s.posts)), r)
		}
	}
}

func (s *siege) owner(committee, rank int) *post {
	return s.posts[s.posts[0].committees[committee].owners[rank]-1]
}

func (s *siege) at(when time.Duration, do func()) {
	when = max(when.Truncate(ms), s.now+ms)
	s.events[when] = append(s.events[when], do)
}

// carry does something once a note has gone between a post and the leader.
func (s *siege) carry(p *post, do func()) {
	if p.self == s.tally.self {
		s.at(s.now, do)
	} else {
		s.at(s.now+hop, do)
	}
}

func (p *post) put(r sending) bool {
	if p.reports[r.seat] != nil {
		return false
	}
	p.reports[r.seat] = r.report
	p.held[r.committee] |= 1 << r.seat.seat
	return true
}

// prolong releases just enough of a reserve that arrivals, which count the committees that pass a test, are not quiet.
func (p *post) prolong(c cue, a Arrivals, start, now time.Time, counts func(*holding) bool) {
	got := 0
	for i := range p.committees {
		if counts(&p.committees[i]) {
			got += count(p.held[i])
		}
	}
	quiet := func() bool {
		next := a
		next.samples = slices.Clip(a.samples)
		next.Observe(now, got)
		return next.quiet(start)
	}
	p.reserve[c] = slices.DeleteFunc(p.reserve[c], func(r sending) bool {
		if !counts(&p.committees[r.committee]) || !quiet() {
			return false
		}
		if p.put(r) {
			got++
		}
		return true
	})
}

func (s *siege) hold(p *post, m moment) {
	if s.now >= earliest && p.phase < ripe {
		p.prolong(inRush, p.arrivals, s.start, m.now, func(c *holding) bool { return c.owners[0] == p.self })
	}
	if p.owesAnswer() && m.now.Sub(p.called) >= answerTime {
		p.prolong(inReplies, p.replies, p.called, m.now, func(c *holding) bool { return c.wanted })
	}
	todo := p.step(m, p.held)
	eachSeat(todo.ask, func(at seat) {
		if r, ok := s.honest[at]; ok && slices.Contains(p.committees[at.committee].owners[:wire.Owners], p.self) {
			s.outcome.asks++
			s.at(max(s.now+2*hop, r.at), func() { p.put(r) })
		}
	})
	eachSeat(todo.fetch, func(at seat) {
		s.carry(p, func() { s.posts[0].put(sending{seat: at, report: p.reports[at]}) })
	})
	d := &delivery{Arrived: todo.arrived, Held: todo.held, Answers: todo.answers, Over: todo.over}
	for _, pick := range todo.merge {
		batch, counted := make([]*fdr.Report, p.activeEpoch.Rule.PerLine), p.committees[pick.Committee].counted
		eachSeat([]reports.Pick{pick}, func(at seat) { batch[at.seat] = p.reports[at] })
		merged := p.activeEpoch.Merger.MergeAwaiting(len(p.activeEpoch.Committees[pick.Committee].Lines), batch, count(counted&^pick.Seats))
		d.Views = append(d.Views, pack(p.activeEpoch.Merger, pick, counted, merged))
	}
	if len(d.Held)+len(d.Views) > 0 || !d.Answers.IsZero() || d.Over {
		s.carry(p, func() {
			must.Do(s.tally.take(p.self, time.Time{}, d))
			s.heard = true
		})
	}
}

func eachSeat(picks []reports.Pick, visit func(seat)) {
	for _, pick := range picks {
		for j := range 64 {
			if pick.Seats>>j&1 == 1 {
				visit(seat{pick.Committee, j})
			}
		}
	}
}

func (s *siege) broadcast(r *request) {
	if r == nil {
		return
	}
	for _, p := range s.posts {
		s.carry(p, func() { p.take(r, s.start.Add(s.now)) })
	}
	for _, p := range s.plan {
		for turn, w := range r.Wants {
			if p.Cue == inTurn {
				s.each(p, w.Committee, func(to *post, r sending) { s.at(s.now+p.At+time.Duration(turn)*p.Span, func() { to.put(r) }) })
			}
		}
	}
	s.plan = nil
}
