package incident

import (
	"encoding/base64"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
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
func (p Plan) PicksLines() bool { return p.Label.Name != "" || p.Listed.Set != nil }

// Picks reports whether a line is among those that it leaves in.
func (p Plan) Picks(labels *facts.Table, line uint32) bool {
	return (p.Listed.Set == nil || p.Listed.Has(line)) && (p.Label.Name == "" || hasLabel(labels, line, p.Label))
}

// ListedLines are stored packed, since a list may have a million.
type ListedLines struct{ lineset.Set }

// MarshalText implements encoding.TextMarshaler.
func (l ListedLines) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, l.Append(nil)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *ListedLines) UnmarshalText(text []byte) error {
	packed, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		l.Set, _, err = lineset.DecodeSet(packed, topology.MaxLines)
	}
	return err
}

// HoldsLine reports whether a silence is one for a line.
func (s *Silence) HoldsLine(inventory *topology.Inventory, labels *facts.Table, line uint32) bool {
	at := inventory.Place(line)
	place := Place{Region: at.Region, Node: at.Node, Port: at.Port}
	if s.Place.Line != "" {
		place.Line = inventory.Name(line)
	}
	return s.Place.Holds(place) && s.Picks(labels, line)
}

// ByLine reports whether the lines of one port may differ under a silence.
func (s *Silence) ByLine() bool { return s.Place.Line != "" || s.PicksLines() }

// PickedLines returns the lines of the inventory that a silence holds. It reads them all, unless the silence names some.
func (s *Silence) PickedLines(inventory *topology.Inventory, labels *facts.Table) lineset.Set {
	lines := s.Listed.Set
	if line, known := inventory.Lookup(s.Place.Line); known && s.Place.Line != "" {
		lines = lineset.SetOf(line)
	} else if lines == nil && s.Place.Line == "" {
		lines = lineset.Select(inventory.Len(), all)
	}
	labels = labels.Scanning()
	return lines.Where(func(line uint32) bool {
		return int(line) < inventory.Len() && inventory.Active(line) && s.Picks(labels, line) && s.HoldsLine(inventory, labels, line)
	})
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
	if at.After(s.From) {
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

// NextStart returns when a silence next begins after some moment. It is no later than that moment if it never does.
func (s Silence) NextStart(now time.Time) time.Time {
	turn := s.turn(now)
	from, _ := turn.Span()
	if s.Every > 0 && s.Lifted == nil && !from.After(now) {
		return turn.From.Add(s.Every)
	}
	return from
}

// SameLines reports whether two silences hold the same lines.
func SameLines(a, b Silence) bool {
	return a.Place == b.Place && (a.ID == b.ID && a.Label == b.Label || !a.PicksLines() && !b.PicksLines())
}
