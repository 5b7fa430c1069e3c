package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// One line has always read its modem's ceiling of 40.3 dB. It falls by 19 dB, and stays at p = 4e-7 for eleven windows.
func TestKnownIssueAFallFromAGaugesCeilingStaysWeak(t *testing.T) {
	var out strings.Builder
	if err := try(&out, options{Seed: 7311, Pattern: regexp.MustCompile(`^cable-mer/lines=200,poll=1,window=10,history=100,staggered$`)}); err != nil {
		t.Fatal(err)
	}
	verdict, _, _ := strings.Cut(out.String(), "\n")
	knownbug.Shows(t, strings.Contains(verdict, "MISSED"), "%s", verdict)
}
