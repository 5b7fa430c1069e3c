package suspects

import (
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Span is how many windows of conduct count.
const Span = 30

// The indexes of the behaviours.
const (
	floods = iota
	hides
	withholds
	behaviours
)

// charges lists the behaviours, gravest first, with the weight of departures
// within the Span that names a collector for each.
var charges = [behaviours]struct {
	behaviour Behaviour
	stance    Stance
	weight    int
}{
	floods:    {Flooding, Contradicting, damning},
	hides:     {Hiding, Contradicting, damning},
	withholds: {Withholding, Silent, silentWindows * slight},
}

const silentWindows = 20

// lasting is for how many polls a contradiction must stand before no fault that
// flaps between polls could explain it. A committee that polls less often than once
// a window needs that, since each member repeats what it alone saw, or missed.
const lasting = 8

// Scorer follows the conduct of one committee, as one aggregator hears it.
type Scorer struct {
	// Polls is, by seat, how many windows each collector says pass between its
	// polls; 0 if it has not been heard. It is the majority's word that counts.
	Polls []int

	committee int
	names     []string
	lines     []uint32 // by position, as Scorers last saw them
	windows   []judged // the last Span, in order
	past      hindsight
	faults    openFaults
	habits    []habit // by seat
	// disputing has, for each behaviour, the seats that may have a dispute open. Most never do, and their past need not be read.
	disputing [behaviours]uint64
}

type judged struct {
	window int64
	seats  [][behaviours]departure
}

// NewScorer returns a Scorer for a committee whose collectors are named by
// seat. A vacant seat has no name.
func NewScorer(committee int, names []string) *Scorer {
	return &Scorer{committee: committee, names: names, Polls: make([]int, len(names)), habits: make([]habit, len(names))}
}

// Observe takes a decided window's reports by seat, nil where one is missing.
// They must be well formed for so many lines. Windows come in order, each once.
func (s *Scorer) Observe(window int64, lines int, reports []*fdr.Report, rule *fdr.Rule) {
	s.expire(window)
	p := convene(lines, reports, rule)
	if p == nil {
		return
	}
	defer panels.Put(p)
	s.past.recall(p)
	every := s.polling(p, reports)
	seats := s.departures(p, reports, every)
	s.windows = append(s.windows, judged{window, seats})
	for seat := range seats {
		for b, d := range seats[seat] {
			s.disputing[b] |= uint64(one(d.dispute != nil)) << seat
		}
	}
	if every > 1 {
		return // Any disputes are from before it said so, and expire unsettled.
	}
	for seat, report := range reports {
		s.settle(window, floods, hearing{seat: seat, present: report != nil}, s.past.settleFlood)
	}
	s.past.findOver(seats)
	for seat, report := range reports {
		s.settle(window, hides, hearing{seat: seat, present: report != nil}, s.past.settleHide)
	}
}

// polling returns how many windows pass between a typical member's polls. A seat
// that has never been heard must not count as fast, or it would back liars who claim to be.
func (s *Scorer) polling(p *panel, reports []*fdr.Report) int {
	polls := slices.Clone(s.Polls)
	for seat, report := range reports {
		if report == nil && polls[seat] == 0 {
			polls[seat] = math.MaxInt32
		}
	}
	return p.typical(polls)
}

// settle hears a seat's disputes of one behaviour. One that is proven takes the
// later ones with it, and so does enough weight to name the seat.
func (s *Scorer) settle(now int64, behaviour int, at hearing, hear func(*dispute, hearing) outcome) {
	seat := uint64(1) << at.seat
	if s.disputing[behaviour]&seat == 0 {
		return
	}
	s.disputing[behaviour] &^= seat
	weight, last := 0, undecided
	for _, j := range s.windows {
		d := &j.seats[at.seat][behaviour]
		// The first poll of a weak fault is a flood that is taken back, so one flood proves little.
		sure := last == proven || weight >= damning || behaviour == hides && weight > 0 && d.weight == damning
		if d.dispute != nil && !sure {
			at.overdue = now-j.window >= Span-1
			if last = hear(d.dispute, at); last == undecided {
				s.disputing[behaviour] |= seat
				continue
			} else if last == explained {
				*d = departure{}
			}
		}
		d.dispute, weight = nil, weight+d.weight
	}
}

// relocate takes a new list of lines. It keeps who has listed those that stay, and drops the disputes.
func (s *Scorer) relocate(lines []uint32) {
	s.past, s.faults = s.past.relocated(s.lines, lines), nil
	for seat := range s.habits {
		s.habits[seat].misses.relocate(s.lines, lines)
	}
	for _, j := range s.windows {
		for seat := range j.seats {
			for b, d := range j.seats[seat] {
				if d.dispute != nil {
					j.seats[seat][b] = departure{}
				}
			}
		}
	}
}

func (s *Scorer) expire(now int64) {
	s.windows = slices.DeleteFunc(s.windows, func(j judged) bool { return j.window <= now-Span })
}

// Opinion returns the findings on the windows observed so far.
func (s *Scorer) Opinion() Opinion {
	opinion := Opinion{Committee: s.committee, Seasoned: len(s.windows) >= silentWindows}
	for seat, name := range s.names {
		if finding, named := s.find(seat); named && name != "" {
			opinion.Findings = append(opinion.Findings, finding)
		}
	}
	return opinion
}

// find returns the gravest charge that stands against a seat.
func (s *Scorer) find(seat int) (Finding, bool) {
	for b, charge := range charges {
		f := Finding{Collector: s.names[seat], Committee: s.committee, Seats: len(s.names), Behaviour: charge.behaviour, Stance: charge.stance}
		weight := 0
		for _, j := range s.windows {
			if d := j.seats[seat][b]; d.weight > 0 && d.dispute == nil {
				weight += d.weight
				f.Windows, f.Lines, f.Last = f.Windows+1, d.lines, j.window
			}
		}
		named := weight >= charge.weight
		if habit := &s.habits[seat]; b == hides { // A cautious test lists little too, so that alone is no charge.
			named = named && habit.misses.separate >= separateFaults || weight > 0 && habit.mute()
		}
		if named {
			f.Score = float64(f.Windows) / Span
			return f, true
		}
	}
	return Finding{}, false
}
