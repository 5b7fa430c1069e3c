package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Track commits what a window, or some late alerts, did to the incidents. It is accepted only from
// a leader that knew of every Track before it, so each change is made once.
// The windows between After and Window changed nothing. An incident that
// escalates, widens, spreads, reopens or has another outage loses its acknowledgement. One that relapses
// loses its reason and evidence. One that is merged passes its notes on.
type Track struct {
	After  int64 `json:"after"`
	Window int64 `json:"window"`
	// AfterLate and Late are the Head.LateSeq that was tracked before, and is now.
	AfterLate uint64          `json:"after_late,omitempty"`
	Late      uint64          `json:"late,omitempty"`
	Changes   []trackedChange `json:"changes,omitempty"`
	Usual     *incident.Usual `json:"usual,omitempty"`
	// Mute follows the changes. A Track that has one needs no new window. AfterMutes counts the earlier Tracks that had one.
	Mute       *Mute  `json:"mute,omitempty"`
	AfterMutes uint64 `json:"after_mutes,omitempty"`
	// The lines of Sightings follow those of the changes.
	Sightings []incident.Sighting `json:"sightings,omitempty"`
	// Measured says that lines ends with those that have had their first verdict.
	Measured bool       `json:"measured,omitempty"`
	Moves    []movedRow `json:"moves,omitempty"`
	// Expire drops the incidents, events and silences that ended before it.
	Expire time.Time `json:"expire,omitzero"`
	lines  []byte    // of each change: the lines that joined, as one set for each onset, and then those that left
	// These are set only by retired kinds. Without onsets, the lines that joined are one set.
	keepsAcks, keepsHandling, withoutOnsets, withoutOutages bool
}

// trackedChange carries the title too, so that no build words an event differently.
type trackedChange struct {
	Incident incident.Incident    `json:"incident"`
	Title    string               `json:"title"`
	Events   []incident.EventType `json:"events,omitempty"`
	Onsets   []int64              `json:"onsets,omitempty"`
	Forget   []int64              `json:"forget,omitempty"`
	Unseen   int                  `json:"unseen,omitempty"`
	Reason   wire.Reason          `json:"reason,omitzero"`
	// OnlyBlind is the new row of tableOnlyBlind. Only retired kinds have one.
	OnlyBlind []byte `json:"only_blind,omitempty"`
}

// NewTrack returns the command for a window's changes.
func NewTrack(after, window int64, changes []incident.Change) *Track {
	t := &Track{After: after, Window: window}
	for _, c := range changes {
		change := trackedChange{Incident: c.Incident, Title: c.Title(), Events: c.Events, Forget: c.Forget, Unseen: c.Unseen, Reason: c.Reason}
		for _, cohort := range c.Joined {
			change.Onsets, t.lines = append(change.Onsets, cohort.Onset), cohort.Lines.Append(t.lines)
		}
		t.Changes, t.lines = append(t.Changes, change), c.Left.Append(t.lines)
	}
	return t
}

// Kind implements Command.
func (*Track) Kind() Kind { return 2250 }

func (t *Track) bulk() *[]byte { return &t.lines }

// follows refuses a Track unless it comes right after what is committed, which it returns.
func (t *Track) follows(c *change) (Progress, error) {
	progress, err := readProgress(c.tx)
	if err != nil {
		return progress, err
	}
	tracked, trackedLate := progress.Through, progress.LateSeq
	if t.AfterMutes != progress.Mutes {
		return progress, Refusal(fmt.Sprintf("incidents have been muted %d times, and not %d", progress.Mutes, t.AfterMutes))
	}
	if t.AfterLate != trackedLate || t.Late < trackedLate || t.Late > c.head.LateSeq {
		return progress, Refusal(fmt.Sprintf("late alerts are tracked through %d, so %d cannot follow %d", trackedLate, t.Late, t.AfterLate))
	}
	idle := t.Window == tracked && t.Late == trackedLate && t.Mute == nil
	if t.After != tracked || t.Window < tracked || idle || t.Window > c.head.Last {
		return progress, Refusal(fmt.Sprintf("incidents are tracked through window %d, so %d cannot follow %d", tracked, t.Window, t.After))
	}
	return progress, nil
}

