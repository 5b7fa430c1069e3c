package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// storedBeforePlaces returns, by seed, the incidents that the tracker before journal/incidents-places.md had made of the hours below by their upgrades.
func storedBeforePlaces() map[uint64][]incident.Saved {
	rows := json.NewDecoder(must.Get(gzip.NewReader(bytes.NewReader(must.Get(os.ReadFile("testdata/before-places.jsonl.gz"))))))
	all := map[uint64][]incident.Saved{}
	for rows.More() {
		var row struct {
			Seed          uint64
			Incident      incident.Incident
			Members, Ever []byte
		}
		must.Do(rows.Decode(&row))
		ever, _, everErr := lineset.DecodeSet(row.Ever, math.MaxInt32)
		members, _, membersErr := lineset.DecodeSet(row.Members, math.MaxInt32)
		must.Do(errors.Join(everErr, membersErr))
		saved := incident.Saved{Incident: row.Incident, Ever: ever}
		if len(members) > 0 {
			saved.Members = []incident.Cohort{{Onset: saved.Window, Lines: members}}
		}
		all[row.Seed] = append(all[row.Seed], saved)
	}
	return all
}

// An earlier tracker ran until some moment amid outages, from which the network stays as it is.
func TestTheReleasesIncidentsCarryOnUnderTheirNumbersWithNoNewPage(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	carried, stored := 0, storedBeforePlaces()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 9))
		h, saved, pager := drawHour(random, []int{1, 6, 30}[seed%3]), stored[seed], pager{}
		still := settled + 50 + random.Int64N(troubles)
		window := func(number int64) incident.Window {
			record := h.record(min(number, still), func(uint32, bool, int) {})
			record.Summary = wire.Summary{Window: number, Status: wire.Published}
			return incident.Window{Record: record}
		}
		upgrade := still + 8 + random.Int64N(40) // Lines that are well have left by then.
		tracker, whole := incident.NewTracker(incident.DefaultPolicy(), schedule), map[incident.ID]lineset.Set{}
		for number := upgrade - incident.Memory + 1; number <= upgrade; number++ {
			must.Do(tracker.Recall(window(number), nil, h.epoch))
		}
		for _, s := range saved {
			pager[s.ID] = s.Paging()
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
