package incident

import (
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Plan is what a silence for planned work may have besides a place and a time. The zero value has none of it.
type Plan struct {
	// Label and Listed narrow its place to the lines that have the label now, and to those of a list.
	Label  facts.Label `json:"label,omitzero"`
	Listed ListedLines `json:"listed,omitzero"`
	// Every makes it recur, until it is lifted. From and Until are then those of its first time.
	Every time.Duration `json:"every,omitempty"`
	// UpTo makes it brief. It then mutes nothing, but a line that goes down under it gets no incident for so long.
	UpTo time.Duration `json:"up_to,omitempty"`
}

// Plain reports whether the plan has nothing.
func (p Plan) Plain() bool { return !p.PicksLines() && p.Every == 0 && p.UpTo == 0 }

// PicksLines reports whether the plan leaves out some lines of its place.
func (p Plan) PicksLines() bool { return p.Label.Name != "" || p.Listed.Len() > 0 }

// ListedLines stay packed, since thousands of silences may each list thousands.
type ListedLines struct{ *lineset.Frozen }

// ListOf returns the list of some ascending lines.
func ListOf(lines ...uint32) ListedLines {
	return ListedLines{must.Get(lineset.Freeze(lineset.Append(nil, lines), topology.MaxLines))}
}

// MarshalText implements encoding.TextMarshaler.
func (l ListedLines) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, l.Encoded()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *ListedLines) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		l.Frozen, err = lineset.Freeze(packed, topology.MaxLines)
	}
	return err
}

// HoldsLine reports whether a silence is one for a line. To ask that of many silences, use a SilenceIndex.
func (s *Silence) HoldsLine(inventory *topology.Inventory, labels *facts.Table, line uint32) bool {
	if !s.admits(inventory, labels, line) {
		return false
	}
	return s.Listed.Len() == 0 || s.Listed.Has(line) || slices.Contains(s.Listed.Heirs(inventory), line)
}

// admits is HoldsLine, but for the list.
func (s *Silence) admits(inventory *topology.Inventory, labels *facts.Table, line uint32) bool {
	if s.Place != (Place{}) {
		at := inventory.Place(line)
		place := Place{Region: at.Region, Node: at.Node, Port: at.Port}
		if s.Place.Line != "" {
			place.Line = inventory.Name(line)
		}
		if !s.Place.Holds(place) {
			return false
		}
	}
	// A line loses its labels as it is retired, but is watched for some windows more.
	return s.Label.Name == "" || strings.EqualFold(labels.LastLabel(line, s.Label.Name), s.Label.Value)
}

// ByLine reports whether the lines of one port may differ under a silence.
func (s *Silence) ByLine() bool { return s.Place.Line != "" || s.PicksLines() }

// HoldsAny reports whether a silence holds a line that is in the inventory. It starts from the lines that the silence names, if any.
func (s *Silence) HoldsAny(inventory *topology.Inventory, labels *facts.Table) bool {
	labels = labels.Scanning()
	holds := func(line uint32) bool {
		return int(line) < inventory.Len() && inventory.Active(line) && s.HoldsLine(inventory, labels, line)
	}
	if s.Place.Line != "" {
		line, known := inventory.Lookup(s.Place.Line)
		return known && holds(line)
	}
	if !s.PicksLines() {
		for at, lines := range inventory.Places() {
			if lines > 0 && s.Place.Holds(Place{Region: at.Region, Node: at.Node, Port: at.Port}) {
				return true
			}
		}
		return false
	}
	candidates := s.Listed.All
	if s.Listed.Len() == 0 {
		candidates = s.likelyLines(inventory, labels)
	}
	for line := range candidates {
		if holds(line) {
			return true
		}
	}
	return false
}

