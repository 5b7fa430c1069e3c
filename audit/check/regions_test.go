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
	evacuated := func(r *record.Record) {
		for name := range r.Vantages {
			r.Changes = append(r.Changes, record.Change{Key: record.Key{Kind: record.Quarantine, Subject: name}, Began: r.Close(first), Ended: r.Close(first), Code: 200})
		}
	}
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
		"the same in an evacuation":    {during(record.Evacuate, both(outOfReach, evacuated)), nil},
		"but not in another region's":  {during(record.Evacuate, outOfReach), []Rule{Reached}},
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

func TestOnlyALineWithANewFaultMayTakeOneMoreStepToReachItsRegion(t *testing.T) {
	// Windows take 10 s. The line gets its region in window 100, so it is due in window 220.
	for name, test := range map[string]struct {
		earlier, faulty [2]int64
		steps, polls    []int64
		stays           int64
		broken          bool
	}{
		"healthy, for 20 minutes":              {steps: []int64{140, 183}, stays: 220},
		"healthy, for longer":                  {steps: []int64{140, 183}, stays: 221, broken: true},
		"newly faulty as a step was planned":   {faulty: [2]int64{138, 153}, steps: []int64{140, 183}, stays: 226},
		"newly faulty as it took effect":       {faulty: [2]int64{179, 190}, steps: []int64{140, 183}, stays: 226},
		"anchored before the step was planned": {faulty: [2]int64{132, 153}, polls: []int64{133}, steps: []int64{140, 183}, stays: 226, broken: true},
		"anchored before it took effect":       {faulty: [2]int64{174, 190}, polls: []int64{175}, steps: []int64{140, 183}, stays: 226, broken: true},
		"asked about again since":              {faulty: [2]int64{132, 153}, polls: []int64{133, 141}, steps: []int64{140, 183}, stays: 226},
		"asked about only before its fault":    {faulty: [2]int64{132, 153}, polls: []int64{131}, steps: []int64{140, 183}, stays: 226},
		"in a relapse of a stored fault":       {earlier: [2]int64{105, 120}, faulty: [2]int64{138, 153}, steps: []int64{140, 183}, stays: 226, broken: true},
		"long after a stored fault":            {earlier: [2]int64{80, 100}, faulty: [2]int64{138, 153}, steps: []int64{140, 183}, stays: 226},
		"faulty only in between":               {faulty: [2]int64{160, 162}, steps: []int64{140, 183}, stays: 226, broken: true},
		"faulty since long before that":        {faulty: [2]int64{110, 227}, steps: []int64{140, 183}, stays: 226, broken: true},
		"faulty only after it was left out":    {faulty: [2]int64{190, 227}, steps: []int64{140, 183}, stays: 226, broken: true},
		"left out of the next step too":        {faulty: [2]int64{138, 153}, steps: []int64{140, 183, 226}, stays: 226, broken: true},
		"with no step at all":                  {faulty: [2]int64{138, 153}, stays: 226, broken: true},
		"with a next step that is just timely": {faulty: [2]int64{138, 153}, steps: []int64{140, 183}, stays: 265},
		"with a next step that never comes":    {faulty: [2]int64{138, 153}, steps: []int64{140, 183}, stays: 266, broken: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := &record.Record{Header: record.Header{WindowMS: 10_000, Aggregators: 3, Voters: 3}, Span: record.Span{First: 1, Last: test.stays}}
			r.Duties = []record.Duty{{Lines: []string{"moved", "ok"}}}
			inRegions(r)
			r.Edits = []record.Edit{put("x", 1010, 200, "moved")}
			r.Edits[0].Put[0].Region = "east"
			for _, window := range test.polls {
				r.Polled = append(r.Polled, record.Polled{Window: window, Lines: []string{"moved"}})
			}
			c, epochs := &checker{Record: r, timeline: newTimeline(r), windows: map[int64]*window{}}, map[uint64]*epoch{}
			for number := r.First; number <= r.Last; number++ {
				if number == r.First || slices.Contains(test.steps, number) {
					epochs[uint64(len(epochs)+1)] = &epoch{moved: number, panels: []*panel{{lines: r.Duties[0].Lines}}}
				}
				c.windows[number] = &window{document: document{Number: number, Epoch: uint64(len(epochs))}}
				if test.earlier[0] <= number && number < test.earlier[1] || test.faulty[0] <= number && number < test.faulty[1] {
					c.windows[number].Alerts = []alert{{Line: "moved"}}
				}
			}
			c.collectEdits()
			if c.checkRegions(epochs); c.result.Broke(Reached) != test.broken {
				t.Errorf("want it broken: %v, got %v", test.broken, c.result.Violations)
			}
		})
	}
}
