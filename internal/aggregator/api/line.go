package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// historyBudget is how long one page of a line's history may search.
const historyBudget = 250 * time.Millisecond

// line looks up the line that the query names. A name is never part of a path, where "/" and ".." have meanings.
func (s *server) line(c *call) (uint32, error) {
	name := c.query.Get("line")
	if name == "" {
		c.reject("line must be given")
	}
	if c.invalid != nil {
		return 0, c.invalid
	}
	id, ok := findLine(s.Store.Head().Current.Inventory, name)
	if !ok {
		return 0, refuse(http.StatusNotFound, "there is no line %.200q", name)
	}
	return id, nil
}

// findLine forgives spaces around a name, and its case unless two lines differ only in that.
func findLine(lines *topology.Inventory, typed string) (uint32, bool) {
	name := strings.TrimSpace(typed)
	for _, exact := range []string{typed, name} {
		if id, ok := lines.Lookup(exact); ok {
			return id, true
		}
	}
	found := ""
	for id := range uint32(lines.Len()) {
		if other := lines.Name(id); other != found && strings.EqualFold(other, name) {
			if found != "" {
				return 0, false
			}
			found = other
		}
	}
	return lines.Lookup(found)
}

func placeOf(lines *topology.Inventory, id uint32) client.Place {
	return publicPlace(lines.Place(id), lines.Name(id))
}

func publicPlace(p topology.Place, line string) client.Place {
	return client.Place{Region: p.Region, Node: p.Node, Port: p.Port, Line: line}
}

// lineMoves has a move's window as its cursor.
func (s *server) lineMoves(c *call) (any, error) {
	line, err := s.line(c)
	if err != nil {
		return nil, err
	}
	head := s.Store.Head()
	moves, err := s.Store.LineMoves(head.Current.Inventory.Namesakes(line))
	if err != nil {
		return nil, err
	}
	return pageDown(c, moves, func(m state.LineMove) int64 { return m.Window }, func(m state.LineMove) client.Move {
		return client.Move{Window: m.Window, At: head.Schedule.Start(m.Window).UTC(), From: publicPlace(m.From, ""), To: publicPlace(m.To, "")}
	})
}

func (s *server) lineHistory(c *call) (any, error) {
	from, to := c.windows(s.Store.Head().Schedule)
	limit := c.limit()
	line, err := s.line(c)
	if err != nil {
		return nil, err
	}
	head := s.Store.Head()
	lines := head.Current.Inventory
	history := client.History{Place: placeOf(lines, line), Retired: !lines.Active(line), From: max(from, head.Oldest), Through: min(to-1, head.Last)}
	history.Items, history.Labels = []client.Spell{}, publicLabels(head.Facts.Of(line))
	return readingHistory(c.Context(), s, func() (any, error) {
		deadline, oldest := time.Now().Add(historyBudget), history.Through+1
		err := s.Store.Sightings(lines.Namesakes(line), history.From, history.Through+1, func(seen state.Sighting) bool {
			history.Items, oldest = extendSpells(history.Items, seen, head.Schedule), seen.Window
			resume := seen.Window
			if len(history.Items) > limit {
				history.Items, resume = history.Items[:limit], seen.Window+1
			} else if time.Now().Before(deadline) || seen.Window == history.From {
				return true
			}
			history.From, history.Next = resume, fmt.Sprint(resume)
			return false
		})
		if history.Next == "" && c.query.Get("from") != "" {
			history.Items = addUnrecorded(history.Items, head, from, to, oldest)
		}
		return history, err
	})
}

// extendSpells adds the next older window to a list of spells.
func extendSpells(spells []client.Spell, seen state.Sighting, schedule wire.Schedule) []client.Spell {
	if !seen.Alert && !seen.Blind && !seen.Off && !seen.Unwatched {
		return spells
	}
	spell := client.Spell{State: "blind", Undecided: seen.Undecided, Through: seen.Window, End: schedule.End(seen.Window)}
	if seen.Unwatched {
		spell.State = "unwatched"
	} else if seen.Off {
		spell.State = "off"
	}
	if seen.Alert { // An undecided line can only have alerted late.
		spell.State, spell.Late, spell.Undecided = "alert", seen.Undecided, false
	}
	spell.From, spell.Start, spell.PeakE = seen.Window, schedule.Start(seen.Window), seen.E.Value()
	return addSpell(spells, spell)
}

func addSpell(spells []client.Spell, older client.Spell) []client.Spell {
	n := len(spells)
	if n == 0 || !older.Precedes(spells[n-1]) {
		return append(spells, older)
	}
	last := &spells[n-1]
	last.From, last.Start, last.PeakE = older.From, older.Start, max(last.PeakE, older.PeakE)
	return spells
}

