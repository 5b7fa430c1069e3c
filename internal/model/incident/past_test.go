package incident_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
)

func TestAnOutageThatIsOverBeforeItsAlertsComePagesOnceInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s, random := newTown(t), rand.New(rand.NewPCG(seed, 0))
		first := s.window + 1
		s.play(10, seen{undecided: span(0, 128)})
		s.play(6+random.IntN(60), seen{})
		for _, piece := range random.Perm(20) {
			s.late(first+int64(piece/2), [][]uint32{span(0, 5), span(5, 123)}[piece%2])
			s.play(random.IntN(2), seen{})
		}
		s.play(13, seen{})
		if s.expect("fault resolved critical node north/olt-0 0"); s.pages() != 1 || s.saved[0].Ended.Sub(s.saved[0].Opened).Seconds() != 90 {
			t.Errorf("seed %d: %d pages for %+v", seed, s.pages(), s.saved[0].Incident)
		}
	}
}

func TestPastFaultsRaiseOnlyWhatTheyWouldHaveAtTheTime(t *testing.T) {
	t.Parallel()
	work := silenceOf(incident.Place{Node: "olt-0"})
	for name, test := range map[string]struct {
		down, pagedSince []uint32
		silences         []incident.Silence
		ticket, page     bool
	}{
		"a port":                     {down: span(0, 16), ticket: true, page: true},
		"nine lines of a port":       {down: span(0, 9), ticket: true},
		"modems here and there":      {down: every(50, 0, 12), ticket: true},
		"silenced work":              {down: span(0, 128), silences: work},
		"silenced work, and a modem": {down: append(span(0, 128), 400), silences: work, ticket: true},
		"silenced work, and a port":  {down: span(0, 144), silences: work, ticket: true, page: true},
		"a port that has paged":      {down: span(0, 16), pagedSince: span(0, 16)},
	} {
		s := newTown(t)
		first := s.window + 1
		s.play(20, seen{deferred: true})
		s.play(1, seen{clear: test.pagedSince})
		s.play(10, seen{})
		s.commit(s.tracker.Late(first, true, s.clearAlerts(test.down), test.silences...))
		if past := s.saved[len(s.saved)-1]; !past.Past || past.State.Live() != test.ticket || past.Paging() != test.page {
			t.Errorf("%s: %+v", name, past.Incident)
		}
	}
}

func TestPastWorkPagesIfItOutlastedItsSilence(t *testing.T) {
	t.Parallel()
	s := newTown(t)
	first := s.window + 1
	s.play(20, seen{deferred: true})
	s.play(10, seen{})
	s.commit(s.tracker.Late(first, true, s.clearAlerts(span(0, 128)), silenceOf(incident.Place{Node: "olt-0"})...))
	s.commit(s.tracker.Late(first+15, true, s.clearAlerts(span(0, 128))))
	if !slices.ContainsFunc(s.saved, func(i saved) bool { return i.Past && i.Paging() }) {
		t.Error(s.titles())
	}
}

func TestAnOutageOfHoursAgoIsOneIncidentThoughItsBacklogComesSlowly(t *testing.T) {
	t.Parallel()
	for pages, silences := range [][]incident.Silence{silenceOf(incident.Place{Node: "olt-0"}), nil} {
		s := newTown(t)
		first := s.window + 1
		s.play(50, seen{undecided: span(0, 128)})
		s.play(2*incident.Reopen, seen{})
		for n := range int64(50) {
			s.commit(s.tracker.Late(first+n, true, s.clearAlerts(span(0, 128)), silences...))
			s.play(1, seen{})
		}
		if len(s.saved) != 1 || s.pages() != pages || !s.saved[0].Ended.Equal(schedule.End(first+49)) {
			t.Errorf("%d incidents and %d pages, want 1 and %d; the first ended at %v", len(s.saved), s.pages(), pages, s.saved[0].Ended)
		}
	}
}

func TestAPastOutagePagesOnceHoweverManyOfItsLinesAreStillDown(t *testing.T) {
	t.Parallel()
	for down := 8; down <= 16; down++ {
		for left := range down + 1 {
			s := newTown(t)
			first := s.window + 1
			s.play(20, seen{deferred: true})
			s.play(1, seen{clear: span(0, left)})
			for _, n := range rand.New(rand.NewPCG(uint64(down), uint64(left))).Perm(10) {
				s.commit(s.tracker.Late(first+int64(n), true, s.clearAlerts(span(0, down))))
				s.play(1, seen{clear: span(0, left)})
			}
			if pages := s.pages() - 1; pages != down/10 { // The cluster's own outage is one.
				t.Errorf("%d pages for %d lines, of which %d are left: %v", pages, down, left, s.titles())
			}
		}
	}
}
