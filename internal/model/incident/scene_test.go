package incident_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// The synthetic topology, in lines.
const (
	port   = topology.LinesPerPort
	node   = port * topology.PortsPerNode
	region = node * topology.NodesPerRegion
)

var schedule = wire.Schedule{Window: 10 * time.Second}

func epochOf(t testing.TB, inventory *topology.Inventory) *placement.Epoch {
	rule, err := fdr.DefaultParams(inventory.Count(), 21, 0.05)
	if err != nil {
		t.Fatal(err)
	}
	return &placement.Epoch{Number: 1, Inventory: inventory, Rule: rule}
}

// seen is what one window says.
type seen struct {
	clear, weak, blind, undecided, off []uint32
	deferred                           bool
	// places alert clearly, and faintPlaces only just.
	places, faintPlaces []wire.PlaceClaim
}

func span(first, count int) (lines []uint32) {
	return every(1, first, count)
}

func every(step, first, count int) (lines []uint32) {
	for n := range count {
		lines = append(lines, uint32(first+n*step))
	}
	return lines
}

// saved is what a store keeps of an incident, and how often it has paged.
type saved struct {
	incident.Incident
	Members, Ever []uint32
	cohorts       []incident.Cohort
	ever          lineset.Set
	pages         int
}

func (s *saved) apply(change incident.Change) {
	if change.Incident.Paging() && (!s.Paging() || slices.Contains(change.Events, incident.EventSpread)) {
		s.pages++
	}
	byOnset := map[int64]lineset.Set{}
	for _, cohort := range s.cohorts {
		byOnset[cohort.Onset] = cohort.Lines.Without(change.Gained())
	}
	for _, cohort := range change.Joined {
		byOnset[cohort.Onset] = byOnset[cohort.Onset].Union(cohort.Lines)
	}
	s.cohorts = nil
	for _, onset := range slices.Sorted(maps.Keys(byOnset)) {
		if lines := byOnset[onset].Without(change.Left); len(lines) > 0 {
			s.cohorts = append(s.cohorts, incident.Cohort{Onset: onset, Lines: lines})
		}
	}
	s.Incident, s.ever = change.Incident, s.ever.Union(change.Gained())
	s.Members, s.Ever = incident.LinesOf(s.cohorts).IDs(), s.ever.IDs()
}

// scene drives a Tracker, and keeps what a store would.
type scene struct {
	t        testing.TB
	epoch    *placement.Epoch
	tracker  *incident.Tracker
	clear    wire.Strength // the least that a clear fault has
	window   int64
	saved    []saved // by id, from 1
	silences []incident.Silence
	labels   *facts.Table
	events   map[incident.ID][]incident.EventType
	commits  int
	warming  func(lineset.Set) lineset.Set
	causes   incident.AskCauses
	polls    incident.AskPolls
	wereOff  incident.AskWereOff
	muted    map[incident.ID]bool // only under a plan
	measured lineset.Set
	sighted  []incident.Sighting
}

// newScene starts after ten quiet windows.
func newScene(t testing.TB, lines int) *scene {
	s := &scene{
		t: t, epoch: epochOf(t, topology.SyntheticInventory(lines)), window: 1000, muted: map[incident.ID]bool{},
		tracker: incident.NewTracker(incident.DefaultPolicy(), schedule), events: map[incident.ID][]incident.EventType{},
	}
	rule, err := fdr.NewRule(s.epoch.Rule)
	if err != nil {
		t.Fatal(err)
	}
	s.clear = wire.StrengthOf(rule.Clear().Float())
	s.play(10, seen{})
	return s
}

