package memory

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
)

// Version is that of Saved. Versions 1 to 4 are read as oldDoubts says. Version 5 lacks WellShared, and Ignored in Seen.
const Version = 6

// Saved says how far one file of baselines can be believed. Anchors are not saved, but asked for again.
type Saved struct {
	Version int `json:"version"`
	// Baselines is that file's checksum. This is written first, so Before has the Saved of the file that it replaces.
	Baselines uint32          `json:"baselines"`
	Before    json.RawMessage `json:"before,omitempty"`
	// Accepted is the serial of the last acceptance that the baselines reflect.
	Accepted int64 `json:"accepted"`
	// Unchecked lists the lines of which only the series that are marked so are Own. Any other line is Own as a whole.
	Unchecked []string `json:"unchecked,omitempty"`
	// Contested lists those of them that may have been faulty when the collector met them.
	Contested []string               `json:"contested,omitempty"`
	Pending   map[string]*acceptance `json:"pending,omitempty"`
	Absent    map[string]*absence    `json:"absences,omitempty"`
	Places    map[string]*place      `json:"places,omitempty"`
	Misfits   map[string]int         `json:"misfits,omitempty"`
	// Seen is by line, and then by series.
	Seen map[string]map[string]sighting `json:"seen,omitempty"`
	// WellShared lists the lines that have had no fault at some time since they began to share their addresses.
	WellShared []string `json:"well_shared,omitempty"`
	oldDoubts
}

// oldDoubts has the lines whose baselines an earlier release did not trust.
type oldDoubts struct {
	// Untried lines were being learnt, and Uncompared ones were yet to be held against the cluster's baselines.
	Untried    []string `json:"untried,omitempty"`
	Uncompared []string `json:"uncompared,omitempty"`
	// Doubted lines were faulty when the collector met them. It could judge those of which it was a witness.
	Doubted map[string]struct{ Witness bool } `json:"doubted,omitempty"`
	// Disputes has the lines that others had known first, each with those who called it faulty.
	Disputes map[string]struct{ Accusers map[string]bool } `json:"disputes,omitempty"`
}

func (o oldDoubts) unchecked() []string {
	lines := slices.Concat(o.Untried, o.Uncompared, slices.Collect(maps.Keys(o.Disputes)), slices.Collect(maps.Keys(o.Doubted)))
	slices.Sort(lines)
	return slices.DeleteFunc(slices.Compact(lines), func(name string) bool { return o.Doubted[name].Witness })
}

func (o oldDoubts) contested() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.Disputes)), func(name string) bool { return len(o.Disputes[name].Accusers) == 0 })
}

// Save returns what goes with a file of baselines. It shares memory with m.
func (m *Memory) Save(baselines uint32) Saved {
	s := Saved{Version: Version, Baselines: baselines, Accepted: m.accepted, Pending: m.pending, Absent: m.absent, Places: m.places.known, Seen: map[string]map[string]sighting{}}
	s.Misfits, s.WellShared = maps.Clone(m.places.misfits), slices.Sorted(maps.Keys(m.wellShared))
	for name, l := range m.lines {
		for _, c := range l.checks {
			if c.vote != 0 && !c.done { // It votes again after a restart.
				s.Misfits[c.told.Metric] -= c.vote
			}
		}
		if !l.restarted {
			s.Unchecked = append(s.Unchecked, name)
		}
		if len(l.seen) > 0 {
			s.Seen[name] = l.seen
		}
		if l.contested {
			s.Contested = append(s.Contested, name)
		}
	}
	slices.Sort(s.Unchecked)
	slices.Sort(s.Contested)
	return s
}

// About returns what goes with a file of baselines, or nil if s has nothing that does. Version 1 left the last acceptance to another file.
func (s Saved) About(baselines uint32, accepted *int64) *Saved {
	before := s.Before
	if s.Version == 1 {
		s.Baselines, s.Accepted = baselines, *cmp.Or(accepted, new(int64(unknownSerial)))
	}
	if s.Version >= 1 && s.Version <= Version && s.Baselines == baselines {
		if s.Version < 5 {
			s.Unchecked, s.Contested = s.unchecked(), s.contested()
		}
		s.Version, s.Before, s.oldDoubts = Version, nil, oldDoubts{}
		return &s
	}
	var earlier Saved
	if json.Unmarshal(before, &earlier) != nil {
		return nil
	}
	return earlier.About(baselines, accepted)
}

// Restore follows the loading of the baselines. With nothing saved to go with those, any may have been learnt during a fault.
func (m *Memory) Restore(s *Saved) {
	known := s != nil
	if !known {
		s = &Saved{Accepted: unknownSerial}
	}
	m.accepted = s.Accepted
	maps.Copy(m.places.known, s.Places)
	maps.Copy(m.places.misfits, s.Misfits)
	for _, name := range s.WellShared {
		m.wellShared[name] = true
	}
	for name, a := range s.Absent {
		if a != nil {
			m.absent[name] = a
		}
	}
	for position, name := range m.detector.Lines() {
		l, all := newLine(), m.detector.Survey(position)
		_, unchecked := slices.BinarySearch(s.Unchecked, name)
		_, l.contested = slices.BinarySearch(s.Contested, name)
		maps.Copy(l.seen, s.Seen[name])
		l.restarted, l.moved = known && !unchecked && len(all) > 0, true
		for _, one := range all { // A new config may have cost one its baseline.
			one.SetOwn(known && one.Begun() && (one.Own() || !unchecked))
			l.restarted = l.restarted && one.Own()
			if seen := l.seen[one.Name]; known && one.AlertedLately() {
				seen.followedTo = one.Last
				l.seen[one.Name] = seen
			}
		}
		for _, seen := range l.seen {
			l.reconfigured = l.reconfigured || l.restarted && seen.Ignored
		}
		if m.lines[name] = l; s.Pending[name] != nil {
			m.pending[name] = s.Pending[name]
		}
	}
}

// Reconfigured returns the Memory for a Detector that has just got a new config. It starts over as after a restart, and asks about every line.
func (m *Memory) Reconfigured() *Memory {
	fresh := New(m.detector, m.window)
	fresh.Restore(new(m.Save(0)))
	for _, l := range fresh.lines {
		l.reconfigured = l.restarted
	}
	return fresh
}
