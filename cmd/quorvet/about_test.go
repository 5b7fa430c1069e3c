package main

import (
	"runtime/debug"
	"testing"
)

func TestAVersionNamesItsCommitUnlessItIsARelease(t *testing.T) {
	stamped := func(modified string) *debug.BuildInfo {
		return &debug.BuildInfo{Settings: []debug.BuildSetting{{Key: "vcs.revision", Value: "1a2b3c4d5e6f"}, {Key: "vcs.modified", Value: modified}}}
	}
	for want, got := range map[string]string{
		"0.5.0-dev":           versionOf("0.5.0-dev", nil),
		"0.5.0-dev+1a2b3c4":   versionOf("0.5.0-dev", stamped("false")),
		"0.5.0":               versionOf("0.5.0", stamped("false")),
		"0.5.0+1a2b3c4.dirty": versionOf("0.5.0", stamped("true")),
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
