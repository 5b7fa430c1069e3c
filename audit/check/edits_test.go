package check

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// put is an attempt, at some second, to give lines addresses that begin with its name.
func put(name string, at int64, code int, lines ...string) record.Edit {
	e := record.Edit{Change: record.Change{Key: record.Key{Kind: record.EditLines, Subject: name}, Began: record.Time(at * 1e6), Ended: record.Time(at*1e6 + 1000), Code: code}}
	for _, line := range lines {
		e.Put = append(e.Put, record.Row{Line: line, Address: name + line})
	}
	return e
}

// exported shows "ok" and "bad" as two edits left them. An empty name is for the first inventory.
func exported(at int64, ok, bad string) record.Export {
	export := record.Export{Began: record.Time(at * 1e6), Ended: record.Time(at*1e6 + 1000)}
	for line, name := range map[string]string{"ok": ok, "bad": bad} {
		if name != "" {
			export.Changed = append(export.Changed, record.Row{Line: line, Address: name + line})
		}
	}
	return export
}

// edited returns a story with some edits, whose addresses reach the collectors after a while.
func edited(t *testing.T, hearing time.Duration, edits ...record.Edit) *record.Record {
	r := tellOfVictim(t, nil)
	r.Founded, r.Edits = []record.Row{{Line: "bad"}, {Line: "off"}, {Line: "ok"}}, edits
	for _, e := range edits {
		for _, duty := range r.Duties {
			for _, row := range e.Put {
				r.Told = append(r.Told, record.Told{Collector: duty.Collector, At: e.Ended.Add(hearing), Addresses: map[string]string{row.Line: row.Address}})
			}
		}
	}
	return r
}

func TestAnEditIsKeptAndAtomic(t *testing.T) {
	x, y := put("x", 1100, 200, "ok", "bad"), put("y", 1110, 200, "ok")
	lost, wrong, retires := put("x", 1100, 0, "ok", "bad"), put("x", 1100, 400, "ok", "bad"), put("x", 1300, 200, "ok")
	lost.Hasty, wrong.Wrong, retires.Retire = true, true, []string{"off"}
	taken := wrong
	taken.Code = 200
	type exports = []record.Export
	for name, c := range map[string]struct {
		edits   []record.Edit
		exports exports
		want    []Rule
	}{
		"two in turn":                 {[]record.Edit{x, y}, exports{exported(1090, "", ""), exported(1105, "x", "x"), exported(1115, "y", "x")}, nil},
		"lost":                        {[]record.Edit{x}, exports{exported(1105, "", "")}, []Rule{EditKept}},
		"undone by an earlier one":    {[]record.Edit{lost, y}, exports{exported(1115, "x", "x")}, []Rule{EditKept}},
		"unanswered, and made late":   {[]record.Edit{lost}, exports{exported(1105, "", ""), exported(1115, "x", "x")}, nil},
		"unanswered, shown and lost":  {[]record.Edit{lost}, exports{exported(1105, "x", "x"), exported(1115, "", "")}, []Rule{EditKept}},
		"half made":                   {[]record.Edit{lost}, exports{exported(1105, "x", "")}, []Rule{Atomic}},
		"made without its retirement": {[]record.Edit{retires}, exports{exported(1305, "x", "")}, []Rule{Atomic}},
		"refused, and made":           {[]record.Edit{wrong}, exports{exported(1105, "x", "x")}, []Rule{Atomic}},
		"wrong, and confirmed":        {[]record.Edit{taken}, nil, []Rule{EditTaken}},
		"a repeat that is refused":    {[]record.Edit{x, put("x", 1101, 400, "ok", "bad")}, nil, []Rule{EditTaken}},
		"put off while nothing fails": {[]record.Edit{put("x", 1100, 409, "ok")}, nil, []Rule{EditTaken}},
	} {
		t.Run(name, func(t *testing.T) {
			r := edited(t, 0, c.edits...)
			r.Exports = c.exports
			expect(t, r, c.want...)
		})
	}
}

