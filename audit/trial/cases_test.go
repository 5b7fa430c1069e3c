package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// verdictOn returns the first line of the report on one case.
func verdictOn(t *testing.T, seed uint64, pattern string) string {
	var out strings.Builder
	if err := try(&out, options{Seed: seed, Pattern: regexp.MustCompile(pattern)}); err != nil {
		t.Fatal(err)
	}
	verdict, _, _ := strings.Cut(out.String(), "\n")
	return verdict
}

// One line has always read its modem's ceiling of 40.3 dB. It falls by 19 dB in a window's last sample.
func TestAFallFromAGaugesCeilingIsClear(t *testing.T) {
	lengthy.Test(t)
	verdict := verdictOn(t, 7311, `^cable-mer/lines=200,poll=1,window=10,history=100,staggered$`)
	if strings.Contains(verdict, "MISSED") {
		t.Errorf("%s", verdict)
	}
}

// One healthy line's count of errors stands still. Other lines send negative levels under the same name.
func TestAHealthyLineAmongMixedMetricsDoesNotAlert(t *testing.T) {
	lengthy.Test(t)
	verdict := verdictOn(t, 90417, `^any-kind/lines=200,poll=5,window=10,history=600$`)
	if strings.Contains(verdict, "INVALID") {
		t.Errorf("%s", verdict)
	}
}
