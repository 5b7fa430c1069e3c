package incident

import "time"

// Silence keeps the incidents that lie wholly within a place from paging for a
// while. It changes no alert set, and the incidents are still recorded.
type Silence struct {
	ID      uint64    `json:"id"`
	Place   Place     `json:"place"` // empty for the whole network
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
	Reason  string    `json:"reason"`
	Created Stamp     `json:"created"`
	Lifted  *Stamp    `json:"lifted,omitempty"` // set if it was ended early
}

// Over reports whether the silence has expired or was lifted.
func (s *Silence) Over(now time.Time) bool { return s.Lifted != nil || !now.Before(s.Until) }

// Span returns when the silence is, or was, in force.
func (s *Silence) Span() (from, until time.Time) {
	from, until = s.From, s.Until
	if s.Created.At.After(from) {
		from = s.Created.At
	}
	if s.Lifted != nil {
		until = s.Lifted.At
	}
	return from, until
}

// Mutes reports whether the silence holds the incident back at the given time.
// Work on the network never excuses an outage of the cluster itself.
func (s *Silence) Mutes(i *Incident, at time.Time) bool {
	from, until := s.Span()
	return i.Kind != Outage && !at.Before(from) && at.Before(until) && s.Place.Covers(i.Scope.Place)
}

// MarkSilenced sets SilencedBy to the first silence that mutes a live incident, or to 0.
func (i *Incident) MarkSilenced(silences []Silence, now time.Time) {
	i.SilencedBy = 0
	for _, s := range silences {
		if i.State.Live() && s.Mutes(i, now) {
			i.SilencedBy = s.ID
			return
		}
	}
}
