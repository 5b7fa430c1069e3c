package incident

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Topic is what a Sighting is of. The log stores these numbers.
type Topic uint8

const (
	_                 Topic = iota // 0.5.0 noted here which lines were down at night
	topicStrays                    // by young windows (strays.go)
	topicRepeats                   // the same
	topicOnsets                    // by windows: the lines that went down, and stayed so with no incident (spells.go)
	topicHeld                      // the same for those whose tickets were first held
	topicUnexcused                 // the same for the blind lines that a power cut ceased to excuse (power.go)
	topicGasped                    // by the onsets of power cuts: their lines that have been off
	topicOutOfService              // as a whole, when it changes: the accepted lines that have been blind ever since (accepted.go)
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

// replace makes some lines, or none, all that a topic has. Its slot must be a new one.
func (d *diary) replace(at entry, lines lineset.Set) {
	maps.DeleteFunc(d.lines, func(e entry, _ lineset.Set) bool { return e.topic == at.topic })
	d.lines[at] = lines
	d.unsaved = append(d.unsaved, Sighting{at.topic, at.slot, at.slot, lines})
}

// newest returns the lines of a topic's last slot.
func (d *diary) newest(topic Topic) lineset.Set {
	slots := d.slots(topic)
	if len(slots) == 0 {
		return nil
	}
	return d.lines[entry{topic, slots[len(slots)-1]}]
}

// has reports whether anything has been noted on a topic.
func (d *diary) has(topic Topic) bool { return len(d.slots(topic)) > 0 }

// slots returns those of a topic, oldest first.
func (d *diary) slots(topic Topic) (slots []int64) {
	for at := range d.lines {
		if at.topic == topic {
			slots = append(slots, at.slot)
		}
	}
	slices.Sort(slots)
	return slots
}

// latest sorts some lines by the last slot that has each, oldest first. It leaves out those that none has.
func (d *diary) latest(topic Topic, lines lineset.Set) (cohorts []Cohort) {
	if len(lines) == 0 {
		return nil
	}
	wanted := lines.Bitmap()
	for _, slot := range slices.Backward(d.slots(topic)) {
		if found := d.lines[entry{topic, slot}].In(wanted.Word); len(found) > 0 {
			wanted.Exclude(found)
			cohorts = append(cohorts, Cohort{slot, found})
		}
	}
	slices.Reverse(cohorts)
	return cohorts
}

// between returns the lines of a topic's slots from one through another.
func (d *diary) between(topic Topic, first, last int64) lineset.Set {
	var cohorts []Cohort
	for slot := first; slot <= last; slot++ {
		if lines := d.lines[entry{topic, slot}]; len(lines) > 0 {
			cohorts = append(cohorts, Cohort{slot, lines})
		}
	}
	return LinesOf(cohorts)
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
