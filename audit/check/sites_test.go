package check

import (
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

// onThreeSites gives the story nine voters.
func onThreeSites(r *record.Record) {
	r.Aggregators, r.Voters, r.Sites = 9, 9, []string{"x", "y", "z", "x", "y", "z", "x", "y", "z"}
}

func TestOwnersAreAtDifferentSites(t *testing.T) {
	owners := func(owners ...int) func(*record.Record) {
		return func(r *record.Record) {
			onThreeSites(r)
			reportsOf(func(r *record.Report) { r.Owners = owners }, "a")(r)
		}
	}
	tryExcuses(t, SitesApart, nil, map[string]excuse{"three sites": {after: owners(0, 4, 8), holds: true}, "two": {after: owners(0, 4, 6)}})
}

func TestAStopThatIsCalledSafeLeavesAMajority(t *testing.T) {
	tryExcuses(t, SafeToStop, nil, map[string]excuse{
		"the first of three": {faults: []string{"1100 1110 safe-stop down 0"}, holds: true},
		"the second":         {faults: []string{"1090 1110 kill down 1", "1100 1110 safe-stop down 0"}},
	})
}

func TestAMergersStopThatIsCalledSafeLeavesAnOwner(t *testing.T) {
	merged := reportsOf(func(r *record.Report) { r.Owners = []int{3, 4, 5} }, "a")
	tryExcuses(t, SafeToStop, nil, map[string]excuse{
		"the second of three": {faults: []string{"1090 1110 kill down 3", "1101.5 1110 safe-stop down 5"}, after: merged, holds: true},
		"the last":            {faults: []string{"1090 1110 kill down 3,4", "1101.5 1110 safe-stop down 5"}, after: merged},
	})
}

func TestAVoterStartsWhileASiteIsLost(t *testing.T) {
	waits := func(replica int) func(*record.Record) {
		return func(r *record.Record) {
			onThreeSites(r)
			r.Probes = []record.Probe{{Replica: replica, At: second(1100)}, {Replica: replica, At: second(1161), Recovered: true}}
		}
	}
	const restart = "1100 1105 kill down 1"
	tryExcuses(t, Recovers, nil, map[string]excuse{
		"a site that is down":     {faults: []string{"1090 1160 site down 0,3,6", restart}, after: waits(1)},
		"one that is cut off":     {faults: []string{"1090 1160 site cut 0,3,6/1,2,4,5,7,8", restart}, after: waits(1)},
		"a voter of that site":    {faults: []string{"1090 1160 site cut 0,3,6/1,2,4,5,7,8", restart}, after: waits(3), holds: true},
		"a further voter as well": {faults: []string{"1090 1160 site down 0,3,6", "1095 1160 kill down 2", restart}, after: waits(1), holds: true},
	})
}
