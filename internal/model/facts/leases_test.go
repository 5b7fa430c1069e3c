package facts

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// A pool leases a few addresses, and never says that a lease has ended. Its feed sends records late, again, and in any order.
func TestAPingVouchesOnlyForTheLineWithTheLatestLease(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random, index, revision := rand.New(rand.NewPCG(seed, 0)), NewIndex(nil), uint64(1)
		table := NewDraft().Table().MarkSharing(index, revision).Table
		records, now := make([]Patch, 6), Since(0)
		for range 50 {
			for range 1 + random.IntN(3) {
				line := random.IntN(len(records))
				records[line] = at(fmt.Sprint("192.0.2.", 1+random.IntN(3), []string{"", ":80", ":81"}[line%3*int(seed%2)]))
				now++
				records[line].Since = now
			}
			for _, line := range random.Perm(len(records)) {
				revision++
				edits := encoded(Edit{Line: uint32(line), Patch: records[line]}).All
				table = must.Get(table.Amend(index, revision, edits)).Table
			}
			for line, record := range records {
				got := table.Target(uint32(line))
				later := func(p Patch) bool { return p.Since > record.Since && p.Address.ip() == record.Address.ip() }
				vouches, holds := got.Address != Address{} && !got.Shared && !got.SharedIP, record.Address != nil && !slices.ContainsFunc(records, later)
				if vouches != holds || table.Differs(uint32(line), record) {
					t.Fatalf("seed %d: line %d (holder: %v) has the target %+v", seed, line, holds, got)
				}
			}
		}
	}
}

func TestDatedRecordsEndAlikeInAnyOrder(t *testing.T) {
	t.Parallel()
	putAll := func(records []Edit) *Table {
		index := NewIndex(nil)
		table := NewDraft().Table().MarkSharing(index, 1).Table
		for i, record := range records {
			table = must.Get(table.Amend(index, uint64(2+i), encoded(record).All)).Table
		}
		return table
	}
	for seed := range uint64(50) {
		random, records := rand.New(rand.NewPCG(seed, 0)), make([]Edit, 20)
		for i := range records {
			records[i] = Edit{Line: random.Uint32N(4), Patch: at(fmt.Sprint("192.0.2.", 1+random.IntN(3)))}
			records[i].Since = Since(1 + i)
		}
		want := putAll(records)
		random.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		got := putAll(records)
		for _, r := range records {
			_, listDiffers := got.PatchTo(putAll([]Edit{r}), r.Line)
			if got.Target(r.Line) != want.Target(r.Line) || got.Differs(r.Line, r.Patch) || listDiffers {
				t.Fatalf("seed %d, record %d: the target is %+v, and in order %+v", seed, r.Since, got.Target(r.Line), want.Target(r.Line))
			}
		}
	}
}

func TestAPingVouchesForNoPortOfAGateway(t *testing.T) {
	draft := NewDraft()
	must.Do(draft.Put(0, at("192.0.2.1:80")))
	must.Do(draft.Put(1, at("192.0.2.1:81")))
	table := draft.Table()
	table = table.MarkSharing(NewIndex(table), 1).Table
	for line := range uint32(2) {
		if got := table.Target(line); got != (Target{Address: table.Address(line), SharedIP: true}) {
			t.Errorf("a collector is told %+v", got)
		}
	}
}

// Either A has been leased its old address again, or it is dead and a feed has repeated its stale record. The edits are the same,
// and in the second case B's answers would make a dead line healthy.
func TestLimitAnUndatedPutCannotWinAnAddressBack(t *testing.T) {
	if got := leased("1 2", "1 1", "1"); got != "A>B" {
		t.Errorf("the displacements are %s", got)
	}
}

func TestTheStartOfALeaseIsAPastTimeWithAZone(t *testing.T) {
	now := time.Date(2026, 3, 1, 14, 5, 0, 0, time.UTC)
	for text, valid := range map[string]bool{
		"2026-03-01T14:05:00Z": true, "2026-03-01 15:05:00.000+01:00": true,
		"2026-03-01T14:05:00+0000": true, "2026-03-01 14:05:00+00": true, "2026-03-01 15:05:00.000000 +01": true, "2026-03-01t14:05:00z": true,
		"2026-03-01 14:05:00 UTC": true, "Sun, 01 Mar 2026 14:05:00 GMT": true, "1772373900": true, "1772373900000": true,
		"0": false, "3600": false, "20260301": false, "20260301140500": false, "1.77237E+09": false, "NaN": false, "2026-03-01": false,
		"2026-03-01T14:05:00": false, "2026-03-01T15:05:00Z": false, "0001-01-01T00:00:00Z": false, "yesterday": false,
	} {
		if got, err := ParseSince(text, now); (err == nil) != valid || valid && got.String() != "2026-03-01T14:05:00Z" {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
	}
}
