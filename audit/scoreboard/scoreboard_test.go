package main

import (
	"io"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/trial/jury"
	"github.com/quorvet/quorvet/audit/trial/story"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// scored reads a line's verdicts, one letter a window. Its fault covers windows 2 to 5, and is first polled in window 3.
func scored(letters string) tally {
	f := fault{from: 2*window + time.Second, firstPoll: 3*window + time.Second, until: 6 * window, excusedUntil: 6*window + time.Second}
	s := newScore([]truth{{faults: []fault{f}}}, 0, func(int, time.Duration, string) {})
	for i, letter := range letters {
		verdicts := []jury.Verdict{map[rune]jury.Verdict{'?': jury.Blind, 'A': jury.Alert}[letter]}
		s.add(time.Duration(i+1)*window, verdicts, verdicts)
	}
	return *s.finish()
}

func TestEachWindowIsScoredForWhatItIs(t *testing.T) {
	resolved := strings.Repeat(".", int(resolvedAfter/window))
	type counts struct{ incidents, wrong, lingering, blind, waiting, missed, hidden, unsure int }
	for letters, want := range map[string]counts{
		"...AAAA...":                {},
		"....?AA...":                {hidden: 1, unsure: 1},
		"......A...":                {missed: 1, hidden: 3},
		"...AAAAAA?":                {lingering: 2, waiting: 1},
		"AA.AAA....":                {incidents: 1, wrong: 2},
		"?..AAA" + resolved + "A?A": {incidents: 1, wrong: 2, blind: 2},
	} {
		s := scored(letters)
		if got := (counts{s.Incidents, s.False, s.Lingering, s.Blind, s.Waiting, s.Missed, s.Hidden, s.Unsure}); got != want {
			t.Errorf("%s: got %+v, want %+v", letters, got, want)
		}
	}
	if s := scored("....AAAA.."); !slices.Equal(s.Delays, []float64{29}) || s.FDP != 0.1 {
		t.Errorf("the delays are %v and the FDP is %v, want 29 s and one window in ten", s.Delays, s.FDP)
	}
}

func TestARowIsScaledToAMillionLines(t *testing.T) {
	const windowsADay = int(day / window)
	var f figures
	f.add(row{Lines: 1000, FaultsADay: 48, Tally: tally{Well: 10 * windowsADay, Incidents: 1, Faults: 4, Missed: 1, Lingering: windowsADay / 12}})
	if math.Abs(f.incidents-100)+math.Abs(f.missed-12)+math.Abs(f.falseLines-1) > 1e-9 {
		t.Errorf("got %+v, want 100 incidents, 12 missed faults and 1 false line", f)
	}
}

func TestEachPolledKindHasAStory(t *testing.T) {
	for _, k := range kinds {
		if told := slices.ContainsFunc(story.Carrier(), func(s story.Story) bool { return s.Name == k.name }); told == (k.probed != nil) {
			t.Errorf("%s needs either a story or probers", k.name)
		}
	}
}

func TestARunFindsObviousFaultsAndMatchesItself(t *testing.T) {
	lengthy.Test(t)
	saved := filepath.Join(t.TempDir(), "board.json")
	o := options{Pattern: regexp.MustCompile("^(link|ping-dead|probe-dead)$"), Seed: 1, Quick: true, Lines: 16, Days: 1, Polls: []time.Duration{minute}, Liars: []liars{frame}}
	for _, r := range play(o.runs(io.Discard)) {
		if s := r.Tally; s.Faults == 0 || s.Missed+s.Incidents > 0 {
			t.Errorf("%s: %+v", r.Kind, s)
		}
	}
	o.Pattern, o.Save = regexp.MustCompile("^link$"), saved
	if err := weigh(io.Discard, o); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	o.Save, o.Against = "", saved
	if err := weigh(&out, o); err != nil || strings.Contains(out.String(), ">") || !strings.Contains(out.String(), "total") {
		t.Errorf("against itself it printed %s, %v", &out, err)
	}
	o.Seed++
	if err := weigh(io.Discard, o); err == nil {
		t.Error("it compared two seeds")
	}
}
