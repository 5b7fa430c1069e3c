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

// Mutes reports whether the silence holds the incident back at the given time.
// Work on the network never excuses an outage of the cluster itself.
func (s *Silence) Mutes(i *Incident, now time.Time) bool {
	return i.Kind != Outage && !now.Before(s.From) && !s.Over(now) && s.Place.Covers(i.Scope.Place)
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