func TestANewAddressReachesTheCollectorsWithinTwoSeconds(t *testing.T) {
	expect(t, edited(t, 2*time.Second, put("x", 1100, 200, "ok")))
	expect(t, edited(t, 3*time.Second, put("x", 1100, 200, "ok")), Addressed)
	for down, broken := range map[string]bool{"3,4,5,6,7,8": true, "3,4,5,6,7,8,9": false} {
		r := edited(t, 3*time.Second, put("x", victim+30, 200, "ok"))
		r.Mergers = 7
		if around(60, "down "+down)(r); Check(r, 100*time.Millisecond).Broke(Addressed) != broken {
			t.Errorf("with the mergers %s long down, want it broken: %v", down, broken)
		}
	}
	for hearing, broken := range map[time.Duration]bool{42 * time.Second: false, 43 * time.Second: true} {
		r := edited(t, hearing, put("x", victim+30, 200, "ok"))
		r.Mergers = 7
		if around(60, "down 3,4,5,6,7,8,9")(r); Check(r, 100*time.Millisecond).Broke(Addressed) != broken {
			t.Errorf("heard after %v, with the mergers back after 30.5 s, want it broken: %v", hearing, broken)
		}
	}
}

func TestAnEditIsInForceWithinThreeWindows(t *testing.T) {
	retire := func(at int64) record.Edit {
		e := put("x", at, 200)
		e.Retire = []string{"bad"}
		return e
	}
	// The last window closes at second last+1.
	expect(t, edited(t, 0, put("x", last-1, 200, "new"), retire(last-1)))
	expect(t, edited(t, 0, put("x", last-2, 200, "new")), InForce)
	expect(t, edited(t, 0, retire(last-2)), InForce)
	later := retire(last - 2)
	later.FirstWindow = last + 1
	expect(t, edited(t, 0, later), InForce) // With no restore, its answer is no excuse.
}

// The victim's window is in an edit that has added a line in front of the others. Only the liar has heard of that.
func TestAReportFromBeforeAnEditCountsForTheOtherLines(t *testing.T) {
	inEpochTwo := func(announced bool) func(*record.Record) {
		return func(r *record.Record) {
			replace(`"epoch":1`, `"epoch":2`, record.AskWindow, record.AskSet)(r)
			r.Duties = append(r.Duties, record.Duty{Collector: "c", Lies: true, Epoch: 2, FirstWindow: victim, Announced: announced, Lines: slices.Concat([]string{"a new one"}, r.Duties[0].Lines)})
		}
	}
	cases := map[string]excuse{"an edit": {after: inEpochTwo(false)}, "a move": {after: inEpochTwo(true), holds: true}}
	tryExcuses(t, NotHidden, inDoubt, cases)
	tryExcuses(t, NotInvented, nil, map[string]excuse{"an edit": {after: inEpochTwo(false), holds: true}, "a move": {after: inEpochTwo(true)}})
	tryExcuses(t, NotBlinded, func(t *told) { t.blind = []string{"off", "ok"} }, map[string]excuse{"an edit": cases["an edit"]})
}

func TestACommitteesMembersGetTheSameEdit(t *testing.T) {
	r := tellOfVictim(t, nil)
	r.Duties = append(r.Duties, record.Duty{Collector: "a", Epoch: 2, FirstWindow: last + 1, Lines: []string{"bad"}},
		record.Duty{Collector: "b", Epoch: 2, FirstWindow: last + 1, Lines: []string{"ok"}})
	expect(t, r, Seated)
}

func TestEveryCollectorHearsOfANewLine(t *testing.T) {
	toldOnlyTheLiar := func(at int64) func(*record.Record) {
		return func(r *record.Record) {
			r.Founded, r.Edits = []record.Row{{Line: "bad"}, {Line: "off"}, {Line: "ok"}}, []record.Edit{put("x", at, 200, "new")}
			r.Duties = append(r.Duties, record.Duty{Collector: "c", Epoch: 2, FirstWindow: at + 1, Lines: append(slices.Clone(r.Duties[0].Lines), "new")})
			for window := at + 1; window <= last; window++ {
				sum := fmt.Sprint(record.AskWindow, window)
				r.Bodies[sum] = bytes.Replace(r.Bodies[sum], []byte(`"epoch":1`), []byte(`"epoch":2`), 1)
			}
		}
	}
	tryExcuses(t, InForce, nil, map[string]excuse{
		"by the third close": {after: toldOnlyTheLiar(last - 2), holds: true},
		"by the fourth":      {after: toldOnlyTheLiar(last - 3)},
	})
}
