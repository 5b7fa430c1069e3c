package pooled_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// fleet deals a synthetic inventory's lines to committees in turn, so many to each.
func fleet(lines, each int) (*placement.Epoch, *fdr.Rule) {
	epoch := &placement.Epoch{Inventory: topology.SyntheticInventory(lines)}
	for own := range slices.Chunk(epoch.Inventory.ActiveIDs(), each) {
		epoch.Committees = append(epoch.Committees, placement.Committee{Lines: own})
	}
	return epoch, must.Get(fdr.NewRule(must.Get(fdr.DefaultParams(lines, 21, placement.DefaultAlpha))))
}

func rank(epoch *placement.Epoch, rule *fdr.Rule, backed func(committee int) []fdr.PlaceCandidate) []wire.PlaceAlert {
	parts := make([][]pooled.Part, len(epoch.Committees))
	for i := range parts {
		parts[i] = pooled.Parts(epoch, i, backed(i))
	}
	return pooled.Rank(epoch.Inventory, rule, parts)
}

func port(n int) fdr.PlaceKey {
	return fdr.KeyOf("region-0", fmt.Sprint("node-", n/20), fmt.Sprint("port-", n%20))
}

func TestEachCommitteeSpeaksOnlyForItsOwnPartOfAPlace(t *testing.T) {
	const lines = 40*48 + 3 // Port 1 is split 24:24, and port 40 has three lines.
	epoch, rule := fleet(lines, 72)
	type said map[int][]fdr.PlaceCandidate
	at := func(key fdr.PlaceKey, log2 int) []fdr.PlaceCandidate {
		return []fdr.PlaceCandidate{{Key: key, E: fdr.One << log2}}
	}
	for name, c := range map[string]struct {
		said said
		want string
	}{
		"its own port":          {said{0: at(port(0), 20)}, "degraded node-0/port-0 1048576"},
		"too weak for m lines":  {said{0: at(port(0), 14)}, ""},
		"another's port":        {said{5: at(port(0), 30)}, ""},
		"no such port":          {said{0: at(12345, 30)}, ""},
		"half of a port":        {said{0: at(port(1), 20)}, "degraded node-0/port-1 524288"},
		"both halves":           {said{0: at(port(1), 20), 1: at(port(1), 20)}, "degraded node-0/port-1 1048576"},
		"half of a port dead":   {said{0: at(port(1).Dead(), 30)}, ""},
		"both halves dead":      {said{0: at(port(1).Dead(), 30), 1: at(port(1).Dead(), 20)}, "dead node-0/port-1 1048576"},
		"a port of three lines": {said{26: at(port(40), 30)}, ""},
	} {
		var got []string
		for _, a := range rank(epoch, rule, func(i int) []fdr.PlaceCandidate { return c.said[i] }) {
			got = append(got, fmt.Sprint(a.Place.Trouble(), " ", strings.TrimPrefix(pooled.Namer(epoch.Inventory)(a.Place), "region-0/"), " ", a.E.Value()))
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestAMinorityNeitherFramesNorHidesAPlace(t *testing.T) {
	epoch, rule := fleet(4800, 4800)
	for backers := range 22 {
		reports := make([]*fdr.Report, 21)
		for seat := range reports {
			reports[seat] = new(fdr.Report)
			if seat < backers {
				reports[seat].Places = []fdr.PlaceP{{Key: port(7), P: fdr.Strong}}
			}
		}
		alerts := rank(epoch, rule, func(int) []fdr.PlaceCandidate { return rule.Merge(4800, reports).Places })
		if (len(alerts) == 1) != (backers > 10) {
			t.Errorf("%d of 21 back it, and the alerts are %v", backers, alerts)
		}
	}
}

// A line would be named undecided, and alert late.
func TestKnownIssueOneLateReportBesideTheLargestMinorityHidesAPlace(t *testing.T) {
	epoch, rule := fleet(4800, 4800)
	reports := make([]*fdr.Report, 21) // Ten hide it, ten back it, and the last is awaited.
	for seat := range 10 {
		reports[seat], reports[10+seat] = new(fdr.Report), &fdr.Report{Places: []fdr.PlaceP{{Key: port(7), P: fdr.Strong}}}
	}
	view := rule.MergeAwaiting(4800, reports, 1)
	alerts := rank(epoch, rule, func(int) []fdr.PlaceCandidate { return view.Places })
	knownbug.Shows(t, len(alerts)+len(view.Undecided) == 0, "the port does not alert, and nothing waits for the last report")
}

// BenchmarkRank has one port in so many alert, at 2 million lines.
func BenchmarkRank(b *testing.B) {
	epoch, rule := fleet(2_000_000, 3504)
	for _, oneIn := range []int{4000, 1} {
		said := make([][]fdr.PlaceCandidate, len(epoch.Committees))
		for n := 0; n < 2_000_000/48; n += oneIn {
			place := epoch.Inventory.Place(uint32(48 * n))
			said[n/73] = append(said[n/73], fdr.PlaceCandidate{Key: fdr.KeyOf(place.Region, place.Node, place.Port), E: rule.Clear()})
		}
		for _, own := range said {
			slices.SortFunc(own, func(a, b fdr.PlaceCandidate) int { return cmp.Compare(a.Key, b.Key) })
		}
		b.Run(fmt.Sprint(oneIn), func(b *testing.B) {
			for b.Loop() {
				rank(epoch, rule, func(i int) []fdr.PlaceCandidate { return said[i] })
			}
		})
	}
}