// likelyLines yields all the lines that a silence may hold by its place and its label. Neighbours are ruled out together.
func (s *Silence) likelyLines(inventory *topology.Inventory, labels *facts.Table) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		sieve, lines := facts.NewSieve(strings.ToLower(s.Label.Value)), uint32(inventory.Len())
		last, within := ^uint32(0), false
		for first := uint32(0); first < lines; first += 64 {
			if s.Label.Name != "" && !sieve.Passes(labels.LabelsAround(first)) {
				continue
			}
			for line := first; line < min(first+64, lines); line++ {
				if place := inventory.PlaceIndex(line); place != last {
					at := inventory.PlaceAt(place)
					last, within = place, s.Place.Holds(Place{Region: at.Region, Node: at.Node, Port: at.Port})
				}
				if within && !yield(line) {
					return
				}
			}
		}
	}
}

// never is later than any time that a silence may state.
var never = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)

// End returns the time after which a silence is no longer in force.
func (s *Silence) End() time.Time {
	switch {
	case s.Every == 0:
		return s.Until
	case s.Lifted != nil:
		return s.Lifted.At
	}
	return never
}

// turn returns a silence as it is for the last time that has begun by some moment, or else for its first.
func (s Silence) turn(at time.Time) Silence {
	if s.Every == 0 {
		return s
	}
	if s.Lifted != nil && s.Lifted.At.Before(at) {
		at = s.Lifted.At
	}
	for at.Sub(s.From) >= s.Every { // A Duration holds 292 years at most, so a start long ago takes several steps.
		later := at.Sub(s.From).Truncate(s.Every)
		s.From, s.Until = s.From.Add(later), s.Until.Add(later)
	}
	if s.Lifted != nil && !s.Lifted.At.Before(s.Until) { // That time ended by itself.
		s.Lifted = nil
	}
	s.Every = 0
	return s
}

// at is turn, and also reports whether the silence is in force then.
func (s Silence) at(moment time.Time) (_ Silence, inForce bool) {
	s = s.turn(moment)
	from, until := s.Span()
	return s, !moment.Before(from) && moment.Before(until)
}

// Turns returns each time of a silence that may overlap a period, as a silence that does not recur.
func (s Silence) Turns(from, to time.Time) []Silence {
	turns := []Silence{s.turn(from)}
	for s.Every > 0 {
		next := turns[len(turns)-1].From.Add(s.Every)
		if !next.Before(to) || !next.Before(s.End()) {
			break
		}
		turns = append(turns, s.turn(next))
	}
	return turns
}

// Next returns the time of a silence that is in force at some moment, or else its next. Of one that is over, it is the last.
func (s Silence) Next(now time.Time) Silence {
	turn := s.turn(now)
	if s.Every > 0 && s.Lifted == nil && !now.Before(turn.Until) {
		return s.turn(now.Add(s.Every))
	}
	return turn
}

// Lapses returns the time after which a silence bears on no line: a brief one still spares those that went down at its very end.
func (s *Silence) Lapses() time.Time {
	end := s.End()
	if s.Lifted != nil && s.Lifted.At.Before(end) {
		end = s.Lifted.At
	}
	return end.Add(s.UpTo)
}

// Steady returns the period around some moment in which none of some silences begins or ends.
func Steady(silences []Silence, at time.Time) (from, until time.Time) {
	until = never
	for _, s := range silences {
		turn := s.turn(at)
		begins, ends := turn.Span()
		for _, change := range [...]time.Time{begins, ends, turn.From.Add(s.Every)} {
			switch {
			case change.After(at) && change.Before(until):
				until = change
			case !change.After(at) && change.After(from):
				from = change
			}
		}
	}
	return from, until
}

// sameTurn reports whether two are one silence at the same time, neither prolonged nor lifted since.
func sameTurn(a, b Silence) bool {
	return a.ID == b.ID && SameLines(a, b) && a.From.Equal(b.From) && a.Until.Equal(b.Until) && (a.Lifted == nil) == (b.Lifted == nil)
}

// SameLines reports whether two silences hold the same lines.
func SameLines(a, b Silence) bool {
	return a.Place == b.Place && (a.ID == b.ID && a.Label == b.Label || !a.PicksLines() && !b.PicksLines())
}
