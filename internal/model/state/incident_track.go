package state

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Track commits what a window, or some late alerts, did to the incidents. It is accepted only from
// a leader that knew of every Track before it, so each change is made once.
// The windows between After and Window changed nothing. An incident that
// escalates, widens or reopens loses its acknowledgement. One that relapses
// loses its reason and evidence. One that is merged passes its notes on.
type Track struct {
	After  int64 `json:"after"`
	Window int64 `json:"window"`
	// AfterLate and Late are the Head.LateSeq that was tracked before, and is now.
	AfterLate uint64          `json:"after_late,omitempty"`
	Late      uint64          `json:"late,omitempty"`
	Changes   []trackedChange `json:"changes,omitempty"`
	// Expire drops the incidents, events and silences that ended before it.
	Expire time.Time `json:"expire,omitzero"`
	lines  []byte    // the joined and the left lines of each change
	// These are set only by retired kinds.
	keepsAcks, keepsHandling bool
}

// trackedChange carries the title too, so that no build words an event differently.
type trackedChange struct {
	Incident incident.Incident    `json:"incident"`
	Title    string               `json:"title"`
	Events   []incident.EventType `json:"events,omitempty"`
	// OnlyBlind is the incident's new set of that name, if it has changed.
	OnlyBlind []byte `json:"only_blind,omitempty"`
}

// NewTrack returns the command for a window's changes.
func NewTrack(after, window int64, changes []incident.Change) *Track {
	t := &Track{After: after, Window: window}
	for _, c := range changes {
		change := trackedChange{Incident: c.Incident, Title: c.Incident.Title(), Events: c.Events}
		if c.OnlyBlind != nil {
			change.OnlyBlind = lineset.Append(nil, *c.OnlyBlind)
		}
		t.Changes = append(t.Changes, change)
		t.lines = lineset.Append(lineset.Append(t.lines, c.Joined), c.Left)
	}
	return t
}

// Kind implements Command.
func (*Track) Kind() Kind { return 896 }

func (t *Track) bulk() *[]byte { return &t.lines }

func (t *Track) apply(c *change) ([]byte, error) {
	var tracked int64
	var trackedLate uint64
	if err := errors.Join(load(c.tx, keyTracked, &tracked), load(c.tx, keyTrackedLate, &trackedLate)); err != nil {
		return nil, err
	}
	if t.AfterLate != trackedLate || t.Late < trackedLate || t.Late > c.head.LateSeq {
		return refuse("late alerts are tracked through %d, so %d cannot follow %d", trackedLate, t.Late, t.AfterLate)
	}
	if t.After != tracked || t.Window < tracked || t.Window == tracked && t.Late == trackedLate || t.Window > c.head.Last {
		return refuse("incidents are tracked through window %d, so %d cannot follow %d", tracked, t.Window, t.After)
	}
	changes, err := t.decode(c.head.Current.Inventory.Len())
	if err != nil {
		return refuse("the incidents of window %d: %v", t.Window, err)
	}
	for i, change := range changes {
		if err := t.track(c, change, t.Changes[i].Title); err != nil {
			return nil, err
		}
	}
	for _, change := range changes {
		if !t.keepsHandling && slices.Contains(change.Events, incident.EventMerged) {
			if err := c.absorb(change.Incident.ID, t.Window); err != nil {
				return nil, err
			}
		}
	}
	if !t.Expire.IsZero() {
		trimEvents := func(tx raftlog.Tx) error { return expireEvents(tx, t.Expire) }
		if err := errors.Join(c.expireIncidents(t.Expire), c.tx.Tidy(trimEvents), c.expireSilences(t.Expire)); err != nil {
			return nil, err
		}
	}
	if t.Late > trackedLate {
		err = c.save(keyTrackedLate, t.Late)
	}
	return nil, errors.Join(err, c.save(keyTracked, t.Window))
}

