//go:build integration

package main

import (
	"slices"
	"strings"
	"testing"
)

// These are the cases with no fault, which have most of the healthy windows.
func TestNoStoryGivesTooManySmallPValues(t *testing.T) {
	quorvet, err := prepare("", t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	results, err := judgeAll(quorvet, slices.DeleteFunc(allCases(), func(c testCase) bool { return c.plan.lay != nil }), 123)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range results {
		if r.invalid() {
			t.Errorf("%s: %s", r.name(), strings.Join(r.failures(), "; "))
		}
	}
	for _, story := range groupBy(results, func(r result) string { return r.story.Name }) {
		if story.invalid() || story.healthy < 1e6 {
			t.Errorf("%s: of %d healthy windows, %v are at or under %v", story.name, story.healthy, story.below, levels)
		}
	}
}
