package notify

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// maxWitnesses bounds a notice's list of them. The oldest go first.
const maxWitnesses = 16

// longestMute is how long an end waits for one of several routes, which may have left the config.
const longestMute = 32 * 24 * time.Hour

// severities are those of notices, with pages first.
var severities = [...]incident.Severity{incident.Critical, incident.Warning}

// planner brings notices up to date.
type planner struct {
	cluster string
	head    *state.Head
	now     time.Time
	awaits  bool // this aggregator has been given an Alertmanager
	contact
	before []state.Notice // the notices of the incident in hand
	// outageNumber numbers the page of an outage that began with a window.
	outageNumber func(window int64) int64
}

// plan appends what an incident's notices should be. It leaves those from before alone.
func (p *planner) plan(notices []state.Notice, s *standing, before []state.Notice) []state.Notice {
	p.before = before
	for _, severity := range severities {
		own := make([]state.Notice, 0, 2)
		for _, n := range before {
			if n.Severity == severity {
				own = append(own, p.advance(s, n))
			}
		}
		// A ticket begins only if it can be sent. A page waits for Alertmanager's return, even if its incident is over by then.
		due := severity == incident.Critical && p.awaits || len(p.reports) > 0
		if s.wants(severity) && !s.doubt.covers(severity) && due && !slices.ContainsFunc(own, func(n state.Notice) bool { return n.Until.IsZero() }) {
			own = append(own, p.begin(s, severity, own))
		}
		for at, n := range own {
			// The last is kept while the incident could come back, to number the next.
			if n.State != state.NoticeEnded || n.OpenAt != 0 || at == len(own)-1 && (s.State.Live() || p.now.Sub(s.Ended) < lifetime) {
				notices = append(notices, n)
			}
		}
	}
	return notices
}

func (p *planner) advance(s *standing, n state.Notice) state.Notice {
	l := s.labelsOf(p.cluster, &n)
	n = p.witness(s, n, l)
	unwitnessed := len(n.Witnesses) == 0 && len(p.reports) == 0
	if n.Unsent {
		away, tried := p.turnedAway[l]
		n.Unsent = away || !tried
	} else if unwitnessed && n.State == state.NoticeFiring && n.Severity == incident.Critical {
		n.Unsent = p.turnedAway[l] // It began before Alertmanager was known to be away.
	}
	// An acknowledgement that came and went between two looks calls for a new page too.
	over := !s.wants(n.Severity) || n.Severity == incident.Critical && n.Repages != s.Repages || p.refused(s, n)
	needless := n.Unsent && (s.State != incident.Resolved || s.acknowledged) // Someone knows, or another page takes its place.
	switch {
	case n.State == state.NoticeEnding && needless:
		n.State, n.Witnesses = state.NoticeEnded, nil
	case !n.Until.IsZero():
	case over && n.State == state.NoticeUnconfirmed: // It must not fire again for a fault that was repaired since the backup.
		n.State, n.Until, n.Witnesses = state.NoticeEnded, p.until(s, n), nil
	case over && needless:
		n.State, n.Until, n.Witnesses = state.NoticeEnded, p.until(s, n), nil
	case over:
		n.State, n.Until = state.NoticeEnding, p.until(s, n)
	case s.doubt.covers(n.Severity):
		n.State = state.NoticeUnconfirmed
	default:
		n.State = state.NoticeFiring
	}
	n.Unsent = n.Unsent && len(p.reports) == 0
	if n.State == state.NoticeEnded && p.now.Sub(n.Until) > longestMute {
		n.OpenAt = 0
	}
	return n
}

// witness takes in what the runs of Alertmanager have had of a notice.
func (p *planner) witness(s *standing, n state.Notice, l labels) state.Notice {
	if !n.Followed && len(n.Witnesses) > 0 { // It may have rung before a silence. One more ring is better than no end.
		n.Heard = true
	}
	first := len(n.Witnesses) == 0 && !n.Orphaned // No other run has paged, so these have nothing to make up for.
	for _, r := range p.reports {
		n.Heard = n.Heard || r.reach[l].rings
		n = p.followRoutes(r, s, n, l)
		switch witness := slices.Contains(n.Witnesses, r.run); {
		case n.State == state.NoticeEnding && n.Heard && r.losesEnd(l): // It will not pass this end on, so it neither stays a witness nor becomes one.
			n.Witnesses = slices.DeleteFunc(slices.Clone(n.Witnesses), func(run string) bool { return run == r.run })
			n.Orphaned = true
		case n.State == state.NoticeEnding && witness && r.outlived[l].Equal(n.Until):
			n.State, n.Witnesses = state.NoticeEnded, []string{r.run}
			n.OpenAt &= uint64(r.routes.Dropping(l.byName(), p.now.Add(-settleTime)))
		case witness:
		case n.State != state.NoticeEnded && (r.notified[l] || first && r.taken[l] || p.succeeded(r, s, n)):
			n.Witnesses = withWitness(n.Witnesses, r.run)
		case n.State == state.NoticeEnded && n.OpenAt == 0 && r.outlived[l].Equal(n.Until): // No later leader need tell it again.
			n.Witnesses = withWitness(n.Witnesses, r.run)
		}
	}
	if n.State == state.NoticeEnding && len(n.Witnesses) > 0 && len(p.reports) > 0 && !p.mayAnswer(n.Witnesses) {
		n.Witnesses, n.Orphaned = nil, true // It is to fire again. One that returns may have ended it already, and could not end it twice.
	}
	return n
}