func (t *Track) decode(limit int) (changes []incident.Change, err error) {
	rest := t.lines
	for _, c := range t.Changes {
		change := incident.Change{Incident: c.Incident, Events: c.Events}
		for _, lines := range []*[]uint32{&change.Joined, &change.Left} {
			if *lines, rest, err = lineset.Decode(nil, rest, limit); err != nil {
				return nil, err
			}
		}
		if len(c.OnlyBlind) > 0 {
			change.OnlyBlind = new([]uint32)
			if *change.OnlyBlind, _, err = lineset.Decode(nil, c.OnlyBlind, limit); err != nil {
				return nil, err
			}
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func (t *Track) track(c *change, change incident.Change, title string) error {
	id := change.Incident.ID
	var saved incident.Saved
	err := load(c.tx, tableIncidents.key(uint64(id)), &saved.Incident)
	if err != nil {
		return err
	}
	moved := len(change.Joined)+len(change.Left) > 0
	if saved.ID == 0 {
		err = c.save(keyIncidentCount, id)
	} else if c.tx.Delete(indexKey(&saved.Incident)); len(change.Joined) > 0 {
		err = readMembers(c.tx, &saved)
	} else if moved { // The tail of a storm has few members, and millions that once were.
		saved.Members, err = readLines(c.tx, tableMembers, id)
	}
	if err != nil {
		return err
	}

	if !t.keepsAcks && saved.ID != 0 && change.Renews(&saved.Incident) {
		if err := c.noteNews(id); err != nil {
			return err
		}
		if saved.Acknowledged != nil {
			if !t.keepsHandling && saved.Severity == change.Incident.Severity {
				saved.Repage(change.Incident.Updated)
			}
			saved.Acknowledged, change.Events = nil, append(slices.Clip(change.Events), incident.EventUnacknowledged)
		}
	}
	if !t.keepsHandling && slices.Contains(change.Events, incident.EventRelapsed) {
		if err := c.forgetCause(&saved.Incident); err != nil {
			return err
		}
	}
	ever := len(saved.Ever)
	saved.Apply(change)
	if moved {
		c.saveLines(tableMembers, id, saved.Members)
	}
	if len(saved.Ever) > ever {
		c.saveLines(tableEver, id, saved.Ever)
	}
	if change.OnlyBlind != nil {
		c.saveLines(tableOnlyBlind, id, saved.OnlyBlind)
	}
	c.tx.Set(indexKey(&saved.Incident), []byte{valueVersion})
	for _, what := range change.Events {
		if err := c.appendEvent(incident.Event{
			Type: what, At: saved.Updated, Window: t.Window, Incident: id, Severity: saved.Severity, Lines: saved.Lines, Text: title,
		}); err != nil {
			return err
		}
	}
	return c.save(tableIncidents.key(uint64(id)), saved.Incident)
}

// Tracked returns the last window whose changes to the incidents are committed, or 0.
func (s *Store) Tracked() (int64, error) {
	return view(s, func(r raftlog.Reader) (window int64, err error) {
		err = load(r, keyTracked, &window)
		return window, err
	})
}

// expireBatch bounds the work of one command. The next one goes on from there.
const expireBatch = 256

func (c *change) expireIncidents(before time.Time) error {
	expired, err := readIndexed(c.tx, tableEnded, 0, uint64(max(0, before.UnixMilli())), expireBatch)
	if err != nil {
		return err
	}
	for _, i := range expired {
		id := uint64(i.ID)
		events, err := rows[incident.Event](c.tx, tableHistory, id, id+1)
		if err != nil {
			return err
		}
		for _, event := range events {
			c.tx.Delete(tableHistory.key(id, event.Seq))
		}
		var windows []uint64
		if err := tableFormer.scan(c.tx, id, id+1, false, func(window uint64, _ []byte) (bool, error) {
			windows = append(windows, window)
			return true, nil
		}); err != nil {
			return err
		}
		for _, window := range windows {
			c.tx.Delete(tableFormer.key(id, window))
		}
		for _, t := range []table{tableIncidents, tableMembers, tableEver, tableOnlyBlind, tableEvidence, tableNews} {
			c.tx.Delete(t.key(id))
		}
		c.tx.Delete(indexKey(&i))
	}
	return nil
}

func expireEvents(tx raftlog.Tx, before time.Time) (err error) {
	var last uint64
	scanErr := tx.Items(streamEvents, 0, math.MaxUint64, false, func(seq uint64, value []byte) bool {
		var event incident.Event
		if err = decodeRow(value, &event); err != nil || !event.At.Before(before) {
			return false
		}
		last = seq
		return true
	})
	if last > 0 {
		tx.Trim(streamEvents, last+1)
	}
	return errors.Join(scanErr, err)
}

func (c *change) expireSilences(before time.Time) error {
	silences, err := readSilences(c.tx)
	for _, s := range silences {
		if s.Until.Before(before) {
			c.tx.Delete(tableSilences.key(s.ID))
		}
	}
	return err
}
