package wire

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

func TestAReasonShowsItsDifference(t *testing.T) {
	for want, r := range map[string]Reason{
		"m -31.2, expected -19.4":        {"m", -31.2345, -19.4123, ""},
		"m 0, expected 1":                {"m", 0, 1, ""},
		"m 0.0123, expected 0.0000412":   {"m", 0.012345, 0.00004123, ""},
		"m 100031, expected 100002":      {"m", 100031.2, 100002.4, ""},
		"m 12300000, expected 0":         {"m", 12345678, math.Copysign(0, -1), ""},
		"m 3.2e-09, expected 1e-12":      {"m", 3.2e-9, 1e-12, ""},
		"m out of range, expected -19.4": {"m", -1e30, -19.4, ""},
		"":                               {},
	} {
		if got := r.String(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheLargestAnswerFitsOnAnyLink(t *testing.T) {
	longest := Reason{strings.Repeat("<", MaxMetricName), -math.Pi * 1e-300, -math.Pi * 1e-300, CauseAwaited}
	given := []Reason{{Metric: "m", Value: math.NaN()}, {}, {Metric: longest.Metric + "x"}, longest, longest, longest, longest}
	_, body, err := ReadFrame(bytes.NewReader(Why{ID: math.MaxUint64, Reasons: Allowed(given)}.Frame()), MaxReportSize(1))
	if err != nil {
		t.Fatal(err)
	}
	if answer, err := DecodeWhy(body); err != nil || !slices.Equal(answer.Reasons, given[3:6]) {
		t.Errorf("got %v, %v", answer, err)
	}
}

func TestRecentReasonsKeepToTheirBudget(t *testing.T) {
	var storm []LineReason
	for line := range 1000 {
		storm = append(storm, LineReason{fmt.Sprint(line), Reason{Metric: "m"}})
	}
	var recent RecentReasons
	has := func(window int64, line string) bool {
		found, _ := recent.Find(window, line)
		return len(found) > 0
	}
	for window := range int64(EvidenceWindows + 1) {
		recent.Add(window, storm[:1], 1<<20)
	}
	if has(0, "0") || !has(1, "0") || has(1, "1") {
		t.Error("in a calm, it should hold as many windows as evidence does")
	}
	recent.Add(400, storm, 10_000)
	if has(360, "0") || !has(400, "100") || has(400, "999") || recent.bytes > 10_100 {
		t.Errorf("in a storm, it should hold the first lines of the newest window: %d bytes", recent.bytes)
	}
}
