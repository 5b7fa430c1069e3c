package main

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The former tracker is that of the releases. It runs until some moment amid outages, from which the network stays as it is.
func TestTheReleasesIncidentsCarryOnUnderTheirNumbersWithNoNewPage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	carried := 0
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 9))
		h, former, pager := drawHour(random, []int{1, 6, 30}[seed%3]), designs[1].start(), pager{}
		still := settled + 50 + random.Int64N(troubles)
		window := func(number int64) incident.Window {
			record := h.record(min(number, still), func(uint32, bool, int) {})
			record.Summary = wire.Summary{Window: number, Status: wire.Published}
			return incident.Window{Record: record}
		}
		var saved []incident.Saved
		upgrade := still + 8 + random.Int64N(40) // Lines that are well have left by then.
		for number := int64(settled - 60); number <= upgrade; number++ {
			for _, change := range must.Get(former.Step(window(number), h.epoch)) {
				if pager.pages(change); int(change.Incident.ID) > len(saved) {
					saved = append(saved, incident.Saved{})
				}
				s := &saved[change.Incident.ID-1]
				members := incident.LinesOf(s.Members).Union(change.Gained()).Without(change.Left)
				*s = incident.Saved{Incident: change.Incident, Ever: s.Ever.Union(change.Gained())}
				if len(members) > 0 {
					s.Members = []incident.Cohort{{Onset: s.Window, Lines: members}}
				}
			}
		}

		tracker, whole := incident.NewTracker(incident.DefaultPolicy(), schedule), map[incident.ID]lineset.Set{}
		for number := upgrade - incident.Memory + 1; number <= upgrade; number++ {
			must.Do(tracker.Recall(window(number), nil, h.epoch))
		}
		for _, s := range saved {
			if s.Paging() && 2*s.Lines > s.Peak {
				whole[s.ID], carried = incident.LinesOf(s.Members), carried+1
			}
		}
		tracker.Restore(incident.ID(len(saved)+1), slices.DeleteFunc(saved, func(s incident.Saved) bool { return s.State == incident.Merged }), nil, h.epoch.Inventory)
		for number := upgrade + 1; number <= upgrade+70; number++ {
			for _, change := range must.Get(tracker.Step(window(number), h.epoch)) {
				if pager.pages(change) || whole[change.Incident.ID].CountIn(change.Left.Word) > 0 {
					t.Errorf("seed %d, %d windows after the upgrade: incident %d, %q, has %v", seed, number-upgrade, change.Incident.ID, change.Incident.Headline(), change.Events)
				}
			}
		}
	}
	if carried < 30 {
		t.Errorf("only %d pages were carried on", carried)
	}
}
