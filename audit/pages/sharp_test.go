package pages

import (
	"slices"
	"testing"
)

// These tests are of the judge itself.

// A tampering changes what a sound tracker did, as a bug would.
type tampering func(seen [][]page)

// dropping loses the pages for which a test holds, from one window on.
func dropping(from int, is func(page) bool) tampering {
	return func(seen [][]page) {
		for window := from; window < len(seen); window++ {
			seen[window] = slices.DeleteFunc(seen[window], is)
		}
	}
}

func anyPage(page) bool   { return true }
func ofRule(p page) bool  { return p.rule != "" }
func ofPlace(p page) bool { return p.rule == "" && p.kind != outagePage }

// adding has a page ring in a window, for the lines of a port that the story has touched.
func adding(window int, on port) tampering {
	return func(seen [][]page) {
		lines := target{only(on.node()), only(int(on) % nodePorts), everyLine}.all()
		seen[window] = append(seen[window], page{alert: "added", rings: true, incident: 99, kind: faultPage, place: on.place(), lines: lines})
	}
}

// keeping has the pages of one window fire to the end.
func keeping(window int) tampering {
	return func(seen [][]page) {
		for later := window + 1; later < len(seen); later++ {
			seen[later] = seen[window]
		}
	}
}

// The prelude takes the windows 0 to 7.
var tamperings = []struct {
	story  string
	tamper tampering
	breaks rule
}{
	{"cut n0/p0", dropping(0, anyPage), placeUnpaged},
	{"dark n0/p0", dropping(0, anyPage), placeUnpaged},
	{"cut n0/p0-1/0-7", dropping(0, anyPage), placeUnpaged},
	{"cut n0/p0; wait 2; ack; repair n0/p0; wait 10; cut n0/p0", dropping(20, anyPage), placeUnpaged},
	{"silence n0 10; cut n0/p0", dropping(0, anyPage), placeUnpaged},
	{"spare n0 30 18; cut n0/p0", dropping(0, anyPage), placeUnpaged},
	{"power n0 1 0; wait 10; cut n0/p0; repair n0", dropping(0, anyPage), placeUnpaged},
	{"splitters; cut n0/p0/0-7", dropping(0, anyPage), ruleUnpaged},
	{"hospitals; cut n0/p0/0", dropping(0, anyPage), ruleUnpaged},
	{"schools; cut n0/p0/10-13", dropping(0, anyPage), ruleUnpaged},
	{"hospitals; cut n0/p0/4-15; wait 10; cut n0/p0/0", dropping(0, ofRule), ruleUnpaged},
	{"outage 12 1; wait 2; cut n0/p0; wait 4; repair n0/p0", dropping(0, ofPlace), neverFound},
	{"power n0/p0 3 0", adding(9, 0), noReason},
	{"silence n0 20; cut n0/p0; wait 19; repair n0/p0", adding(29, 0), noReason},
	{"cut n0/p0", adding(30, 0), ringsTwice},
	{"cut n0/p0", dropping(30, anyPage), endsEarly},
	{"cut n0/p0; wait 4; ack", keeping(10), outlasts},
	{"cut n0/p0; wait 4; silence n0 20", keeping(10), outlasts},
	{"cut n0/p0; wait 4; repair n0/p0", keeping(10), outlasts},
	{"hospitals; cut n0/p0/0-1", func(seen [][]page) { seen[12][0].lines = []int{0, 1} }, foreignLines},
}

func TestEachRuleFailsOnceThePagesAreTamperedWith(t *testing.T) {
	t.Parallel()
	for _, c := range tamperings {
		r := play(t, mustParse(t, c.story))
		if f := judged(r.script, r.seen); f != nil {
			t.Errorf("%s fails as it is: %v", c.story, f)
		}
		c.tamper(r.seen)
		if f := judged(r.script, r.seen); f == nil || f.rule != c.breaks {
			t.Errorf("%s should break %s, and gives %v", c.story, c.breaks, f)
		}
	}
}

func TestEachTwinFailsOnceThePagesAreTamperedWith(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		story  string
		tamper tampering
		breaks rule
	}{
		{"cut n0/p0; wait 4; failover", adding(12, 0), failoverDiffers},
		{"hold 30; cut n0/p0", dropping(0, anyPage), holdDiffers},
		{"splitters; cut n0/p0/0-7; wait 2; cut n0/p0/8-13", dropping(0, ofPlace), ruleRemoves},
		{"silence n1 30; cut n0/p0/0-7; repair n0/p0/8-31", adding(9, 0), silenceAdds},
		{"late 5; cut n0/p0", dropping(0, anyPage), delayRemoves},
		{"outage 5 1; power n0/p0 0 0", adding(14, 0), delayAdds},
	} {
		s := mustParse(t, c.story)
		twin := twins[slices.IndexFunc(twins, func(twin twin) bool { return s.has(twin.without...) })]
		with, without := play(t, s), play(t, s, twin.without...)
		if f := twin.compare(with, without); f != nil {
			t.Errorf("%s fails as it is: %v", c.story, f)
		}
		c.tamper(with.seen)
		if f := twin.compare(with, without); f == nil || f.rule != c.breaks {
			t.Errorf("%s should break %s, and gives %v", c.story, c.breaks, f)
		}
	}
}

func TestPlainStoriesPass(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"power n0/p2 0 0; cut n0/p0-1/16-23",
		"hospitals; cut n0/p2-3; wait 11; cut n0/p1/0",
		"splitters; cut n0/p2/8-15; wait 1; repair n0/p2; wait 8; cut n0/p2/16-31",
		"splitters; cut n0/p0/16-31; wait 40; ack; cut n0/p0/0-7; wait 2; cut n0/p0/8-11",
		"cut n0/p0-1/0-7; wait 1; repair n0/p1/0-7; wait 8; cut n0/p1/0-7",
		"cut n0/p0/16-31; wait 1; repair n0/p0/22-31; wait 45; cut n0/p0-1/24-27",
		"power n0/p0/0-7 0 0; cut n0/p0/8-31",
		"cut n0/p0; wait 2; ack; retire n0/p0/0-7; wait 5; putback n0/p0/0-7; move n0/p0/8-15; failover",
	} {
		if f := try(t, mustParse(t, text)); f != nil {
			t.Errorf("%s\n%v", text, f)
		}
	}
}

func TestAStoryShrinksToTheActsThatMatter(t *testing.T) {
	s := mustParse(t, "hospitals; dark n0-2/p0-1; wait 35; ack; cut n1; wait 8; failover; wait 4; silence n0 30; repair n1")
	if got := shrink(s, func(s story) bool { return s.has(dark) && s.has(silence) }).String(); got != "dark n0/p0; silence n0/p0 30" {
		t.Errorf("it shrinks to %s", got)
	}
}

func TestAStoryReadsBackAsItIsWritten(t *testing.T) {
	for seed := range uint64(200) {
		if s := randomStory(seed); !slices.Equal(mustParse(t, s.String()), s) {
			t.Fatalf("%v reads back as %v", s, mustParse(t, s.String()))
		}
	}
	for _, text := range []string{"", "cut", "cut n99", "cut n0/p3-1", "wait", "wait soon", "dance n0"} {
		if _, err := parseStory(text); err == nil {
			t.Errorf("%q is taken for a story", text)
		}
	}
}
