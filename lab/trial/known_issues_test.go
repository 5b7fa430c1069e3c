package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// One line has always read its modem's ceiling of 40.3 dB. It falls by 19 dB, and stays at p = 4e-7 for eleven windows.
func TestKnownIssueAFallFromAGaugesCeilingStaysWeak(t *testing.T) {
	verdict := verdictOn(t, 7311, `^cable-mer/lines=200,poll=1,window=10,history=100,staggered$`)
	knownbug.Shows(t, strings.Contains(verdict, "MISSED"), "%s", verdict)
}

// One healthy line's count of errors stands still. It alerts from its 86th window to the end of the run.
func TestKnownIssueAHealthyLineAmongMixedMetricsAlertsForGood(t *testing.T) {
	verdict := verdictOn(t, 90417, `^any-kind/lines=200,poll=5,window=10,history=600$`)
	knownbug.Shows(t, strings.Contains(verdict, "INVALID"), "%s", verdict)
}

// verdictOn returns the first line of the report on one case.
func verdictOn(t *testing.T, seed uint64, pattern string) string {
	var out strings.Builder
	if err := try(&out, options{Seed: seed, Pattern: regexp.MustCompile(pattern)}); err != nil {
		t.Fatal(err)
	}
	verdict, _, _ := strings.Cut(out.String(), "\n")
	return verdict
}
