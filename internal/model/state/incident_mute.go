package state

import (
	"errors"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Mute records which incidents silences have begun or ceased to keep from the pager.
// The pager takes the first for the incident's end. So the second must page, and ends an acknowledgement.
// It is now committed only as part of a Track.
type Mute struct {
	At    time.Time           `json:"at"`
	Marks []incident.MuteMark `json:"marks"`
}

// Kind implements Command.
func (*Mute) Kind() Kind { return 897 }

func (m *Mute) apply(c *change) ([]byte, error) {
	for _, mark := range m.Marks {
		i, err := readIncident(c.tx, mark.Incident)
		if errors.Is(err, ErrNoIncident) {
			continue
		} else if err != nil {
			return nil, err
		}
		if i.Muted.By != 0 && mark.Muted.By == 0 && i.Acknowledged != nil {
			i.Repage(m.At)
			if err := errors.Join(c.noteNews(i.ID), c.appendEvent(incident.Event{
				Type: incident.EventUnacknowledged, At: m.At, Incident: i.ID, Silence: i.Muted.By, Severity: i.Severity, Lines: i.Lines, Text: i.Headline(),
			})); err != nil {
				return nil, err
			}
		}
		i.Muted = mark.Muted
		c.journal.News++
		if err := c.saveIncident(i); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// MarkSilenced sets the SilencedBy of some incidents, as of a time.
func (s *Store) MarkSilenced(incidents []incident.Incident, now time.Time) error {
	if !slices.ContainsFunc(incidents, func(i incident.Incident) bool { return i.State.Live() }) {
		return nil
	}
	inForce, err := s.SilencesInForce(now)
	if err != nil {
		return err
	}
	return s.read(func(r raftlog.Reader) (err error) {
		for n := 0; n < len(incidents) && err == nil; n++ {
			err = s.markSilenced(r, &incidents[n], inForce)
		}
		return err
	})
}

// markSilenced sets a live incident's SilencedBy. That goes by the lines that are affected or, if none is, by all that were.
// Work on the network never excuses an outage of the cluster itself, which has no lines.
func (s *Store) markSilenced(r raftlog.Reader, i *incident.Incident, inForce *incident.SilenceIndex) error {
	if !i.State.Live() || inForce.Len() == 0 {
		return nil
	}
	lines, err := readLines(r, tableMembers, i.ID)
	if err == nil && len(lines) == 0 {
		lines, err = readLines(r, tableEver, i.ID)
	}
	head := s.Head()
	i.SilencedBy = inForce.Cover(lines, head.Current.Inventory, head.Facts).By
	return err
}