func withWitness(witnesses []string, run string) []string {
	return append(slices.Clone(witnesses[max(0, len(witnesses)+1-maxWitnesses):]), run)
}

// followRoutes notes which routes hear a notice. One that was muted at its end is sent another after those hours.
// The other routes pass that over, since they have nothing open. Only if that would not do does the notice fire first, which they hear too.
func (p *planner) followRoutes(r report, s *standing, n state.Notice, l labels) state.Notice {
	if !r.routes.HasHours() {
		return n
	}
	hearing := uint64(r.routes.Hearing(l.byName(), p.now))
	switch {
	case n.State == state.NoticeFiring && r.reach[l].rings:
		n.OpenAt |= hearing
	case n.State != state.NoticeEnded || n.OpenAt&hearing == 0:
	case witnessed(n.Witnesses, p.reports) && n.OpenAt&hearing&^p.awaitingEnd(r, s, n) == 0:
		n.State, n.Until = state.NoticeEnding, p.now.UTC()
	default:
		n.State, n.Witnesses, n.Orphaned = state.NoticeEnding, nil, true
	}
	return n
}

// awaitingEnd returns the routes that would pass on a notice's end by itself. They must remember it.
// And they must be owed no other end of its incident: the first to come closes the whole group, in Alertmanager's books.
func (p *planner) awaitingEnd(r report, s *standing, n state.Notice) uint64 {
	own := s.labelsOf(p.cluster, &n)
	awaiting := r.routes.Remembering(own.byName(), p.now.Sub(n.From))
	for _, other := range p.before {
		if l := s.labelsOf(p.cluster, &other); l != own && !other.Until.IsZero() {
			awaiting &^= r.routes.Shared(own.byName(), l.byName())
		}
	}
	return uint64(awaiting)
}

// witnessed reports whether any of some witnesses is running.
func witnessed(witnesses []string, running []report) bool {
	return slices.ContainsFunc(running, func(r report) bool { return slices.Contains(witnesses, r.run) })
}

// until returns the time of a notice's end, which is never before its start.
func (p *planner) until(s *standing, n state.Notice) time.Time {
	end := p.now
	if !s.State.Live() && !s.Ended.IsZero() {
		end = s.Ended
	}
	return slices.MaxFunc([]time.Time{end, n.From}, time.Time.Compare).UTC()
}

// refused reports whether an Alertmanager has no room for a page among the alerts of its name.
func (p *planner) refused(s *standing, n state.Notice) bool {
	dropped := func(r report) bool { return len(r.dropped) > 0 && r.dropped[s.labelsOf(p.cluster, &n)] }
	return n.Severity == incident.Critical && n.Name == names[s.Kind] && slices.ContainsFunc(p.reports, dropped)
}

func (p *planner) begin(s *standing, severity incident.Severity, earlier []state.Notice) state.Notice {
	n := state.Notice{
		Name: names[s.Kind], Severity: severity, Region: s.region, Node: s.node, Cause: s.Cause, Labels: s.Labels, Number: 1,
		State: state.NoticeFiring, From: s.Opened, Repages: s.Repages, Unsent: len(p.reports) == 0, Followed: true,
	}
	if s.Kind == incident.Outage {
		n.Number = p.outageNumber(s.sampled)
	}
	if len(earlier) > 0 {
		last := earlier[len(earlier)-1]
		if uint64(s.ID) <= p.head.Floor && s.Kind != incident.Outage { // A restore may have lost its later notices.
			n.Number = int64(p.head.NumberAfter(0))
		}
		if n.Number = max(n.Number, last.Number+1); last.Name != n.Name || p.refused(s, last) {
			n.Name += fmt.Sprint("_", s.ID) // Alertmanager's limit is for each name.
		}
	}
	return n
}

func sameNotice(a, b state.Notice) bool {
	type plain struct {
		name, region, node                string
		severity                          incident.Severity
		cause                             wire.Cause
		state                             state.NoticeState
		number                            int64
		repages                           int
		openAt                            uint64
		unsent, heard, followed, orphaned bool
	}
	of := func(n *state.Notice) plain {
		return plain{n.Name, n.Region, n.Node, n.Severity, n.Cause, n.State, n.Number, n.Repages, n.OpenAt, n.Unsent, n.Heard, n.Followed, n.Orphaned}
	}
	sameTimes := a.From.Equal(b.From) && a.Until.Equal(b.Until)
	return of(&a) == of(&b) && sameTimes && slices.Equal(a.Witnesses, b.Witnesses) && maps.Equal(a.Labels, b.Labels)
}