// addUnrecorded adds the parts of the windows [from, to) of which there is no record, so that they do not read as healthy.
// oldest is the last window that was read, since more may have expired after head.
// The windows that are just being decided are left out, unless nothing earlier was asked for.
func addUnrecorded(spells []client.Spell, head *state.Head, from, to, oldest int64) []client.Spell {
	add := func(state string, first, end int64) {
		if first, end = max(first, from), min(end, to); first < end {
			spells = addSpell(spells, client.Spell{State: state, From: first, Through: end - 1, Start: head.Schedule.Start(first), End: head.Schedule.End(end - 1)})
		}
	}
	if from > head.Last {
		if to == maxNumber { // No end was given.
			to = from + 1
		}
		add("unknown", from, to)
	}
	add("unknown", head.First, oldest)
	add("unwatched", from, head.First)
	return spells
}

// evidence prefers what the log keeps, so that an opening window always reads the same.
func (s *server) evidence(c *call) (any, error) {
	window := c.number("window", s.Store.Head().Latest)
	line, err := s.line(c)
	if err != nil {
		return nil, err
	}
	if err := s.explain(window, s.Store.Head().Absent(window)); err != nil {
		return nil, err
	}
	ids := s.Store.Head().Current.Inventory.Namesakes(line)
	e, err := s.keptEvidence(c, window, ids)
	if err != nil {
		return nil, err
	}
	for _, id := range ids { // At most one was in the window's inventory, so another's failure does not count against it.
		if len(e.Testimonies) == 0 {
			said, failure := s.Cluster.Evidence(c.Context(), window, id)
			if err = cmp.Or(err, failure); len(said) > 0 {
				e.Testimonies, e.Reason, err = said, s.Cluster.Why(c.Context(), window, id, said), nil
			}
		}
	}
	var kept state.KeptReason
	if err == nil && !e.Reason.Valid() {
		kept, err = s.Store.ReasonOf(ids, window)
		e.Reason = kept.Reason
	}
	if e.Line = line; err == nil && len(e.Testimonies) == 0 && !kept.Valid() {
		err = s.noEvidence(window, ids)
	}
	public := s.publicEvidence(window, e, s.maySeeSeats(c))
	if kept.Window != window {
		public.ReasonWindow = kept.Window
	}
	if head := s.Store.Head(); c.URL.Query().Get("window") == "" {
		latest := head.Newest().Inventory
		if owner, displaced := head.Facts.TakenBy(line); displaced {
			public.AddressTakenBy = latest.Name(owner)
		}
		if s.SourcesOf != nil && err == nil {
			public.Sources = s.SourcesOf(c.Context(), line)
		}
	}
	return public, err
}

// noEvidence says why there is none on a line, given its Namesakes.
func (s *server) noEvidence(window int64, ids []uint32) error {
	why := "the reports of window %d on this line are no longer held"
	err := s.Store.Sightings(ids, window, window+1, func(seen state.Sighting) bool {
		if seen.Unwatched {
			why = "this line was not watched in window %d"
		} else if seen.Blind && !seen.Alert {
			why = "this line was blind in window %d, and no report on it is held: its collectors may have sent none"
		}
		return false
	})
	return cmp.Or(err, error(refuse(http.StatusGone, why, window)))
}

// keptEvidence returns the evidence on a line, given its Namesakes, if the window opened an incident with it in its sample.
func (s *server) keptEvidence(c *call, window int64, ids []uint32) (none state.LineEvidence, _ error) {
	opened := s.Store.Head().Schedule.End(window)
	incidents, _, err := s.Store.Incidents(state.IncidentQuery{Line: &ids[0], From: opened, To: opened.Add(time.Millisecond), Pause: c.Context().Err})
	if err != nil {
		return none, err
	}
	for _, i := range incidents {
		kept, err := s.Store.KeptEvidence(&i, window)
		if err != nil {
			return none, err
		}
		if at := slices.IndexFunc(kept, func(e state.LineEvidence) bool { return slices.Contains(ids, e.Line) }); at >= 0 {
			return kept[at], nil
		}
	}
	return none, nil
}

func publicReason(r wire.Reason) client.Reason {
	if !r.Valid() {
		return client.Reason{}
	}
	return client.Reason{Metric: r.Metric, Value: &r.Value, Expected: &r.Expected, Why: r.String()}
}

var verdictOrder = []wire.Verdict{wire.Outlier, wire.Normal, wire.Off, wire.NoData, wire.Missing, wire.Quarantined}

// publicEvidence orders testimonies by what they say, which tells a reader nothing of seats.
func (s *server) publicEvidence(window int64, e state.LineEvidence, named bool) client.Evidence {
	epoch := s.Store.Head().Current
	said := slices.SortedStableFunc(slices.Values(e.Testimonies), func(a, b wire.Testimony) int {
		return cmp.Or(cmp.Compare(slices.Index(verdictOrder, a.Verdict), slices.Index(verdictOrder, b.Verdict)), cmp.Compare(b.P, a.P))
	})
	return client.Evidence{Line: epoch.Inventory.Name(e.Line), Window: window, Reason: publicReason(e.Reason), Testimonies: convert(said, func(t wire.Testimony) client.Testimony {
		public := client.Testimony{Verdict: string(t.Verdict)}
		if t.Verdict == wire.Outlier {
			public.P = t.P.Float()
		}
		if named {
			public.Collector = epoch.Collectors[t.Collector].Name
		}
		return public
	})}
}
