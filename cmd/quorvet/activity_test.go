package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAResponderRespondsAndAnOperatorIsOnRecord(t *testing.T) {
	c := newTerminal(t)
	c.expect("admin token bo --valid-for 0s", "", "error: --valid-for must be at least 1s")
	must.Do(os.WriteFile(filepath.Join(c.Dir, "responder.token"), []byte(c.run("admin token bo --role responder --valid-for 36500d", "")), 0o600))
	c.expect("admin revoke collector-1 --reason stolen", "", "Revoked")
	c.expect("events", "", "revoked collector credentials: collector-1 (stolen)")

	for _, other := range []string{"reader.token", "operator.token"} {
		must.Do(os.Remove(filepath.Join(c.Dir, other)))
	}
	for _, step := range [][2]string{
		{"alerts", "48 alerts"},
		{"ack 1", "by bo"},
		{"silence --everything --for 1h --reason work", "bo"},
		{"admin revoke collector-2", "error: " + c.Dir + " has no operator.token"},
		{"admin revoke collector-2 --token-file " + filepath.Join(c.Dir, "responder.token"), "error: this needs an operator's token"},
		{"activity", "revoked collector credentials"},
	} {
		c.expect(step[0], "", step[1])
	}
	if seen := c.run("activity", ""); strings.Contains(seen, "collector-1") {
		t.Errorf("a responder was shown %s", seen)
	}
}