func (s *scene) record(w seen) incident.Window {
	s.window++
	record := &wire.Record{Summary: wire.Summary{Window: s.window, Status: wire.Published}}
	if w.deferred {
		record.Status, record.AllBlind = wire.Deferred, len(w.clear) == 0
	}
	record.Off = slices.Sorted(slices.Values(w.off))
	for _, claim := range w.places {
		record.Places = append(record.Places, wire.PlaceAlert{Place: claim, E: s.clear})
	}
	for _, claim := range w.faintPlaces {
		record.Places = append(record.Places, wire.PlaceAlert{Place: claim, E: wire.StrengthOf(25 * float64(s.epoch.Rule.Lines))})
	}
	alerts := map[uint32]wire.Strength{}
	for _, line := range w.weak {
		alerts[line] = wire.StrengthOf(float64(s.epoch.Rule.Lines))
	}
	for _, line := range w.clear {
		alerts[line] = s.clear
	}
	record.Blind = slices.Compact(slices.Sorted(slices.Values(slices.Concat(w.blind, w.undecided))))
	for _, line := range record.Blind {
		delete(alerts, line)
	}
	for _, line := range slices.Sorted(maps.Keys(alerts)) {
		record.Alerts = append(record.Alerts, wire.Alert{Line: line, E: alerts[line]})
	}
	return incident.Window{Record: record, Silences: s.silences, Labels: s.labels, Warming: s.warming, Causes: s.causes, Polls: s.polls, WereOff: s.wereOff, Undecided: lineset.Without(slices.Compact(slices.Sorted(slices.Values(w.undecided))), slices.Sorted(slices.Values(w.blind)))}
}

func (s *scene) play(windows int, w seen) {
	for range windows {
		s.step(s.record(w))
	}
}

func (s *scene) step(record incident.Window) []incident.Change {
	changes, err := s.tracker.Step(record, s.epoch)
	if err != nil {
		s.t.Fatal(err)
	}
	return s.commit(changes)
}

// late makes some lines clear faults of a window that was already played.
func (s *scene) late(window int64, lines []uint32) []incident.Change {
	return s.commit(s.tracker.Late(window, false, s.clearAlerts(lines)))
}

func (s *scene) clearAlerts(lines []uint32) (alerts []wire.Alert) {
	for _, line := range lines {
		alerts = append(alerts, wire.Alert{Line: line, E: s.clear})
	}
	return alerts
}

func (s *scene) commit(changes []incident.Change) []incident.Change {
	s.measured = s.measured.Union(s.tracker.NewlyMeasured())
	s.sighted = append(s.sighted, s.tracker.NewSightings()...)
	s.commits += min(1, len(changes))
	for _, change := range changes {
		id := change.Incident.ID
		if int(id) == len(s.saved)+1 {
			s.saved = append(s.saved, saved{})
		}
		saved := &s.saved[id-1]
		saved.apply(change)
		if len(saved.Members) != saved.Lines {
			s.t.Fatalf("incident %d says %d lines and lists %d", id, saved.Lines, len(saved.Members))
		}
		s.events[id] = append(s.events[id], change.Events...)
	}
	return changes
}

// expect compares all incidents so far, each as "kind state severity scope lines".
func (s *scene) expect(want ...string) {
	s.t.Helper()
	var got []string
	for _, i := range s.saved {
		got = append(got, fmt.Sprintf("%s %s %s %s %d", i.Kind, i.State, i.Severity, i.Scope, i.Lines))
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("incidents are\n%q, want\n%q", got, want)
	}
}

// pages counts all the pages so far.
func (s *scene) pages() (n int) {
	for _, i := range s.saved {
		n += i.pages
	}
	return n
}

func (s *scene) times(id incident.ID, what incident.EventType) (n int) {
	for _, event := range s.events[id] {
		if event == what {
			n++
		}
	}
	return n
}

// withoutLast returns the inventory that retires the last line of one.
func withoutLast(t testing.TB, inventory *topology.Inventory) *topology.Inventory {
	builder := topology.NewBuilder(inventory)
	for line := range uint32(inventory.Len() - 1) {
		if _, err := builder.Add(inventory.Name(line), inventory.Place(line)); err != nil {
			t.Fatal(err)
		}
	}
	return builder.Build()
}