func (t *Track) apply(c *change) ([]byte, error) {
	var parts trackParts
	progress, err := t.follows(c)
	if err = cmp.Or(err, load(c.tx, keyTrackParts, &parts)); err != nil {
		return nil, err
	}
	if parts.Whole {
		return refuse("the changes of an earlier window are still being applied")
	}
	changes, sightings, measured, err := t.decode(c.head.Current.Inventory.Len())
	moves, movesErr := t.movedRows()
	if err = errors.Join(err, movesErr); err != nil {
		return refuse("the incidents of window %d: %v", t.Window, err)
	}
	for i, change := range changes {
		if err := t.track(c, change, &t.Changes[i]); err != nil {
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
	t.saveMoves(c, moves)
	if t.Mute != nil {
		_, err := t.Mute.apply(c)
		if err = errors.Join(err, c.save(keyTrackedMutes, progress.Mutes+1)); err != nil {
			return nil, err
		}
	}
	if !t.Expire.IsZero() && !t.withoutOnsets { // The retired kinds keep no silence.
		if err := c.shelveSilences(t.Expire); err != nil {
			return nil, err
		}
	}
	if !t.Expire.IsZero() {
		trimEvents := func(tx raftlog.Tx) error { return expireEvents(tx, t.Expire) }
		if err := errors.Join(c.expireIncidents(t.Expire), c.tx.Tidy(trimEvents), c.expireSilences(t.Expire), c.expireMoves(t.Expire)); err != nil {
			return nil, err
		}
	}
	if parts.Stored > 0 { // Their leader fell before it had stored them all.
		c.dropParts(parts)
	}
	if t.Late > progress.LateSeq {
		err = c.save(keyTrackedLate, t.Late)
	}
	if t.Usual != nil {
		err = errors.Join(err, c.save(keyUsual, t.Usual))
	}
	return nil, errors.Join(err, c.addSightings(sightings), c.addMeasured(measured), c.save(keyTracked, t.Window))
}

func (t *Track) decode(limit int) (changes []incident.Change, sightings []incident.Sighting, measured lineset.Set, err error) {
	rest := t.lines
	for _, c := range t.Changes {
		change, onsets := incident.Change{Incident: c.Incident, Events: c.Events, Forget: c.Forget, Unseen: c.Unseen}, c.Onsets
		if t.withoutOnsets {
			onsets = []int64{t.Window}
		}
		for _, onset := range onsets {
			cohort := incident.Cohort{Onset: onset}
			if cohort.Lines, rest, err = lineset.DecodeSet(rest, limit); err != nil {
				return nil, nil, nil, err
			}
			change.Joined = append(change.Joined, cohort)
		}
		if change.Left, rest, err = lineset.DecodeSet(rest, limit); err != nil {
			return nil, nil, nil, err
		}
		changes = append(changes, change)
	}
	for _, s := range t.Sightings {
		if s.Lines, rest, err = lineset.DecodeSet(rest, limit); err != nil {
			return nil, nil, nil, err
		}
		sightings = append(sightings, s)
	}
	if t.Measured {
		measured, _, err = lineset.DecodeSet(rest, limit)
	}
	return changes, sightings, measured, err
}

func (t *Track) track(c *change, change incident.Change, stored *trackedChange) error {
	id := change.Incident.ID
	var i incident.Incident
	if err := load(c.tx, tableIncidents.key(uint64(id)), &i); err != nil {
		return err
	}
	news, err := t.moveLines(c, &change)
	if len(stored.OnlyBlind) > 0 {
		c.tx.Set(tableOnlyBlind.key(uint64(id)), append([]byte{valueVersion}, stored.OnlyBlind...))
	}
	if i.ID == 0 {
		err = errors.Join(err, c.save(keyIncidentCount, id))
	} else {
		c.tx.Delete(indexKey(&i))
		err = errors.Join(err, t.renew(c, &i, &change, news))
	}
	if !t.keepsHandling && slices.Contains(change.Events, incident.EventRelapsed) {
		err = errors.Join(err, c.forgetCause(&i))
	}
	if stored.Reason.Valid() {
		i.Reason = stored.Reason
	}
	change.Incident.Handling = i.Handling
	i = change.Incident
	c.tx.Set(indexKey(&i), []byte{valueVersion})
	for _, what := range change.Events {
		err = errors.Join(err, c.appendEvent(incident.Event{
			Type: what, At: i.Updated, Window: t.Window, Incident: id, Severity: i.Severity, Lines: i.Lines, Text: stored.Title,
		}))
	}
	return errors.Join(err, c.saveIncident(&i))
}

// renew makes an incident page again if a change, which brings it so many new lines, calls for attention anew.
func (t *Track) renew(c *change, i *incident.Incident, change *incident.Change, news int) error {
	acknowledged := i.Acknowledged != nil
	if acknowledged && change.Unseen > 0 {
		i.Unseen += news
	}
	spread, renews := slices.Contains(change.Events, incident.EventSpread), change.Renews(i)
	unseen := acknowledged && change.Unseen > 0 && i.Unseen >= change.Unseen
	if !t.withoutOutages && !t.withoutOnsets {
		renews = renews && !change.Narrows(i)
		unseen = unseen || acknowledged && t.struckAgain(i, change)
	}
	if !spread && !renews && unseen {
		spread, change.Events = true, append(slices.Clip(change.Events), incident.EventSpread)
	}
	if t.keepsAcks || !spread && !renews {
		return nil
	}
	if (acknowledged || spread) && !t.keepsHandling && i.Severity == change.Incident.Severity {
		i.Repage(change.Incident.Updated)
	}
	if acknowledged {
		i.Acknowledged, i.Covered, change.Events = nil, 0, append(slices.Clip(change.Events), incident.EventUnacknowledged)
	}
	return c.noteNews(i.ID)
}

// struckAgain reports whether an acknowledged page has an outage that began after the acknowledgement.
func (t *Track) struckAgain(i *incident.Incident, change *incident.Change) bool {
	if i.Covered == 0 {
		i.Covered = t.After
	}
	if change.Incident.Severity != incident.Critical {
		return false
	}
	// Late alerts join as of the last window, which may be covered already.
	if t.Window == i.Covered && change.Unseen > 0 && change.Gained().Len() >= change.Unseen {
		i.Covered--
	}
	return change.Incident.State.Live() && change.Incident.Struck > i.Covered
}

// moveLines stores a change of an incident's lines. It returns how many the incident has never had before.
func (t *Track) moveLines(c *change, change *incident.Change) (news int, err error) {
	id, gained := uint64(change.Incident.ID), change.Gained()
	edit := func(key []byte, add, remove lineset.Set) (added int) {
		if len(add)+len(remove) == 0 {
			return 0
		}
		before, failed := readSet(c.tx, key)
		after := before.Union(add)
		added, err = after.Len()-before.Len(), errors.Join(err, failed)
		if added > 0 || len(remove) > 0 {
			c.tx.Set(key, after.Without(remove).Append([]byte{valueVersion}))
		}
		return added
	}
	edit(tableMembers.key(id), gained, change.Left)
	news = edit(tableEver.key(id), gained, nil)
	for _, cohort := range change.Joined {
		if !t.withoutOnsets {
			edit(tableOnsets.key(id, uint64(cohort.Onset)), cohort.Lines, nil)
		}
	}
	for _, onset := range change.Forget {
		c.tx.Delete(tableOnsets.key(id, uint64(onset)))
	}
	return news, err
}

// Tracked returns the last window whose changes to the incidents are committed, or 0.
func (s *Store) Tracked() (int64, error) {
	return view(s, func(r raftlog.Reader) (window int64, err error) {
		err = load(r, keyTracked, &window)
		return window, err
	})
}

// Progress says how much of a tracker's work is committed. Each Track changes it.
type Progress struct {
	Through int64  // the last window whose changes are committed, or 0
	LateSeq uint64 // the same, for late alerts
	Mutes   uint64 // the Tracks that had a Mute
}

func readProgress(r raftlog.Reader) (p Progress, err error) {
	err = errors.Join(load(r, keyTracked, &p.Through), load(r, keyTrackedLate, &p.LateSeq), load(r, keyTrackedMutes, &p.Mutes))
	return p, err
}
