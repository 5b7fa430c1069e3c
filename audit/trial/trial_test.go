package main

import (
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/audit/trial/story"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestScoreNamesEachFailure(t *testing.T) {
	// A character is a window: . is quiet, ! certain, ? polled with no verdict, and _ not polled.
	// The fault covers windows 3 to 8, and half of the one on each side.
	faults := []fault{{from: 25, length: 70}}
	for windows, want := range map[string]string{
		"...!!!!!!.....": "",
		"..!!!!!!!!!!..": "",
		"?.._!!!!!.....": "",
		".!.!!!!!!.....": "INVALID",
		"...?!!!!!.....": "LATE",
		".......!!.....": "MISSED",
		"...!!!........": "FADES",
		"...!!!!!!!!!!.": "RINGS in 1/2 windows, still alarming 0/1 @0:0:12",
		"...!!!!!!!!!!!": "RINGS in 2/2 windows, still alarming 1/1",
	} {
		var verdicts []verdict
		for _, c := range windows {
			p := map[rune]float64{'.': 1, '!': 1e-20, '?': math.NaN(), '_': math.NaN()}[c]
			verdicts = append(verdicts, verdict{p, c != '_'})
		}
		var s score
		s.addLine(spot{}, verdicts, faults, 10)
		if got := strings.Join(s.failures(), "; "); !strings.HasPrefix(got, want) || strings.Contains(got, ";") || want == "" && got != "" {
			t.Errorf("%s fails with %q, want %q", windows, got, want)
		}
	}
}

func TestCasesAreWellFormed(t *testing.T) {
	names := map[string]bool{}
	for _, c := range allCases() {
		if names[c.name()] {
			t.Errorf("two cases are named %s", c.name())
		}
		names[c.name()] = true
	}
	for _, s := range settings {
		for name := range strings.FieldsSeq(s.only) {
			if !slices.ContainsFunc(story.All(), func(told story.Story) bool { return told.Name == name }) {
				t.Errorf("no story is named %s", name)
			}
		}
	}
}

func TestFaultsChangeOnlyTheStoriesThatHaveThem(t *testing.T) {
	for _, told := range story.All() {
		f := newFleet(testCase{told, setting{lines: 1, cadence: tenAWindow, history: 5, plan: oneFault}}, 1, 0)
		faulty := slices.Collect(f.readings(0))
		f.faults[0] = nil
		if changed := !reflect.DeepEqual(faulty, slices.Collect(f.readings(0))); changed != told.HasFault {
			t.Errorf("%s: a fault changes its samples: %t", told.Name, changed)
		}
	}
}

func TestAPlainCollapsePassesThroughTheProgram(t *testing.T) {
	lengthy.Test(t)
	var out strings.Builder
	if err := try(&out, options{Seed: 1, Pattern: regexp.MustCompile(`^snr-white/lines=200,poll=1,.*,five$`)}); err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`(?s)0 of 1 cases fail.*\n10 +5 +100.0% +100.0% +100.0% +0/5\n`).MatchString(out.String()) {
		t.Errorf("the report is:\n%s", &out)
	}
}
