package incident

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Topic is what a Sighting is of. The log stores these numbers.
type Topic uint8

const (
	_            Topic = iota // 0.5.0 noted here which lines were down at night
	topicStrays               // by young windows (strays.go)
	topicRepeats              // the same
	// Topics is how many there are.
	Topics
)

// Sighting adds some lines to those that were seen in one slot of time. It is what a Tracker knows beyond Memory.
type Sighting struct {
	Topic Topic `json:"topic"`
	Slot  int64 `json:"slot"`
	// Oldest is the first slot of the topic that is still needed.
	Oldest int64       `json:"oldest"`
	Lines  lineset.Set `json:"-"`
}

type entry struct {
	topic Topic
	slot  int64
}

// diary holds the sightings.
type diary struct {
	lines   map[entry]lineset.Set
	unsaved []Sighting
}

// note adds lines to a slot, and keeps so many slots before it.
func (d *diary) note(at entry, keep int64, lines lineset.Set) {
	if lines = lines.Without(d.lines[at]); len(lines) == 0 {
		return
	}
	oldest := max(0, at.slot-keep)
	maps.DeleteFunc(d.lines, func(e entry, _ lineset.Set) bool { return e.topic == at.topic && e.slot < oldest })
	d.lines[at] = d.lines[at].Union(lines)
	if i := slices.IndexFunc(d.unsaved, func(s Sighting) bool { return entry{s.Topic, s.Slot} == at }); i >= 0 {
		d.unsaved[i].Lines = d.unsaved[i].Lines.Union(lines)
	} else {
		d.unsaved = append(d.unsaved, Sighting{at.topic, at.slot, oldest, lines})
	}
}

// NewSightings returns those made since the last call. They are saved with the changes.
func (t *Tracker) NewSightings() (sightings []Sighting) {
	sightings, t.diary.unsaved = t.diary.unsaved, nil
	return sightings
}

// RecallSightings takes those that NewSightings has returned, to any Tracker. It comes before Recall.
func (t *Tracker) RecallSightings(sightings []Sighting) {
	for _, s := range sightings {
		at := entry{s.Topic, s.Slot}
		t.diary.lines[at] = t.diary.lines[at].Union(s.Lines)
	}
}
