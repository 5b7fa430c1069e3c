package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func configFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "metrics.yaml")
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAMetricConfigIsSetShownAndRemoved(t *testing.T) {
	const text = "# µs\r\nmetrics:\r\n  snr: {bad: low}\r\n---\r\n"
	c, id := newTerminal(t), wire.ConfigID(text)
	for _, saved := range []string{text, "\ufeff" + text, must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))} {
		c.expect("config set "+configFile(t, saved), "", "the fleet is now "+id)
	}
	c.expect("config show", "", text)
	c.expect("config list", "", id)
	c.expect("activity", "", "set the metric config of the fleet to "+id)

	c.Commit(&state.SetAggregators{Aggregators: []state.Aggregator{{ID: 1, Address: "a:1"}}})
	for collector, config := range []string{wire.DefaultConfig, wire.LocalConfig, id, ""} {
		c.Book.Told(uint32(collector), c.Now(), wire.About{Config: config})
		c.Book.Reported(uint32(collector), c.Now(), c.Head().Last, 0)
	}
	c.expect("collectors", "", "outdated (1), ok (3)")

	c.expect("config remove --region=", "", "error: --region is empty")
	c.expect("config remove --region nowhere", "", `error: no committee serves a region "nowhere"`)
	c.expect("config remove", "", "removed")
	c.expect("config show", "", "error: the fleet has no metric config")
}

func TestABadMetricConfigIsRefusedByItsLineAndNotStored(t *testing.T) {
	c := newTerminal(t)
	for text, want := range map[string]string{
		"metrics:\n  a: {}\n  b: {kind: level}":       `line 3: metric "b": kind is "level"`,
		"metrics:\n  a: {}\n  '{b,c}{d,e}': {bad: x}": `line 3: metric "bd": bad is "x"`,
		"metrics:\n  a:\n    allowance: 1":            "line 3: field allowance not found",
		"metrics:\n\ta: {}":                           "line 2",
		"\nothers: {limit: 1}":                        "line 2: others: a limit needs a direction",
		"version: 1\nping_limit: -1":                  "line 2: ping_limit",
		"version: 1\n---\nmetrics: {a: {bad: low}}":   "line 2: a second document",
		strings.Repeat("#", wire.MaxConfigSize+1):     "65536 bytes",
	} {
		if got := c.run("config set "+configFile(t, text), ""); !strings.HasPrefix(got, "error: ") || !strings.Contains(got, want) {
			t.Errorf("the command's answer to %.50q is %s", text, got)
		}
		if _, err := c.Client(principal.Operator).SetMetricConfig(t.Context(), "", text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the API's answer to %.50q is %v", text, err)
		}
	}
	empty := configFile(t, "\n")
	c.expect("config set "+empty, "", "error: "+empty+" is empty")
	c.expect("config list", "", "No metric config is set.")
	if acts := c.run("activity", ""); strings.Contains(acts, "config") {
		t.Errorf("the record has %s", acts)
	}
}
