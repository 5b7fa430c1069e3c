package incident_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

const hospital = 100

// newCarrier has splitters of eight lines, four models of modem, and one hospital.
func newCarrier(t *testing.T, lines int, policy string) *scene {
	s, draft := newScene(t, lines), facts.NewDraft()
	for line := range uint32(lines) {
		labels := []facts.Label{{Name: "model", Value: fmt.Sprint("F", line%4)}, {Name: "splitter", Value: fmt.Sprint("S", line/8)}}
		if line == hospital {
			labels = append(labels, facts.Label{Name: "tier", Value: "Hospital"})
		}
		must.Do(draft.Put(line, facts.Patch{Labels: labels}))
	}
	s.labels = draft.Table()
	s.tracker.SetRules(must.Get(incident.ParseRules([]byte(policy))))
	return s
}

const carriersPolicy = "{page: [{label: tier=hospital, lines: 1}, {by: splitter, share: 75%, lines: 4}], ticket_after: 10m, alert_labels: [tier, splitter]}"

func TestAPolicyPagesForALabelAndForAShareOfASplitter(t *testing.T) {
	crowd := every(2*port+1, 1000, 55)
	for name, c := range map[string]struct {
		story    []seen
		pagedFor string
		labels   map[string]string
		pages    int
	}{
		"a hospital":                {[]seen{{clear: span(hospital, 1)}}, "tier=Hospital", map[string]string{"tier": "Hospital", "splitter": "S12"}, 1},
		"it is off":                 {story: []seen{{off: span(hospital, 1)}}},
		"it is among many strays":   {[]seen{{clear: crowd[:40]}, {clear: append(crowd[:40:40], hospital)}}, "tier=Hospital", map[string]string{"tier": "Hospital", "splitter": "S12"}, 1},
		"it is on a dead port":      {story: []seen{{clear: span(2*port, port)}}, pages: 1},
		"it fails in a power cut":   {[]seen{seen{off: span(2*port, port)}.withDead(span(hospital, 1))}, "tier=Hospital", map[string]string{"tier": "Hospital", "splitter": "S12"}, 1},
		"six of a splitter's eight": {[]seen{{clear: span(96, 4)}, {clear: slices.Concat(span(96, 4), span(101, 2))}}, "splitter=S12", map[string]string{"splitter": "S12"}, 1},
		"five of them":              {story: []seen{{clear: span(88, 5)}}},
		"five, and three are off":   {[]seen{{off: span(93, 3)}, {off: span(93, 3), clear: span(88, 5)}}, "splitter=S11", map[string]string{"splitter": "S11"}, 1},
	} {
		s := newCarrier(t, 10*node, carriersPolicy)
		for _, w := range c.story[:len(c.story)-1] {
			s.play(70, w)
		}
		last := c.story[len(c.story)-1]
		if s.play(1, last); s.pages() != c.pages {
			t.Errorf("%s: %d pages at once: %q", name, s.pages(), s.titles())
		}
		if at := slices.IndexFunc(s.saved, func(i saved) bool { return i.Paging() }); at >= 0 && (s.saved[at].PagedFor != c.pagedFor || !maps.Equal(s.saved[at].Labels, c.labels)) {
			t.Errorf("%s: it pages for %q, with %v", name, s.saved[at].PagedFor, s.saved[at].Labels)
		}
		s.play(100, last)
		if s.play(60, seen{}); s.pages() != c.pages || slices.ContainsFunc(s.saved, func(i saved) bool { return i.State.Live() }) {
			t.Errorf("%s: %d pages in the end: %q", name, s.pages(), s.titles())
		}
	}
}

func TestAPolicyHoldsOnlyASingleLinesTicket(t *testing.T) {
	s := newCarrier(t, 10*node, "ticket_after: 10m")
	s.play(18, seen{clear: span(7, 1)})
	s.play(40, seen{})
	s.play(60, seen{clear: span(7, 1)})
	s.expect()
	s.play(1, seen{clear: append(span(7, 1), span(port, port)...)})
	s.expect("fault open critical port region-0/node-0/port-1 48", "fault open warning line line-7 1")
}

func TestRebootsWhoseTicketsAreHeldAddUpToNoPage(t *testing.T) {
	lengthy.Test(t)
	s, lines := newCarrier(t, 40*node, "ticket_after: 20m"), every(port+1, 0, 600)
	for w := range 600 { // One more goes down in each window, for 15 minutes.
		s.play(1, seen{clear: lines[max(0, w-90):w]})
	}
	s.expect()
}

// plan has the scene obey a silence, as the leader has its Tracker do.
func (s *scene) plan(length time.Duration, plan incident.Plan) (play func(windows int, w seen)) {
	from := schedule.End(s.window)
	silences := []incident.Silence{{ID: 1, From: from, Until: from.Add(length), Plan: plan}}
	return func(windows int, w seen) {
		for range windows {
			now := schedule.End(s.window + 1)
			s.tracker.Heed(silences, now, s.epoch.Inventory)
			s.silences = incident.InForce(silences, now)
			s.play(1, w)
			for _, mark := range s.tracker.NewMutes() {
				s.muted[mark.Incident] = mark.Muted.By != 0
			}
		}
	}
}

