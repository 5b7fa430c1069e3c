package aggregator

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// The log keeps any leader whose heartbeats get through, even one that drops large packets or has almost no
// processor time. So a leader also judges itself by its sets, and stands aside if one is overdue.

const (
	// judgeEvery is how often it looks, and answersWithin how long it waits to hear which reports have come.
	judgeEvery, answersWithin = 250 * time.Millisecond, 750 * time.Millisecond
	// A set may take leastAllowance, and allowancePerLine more. That covers a storm, and a last call for missing reports.
	leastAllowance, allowancePerLine = 3500 * time.Millisecond, 500 * time.Nanosecond
	// lastResort is how long a leader may make no set, if the cause is unlikely to be its own.
	lastResort = time.Minute
)

// turnoutCall asks an aggregator which reports it has of a window.
const turnoutCall peer.Method[turnoutQuestion, turnout] = "turnout"

type turnoutQuestion struct {
	reports.Key
}

type turnout struct {
	// Taking says that it takes reports. If not, it has sent its collectors away, and their silence means nothing.
	Taking bool
	// Held has a mask of seats for each committee.
	Held []uint64
}

func (s *node) turnout(asked turnoutQuestion) (answer turnout, _ error) {
	if !s.ready() {
		return answer, nil
	}
	answer.Taking = true
	if active := s.store.Head().EpochFor(asked.Window); active != nil && active.Number == asked.Epoch {
		answer.Held = s.reports.Held(asked.Key, active)
	}
	return answer, nil
}

// standAsideIfOverdue is a leader's duty.
func (s *Server) standAsideIfOverdue(leading context.Context) error {
	// Only the time since excused counts against this leader. heard is when it last had most voters' notes.
	excused, heard, decided := s.Now(), time.Now(), s.store.Head().Decided()
	var count reportCount
	var proven bool // It has made a prompt set.
	for overdue, looked := false, excused; clock.Tick(leading, judgeEvery) == nil; {
		head, now := s.store.Head(), s.Now()
		// The others would have replaced this leader if it had been paused alone. So the whole cluster was, or its time has jumped.
		if now.Sub(looked) > window.Outage {
			excused, heard, overdue = now, time.Now(), false
		}
		looked = now
		if s.hearsMostVoters() {
			heard = time.Now()
		}
		if overdue && head.Decided() > decided {
			s.standAside(leading, "a set was overdue", now.Sub(excused))
		}
		closed := head.Schedule.Close(head.Decided() + 1)
		// To defer a window is no progress, so its wait goes on into the next.
		deferred := head.Schedule.Overdue(head.Decided(), now)
		if now.Before(closed) || head.Decided() > decided && !deferred {
			excused = slices.MaxFunc([]time.Time{excused, closed}, time.Time.Compare)
		}
		proven = proven || head.Decided() > decided && now.Sub(head.Schedule.Close(head.Decided())) < pulse
		decided, overdue = head.Decided(), false
		waited, deaf, unanswered := now.Sub(excused), time.Since(heard), s.windows.Unanswered()
		if max(waited, deaf, unanswered) < pulse {
			continue
		}
		succession := s.raftLog.Succession(leading)
		allowed, longest := allowance(head.Current.Rule.Lines, succession, s.strain() >= afterStorm, proven)
		switch {
		case !succession.Workable || succession.Fresh+succession.Aside == 0:
			excused, heard = now, time.Now()
		case deaf >= allowed: // The late lists and the next set would be overdue.
			s.standAside(leading, "it hears nothing about windows from most voters", deaf)
		case unanswered >= allowed/2: // A list has only 5 s after its cutoff, and a successor needs some of them.
			s.standAside(leading, "most voters' answers about a late list do not reach it", unanswered)
		case waited < pulse:
		case s.awaitsReports(leading, head, &count):
			excused = now
		case waited >= longest, waited >= allowed && deaf >= allowed/2:
			s.standAside(leading, "a set is overdue", waited)
		default:
			overdue = waited >= allowed
		}
	}
	return nil
}

func (s *Server) standAside(leading context.Context, reason string, waited time.Duration) {
	s.Logger.Warn("giving up the lead: check this machine's network and load", "reason", reason, "for", waited.Round(time.Millisecond))
	s.raftLog.StandAside(leading)
	_ = clock.Sleep(leading, pulse) // The term ends meanwhile.
}

// allowance says after how long a set is overdue, and how long its leader may still try to finish it. A successor would
// have to send it all again. Once another voter has stood aside, the cause may be one that all share. So the
// allowance grows, and a storm that is slow for every leader costs one election. A leader that is proven by a prompt set
// has shown that whatever made all the others stand aside is over.
func allowance(lines int, succession raftlog.Succession, storm, proven bool) (allowed, longest time.Duration) {
	usual := leastAllowance + time.Duration(lines)*allowancePerLine
	switch {
	case succession.Aside == 0:
		return usual, 2 * usual
	case storm || succession.Fresh == 0 && !proven:
		return lastResort, lastResort
	}
	return 2 * usual, 2 * usual
}

func (s *Server) hearsMostVoters() bool {
	voters := s.windows.Voters()
	all := len(voters)
	return 2*len(slices.DeleteFunc(voters, func(id uint64) bool { return id != s.id && !s.windows.Hears(id) })) > all
}

// reportCount is how many of a window's reports the aggregators had between them.
type reportCount struct {
	window   int64
	reported int
}

// awaitsReports reports whether the next set is held up by the collectors, as it would be under any leader: few have
// reported, or many are still on their way, as after an outage. Most voters must say so, since a leader that gets no
// answers has no excuse. It updates last.
func (s *Server) awaitsReports(ctx context.Context, head *state.Head, last *reportCount) bool {
	next, uptime := head.Decided()+1, s.uptime.Extend(0)
	if min(s.Now().Sub(head.Schedule.Close(next)), uptime) > wire.Cutoff { // No set waits for reports beyond that.
		return false
	}
	active := head.EpochFor(next)
	ctx, cancel := context.WithTimeout(ctx, answersWithin)
	defer cancel()
	voters, witnesses, held := s.windows.Voters(), 0, make([]uint64, len(active.Committees))
	asked := slices.DeleteFunc(idsOf(s.everyone()), func(id uint64) bool { return id != s.id && !s.windows.Hears(id) })
	for _, answer := range turnoutCall.CallAll(ctx, s.mesh, asked, turnoutQuestion{Key: reports.Key{Window: next, Epoch: active.Number}}) {
		if answer.Reply.Taking && slices.Contains(voters, answer.ID) {
			witnesses++
		}
		for committee := range min(len(held), len(answer.Reply.Held)) {
			held[committee] |= answer.Reply.Held[committee]
		}
	}
	seats, reported := 0, 0
	for i, committee := range active.Committees {
		if len(committee.Lines) > 0 {
			seats, reported = seats+len(committee.Members), reported+bits.OnesCount64(held[i])
		}
	}
	stillComing := last.window == next && reported > last.reported
	*last = reportCount{next, reported}
	few, most := 4*reported < seats, 5*reported >= 4*seats
	return 2*witnesses > len(voters) && (few || !most && (stillComing || uptime <= wire.Cutoff))
}
