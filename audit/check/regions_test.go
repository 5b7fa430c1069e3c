package check

import (
	"slices"
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

// inRegions puts the story's lines on one port of the north, and each collector in a region of its own that reaches it.
func inRegions(r *record.Record) {
	for _, line := range r.Duties[0].Lines {
		r.Founded = append(r.Founded, record.Row{Line: line, Place: record.Place{Region: "north", Node: "n", Port: "p"}})
	}
	r.Vantages = map[string]record.Vantage{
		"a": {Region: "north"}, "b": {Region: "east", Reaches: []string{"north"}}, "c": {Region: "west", Reaches: []string{"north"}},
	}
}

func TestPlacementKeepsToRegions(t *testing.T) {
	secondCommittee := func(port string) func(*record.Record) {
		return func(r *record.Record) {
			r.Founded = append(r.Founded, record.Row{Line: "far", Place: record.Place{Region: "north", Node: "n", Port: port}})
			for _, name := range []string{"a", "b", "c"} {
				r.Duties = append(r.Duties, record.Duty{Collector: name + "2", Epoch: 1, Lines: []string{"far"}})
				r.Vantages[name+"2"] = r.Vantages[name]
			}
		}
	}
	outOfReach := func(r *record.Record) { r.Vantages["b"] = record.Vantage{Region: "east"} }
	during := func(what record.Kind, change func(*record.Record)) func(*record.Record) {
		return func(r *record.Record) {
			change(r)
			r.Tasks = []record.Task{{What: string(what), Began: r.Close(first), Ended: r.Close(last + 1)}}
		}
	}
	for name, c := range map[string]struct {
		change func(*record.Record)
		want   []Rule
	}{
		"two ports on two committees":  {secondCommittee("q"), nil},
		"one port on two":              {secondCommittee("p"), []Rule{WholePorts}},
		"a member out of reach":        {outOfReach, []Rule{Reached}},
		"the same in a rotation":       {during(record.Rotate, outOfReach), []Rule{Reached}},
		"the same in an evacuation":    {during(record.Evacuate, outOfReach), nil},
		"a committee with two regions": {func(r *record.Record) { r.Founded[0].Region = "east" }, []Rule{Reached}},
		"most seats from one region":   {func(r *record.Record) { r.Vantages["c"] = r.Vantages["b"] }, []Rule{Spread}},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil)
			inRegions(r)
			c.change(r)
			result := Check(r, 0)
			if broken := slices.DeleteFunc([]Rule{Reached, Spread, WholePorts}, func(rule Rule) bool { return !result.Broke(rule) }); !slices.Equal(broken, c.want) {
				t.Errorf("want %q broken, got %q", c.want, broken)
			}
		})
	}
}

func TestADarkRegionExcusesOnlyItsOwnCollectors(t *testing.T) {
	tryExcuses(t, NotHidden, inDoubt, map[string]excuse{
		"the liar's region":       {faults: []string{"1090 1130 west dark"}, after: inRegions},
		"an honest one's":         {faults: []string{"1090 1130 east dark"}, after: inRegions, holds: true},
		"that, and long ago over": {faults: []string{"1050 1080 east dark"}, after: inRegions},
	})
}

func TestOnlyALineThatHasAlertedMayTakeOneMoreStepToReachItsRegion(t *testing.T) {
	r := tellOfVictim(t, nil)
	c := &checker{Record: r, windows: map[int64]*window{}, sightings: map[int64]*[stages]sighting{}}
	c.collectWindows(c.checkBytes())
	pinned := func(line string, windows int64) bool {
		return c.mayBePinned(line, r.Close(first), r.Close(first+windows).Add(taskLimit))
	}
	if !pinned("bad", 45) || pinned("bad", 46) || pinned("ok", 1) {
		t.Error(pinned("bad", 45), pinned("bad", 46), pinned("ok", 1))
	}
}