// heard returns the scopes of the pages that no silence mutes.
func (s *scene) heard() (scopes []string) {
	for _, i := range s.saved {
		if i.Paging() && !s.muted[i.ID] {
			scopes = append(scopes, i.Scope.String())
		}
	}
	return scopes
}

func TestAFirmwareWavePagesNobodyAndACutDuringItDoes(t *testing.T) {
	lengthy.Test(t)
	wave, cut := every(4, 1, 5*node), span(port, port)
	model, listed := facts.Label{Name: "model", Value: "F1"}, incident.ListOf(wave...)
	for name, c := range map[string]struct {
		plan  incident.Plan
		after int // the windows that the cut takes to page
	}{
		"by label":          {incident.Plan{Label: model}, 1},
		"by list":           {incident.Plan{Listed: listed}, 1},
		"by label, briefly": {incident.Plan{Label: model, UpTo: 10 * time.Minute}, 1},
		"all, briefly":      {incident.Plan{UpTo: 10 * time.Minute}, 61},
	} {
		s := newCarrier(t, 20*node, "")
		play := s.plan(4*time.Hour, c.plan)
		for batch := range slices.Chunk(wave, node) {
			for _, w := range []seen{{clear: batch}, {blind: batch}, {}} {
				if play(18, w); s.heard() != nil {
					t.Fatalf("%s: the wave pages for %q", name, s.heard())
				}
			}
		}
		play(c.after-1, seen{clear: cut})
		early := s.heard()
		if play(1, seen{clear: cut}); early != nil || !slices.Equal(s.heard(), []string{"port region-0/node-0/port-1"}) {
			t.Errorf("%s: the cut pages for %q, and then %q", name, early, s.heard())
		}
	}
}

func TestALineThatStaysDownForLongerThanABriefSilenceIsNotCovered(t *testing.T) {
	s := newCarrier(t, 10*node, "")
	play := s.plan(time.Minute, incident.Plan{UpTo: 10 * time.Minute}) // It ends while the line is down.
	play(60, seen{clear: span(7, 1)})
	s.expect()
	play(1, seen{clear: span(7, 1)})
	s.expect("fault open warning line line-7 1")
}

func TestASilenceThatRecursMutesEachTimeAndOnlyThen(t *testing.T) {
	s, park := newScene(t, 10*node), seen{clear: span(0, port)}
	play := s.plan(30*time.Minute, incident.Plan{Every: 3 * time.Hour})
	for turn := range 3 {
		if play(150, park); s.heard() != nil {
			t.Fatalf("it pages in turn %d", turn)
		}
		if play(3*hour-150, seen{}); s.heard() != nil {
			t.Fatalf("it pages after turn %d", turn)
		}
	}
	if play(190, park); len(s.heard()) != 1 {
		t.Errorf("work that overran: %q", s.titles())
	}
}

// Each modem is down for about three minutes. Most give a dying gasp as they restart, and some lose their verdicts as they return.
func TestAWaveOf40000ModemsUnderABriefSilencePagesOnlyForTheCutsDuringIt(t *testing.T) {
	lengthy.Test(t)
	const modems, windows = 40_000, 360
	random, s := rand.New(rand.NewPCG(65, 1)), newCarrier(t, 4*modems, "")
	play := s.plan(4*time.Hour, incident.Plan{Label: facts.Label{Name: "model", Value: "F1"}, UpTo: 10 * time.Minute})
	type reboot struct {
		from, until int
		gasps       bool
	}
	reboots := make([]reboot, modems)
	for n := range reboots {
		from := n/(5*node)*35 + random.IntN(30) // They are updated twenty nodes at a time.
		reboots[n] = reboot{from, from + 12 + random.IntN(12), random.IntN(3) > 0}
	}
	cuts := map[int][]uint32{20: span(7*port, port), 150: span(90*node, node)}
	const bricked = 4*777 + 1
	var dead []uint32
	for window := range windows {
		var w seen
		for n, r := range reboots {
			switch line := uint32(4*n + 1); {
			case window < r.from || window >= r.until+2 && line != bricked:
			case window >= r.until && line != bricked:
				w.blind = append(w.blind, line)
			case r.gasps && line != bricked:
				w.off = append(w.off, line)
			default:
				w.clear = append(w.clear, line)
			}
		}
		dead = append(dead, cuts[window]...)
		w.blind = lineset.Without(w.blind, dead)
		before := len(s.heard())
		play(1, w.withDead(dead))
		if got, want := len(s.heard())-before, min(1, len(cuts[window])); got != want {
			t.Fatalf("window %d has %d new pages: %q", window, got, s.heard())
		}
	}
	if want := []string{"port region-0/node-0/port-7", "node region-0/node-90"}; !slices.Equal(s.heard(), want) || s.pages() != len(want) {
		t.Errorf("%d pages are for %q", s.pages(), s.heard())
	}
	var tickets []string
	for _, i := range s.saved {
		if i.Severity == incident.Warning && !s.muted[i.ID] {
			tickets = append(tickets, fmt.Sprint(i.Kind, " ", i.Scope))
		}
	}
	if want := []string{fmt.Sprint("fault line line-", bricked)}; !slices.Equal(tickets, want) {
		t.Errorf("the tickets are %q", tickets)
	}
}
