package detect

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestConfigMatchesNamesThenTheLongestPattern(t *testing.T) {
	c, err := ParseConfig([]byte(`
metrics:
  dsl_snr: {bad: low}
  "dsl_*": {kind: gauge}
  "dsl_*_total": {kind: counter, bad: high}
others: {ignore: true}
accept_after: 72h`))
	if err != nil || c.AcceptAfter != 72*time.Hour {
		t.Fatal(c, err)
	}
	for name, want := range map[string]MetricConfig{
		"dsl_snr": {Bad: Low}, "dsl_rate": {Kind: Gauge}, "dsl_crc_total": {Kind: Counter, Bad: High}, "uptime": {Ignore: true},
	} {
		if got, _ := c.of(name, name); got != want {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func TestBadConfigsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"version: 2":                      "version 2 is unknown",
		"metric: {}":                      "line 1: field metric not found",
		"metrics: {a: {bad: up}}":         `metric "a": bad is "up": use high, low or both`,
		"others: {kind: rate}":            `kind is "rate"`,
		`metrics: {"a[": {bad: high}}`:    "syntax error in pattern",
		"accept_after: -1h":               "negative",
		"others: {limit: 3}":              "a limit needs a direction",
		"others: {bad: low, limit: .nan}": "use a finite number",
		"others: {allowed: 0.01}":         "use a percentage",
		"others: {burst: -1s}":            "negative",
	} {
		if _, err := ParseConfig([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

func TestExamplesParse(t *testing.T) {
	files, _ := filepath.Glob("../../../examples/metrics/*.yaml")
	if len(files) == 0 {
		t.Fatal("no examples")
	}
	for _, file := range files {
		text, _ := os.ReadFile(file)
		if c, err := ParseConfig(text); err != nil || len(c.Metrics) == 0 {
			t.Errorf("%s: %v, %d metrics", file, err, len(c.Metrics))
		}
	}
}

func TestMetricsAreBounded(t *testing.T) {
	d := New(Config{Metrics: map[string]MetricConfig{"named": {}}}, time.Second)
	taken := 0
	for i := range 2 * MaxMetrics {
		if _, ok := d.Metric(fmt.Sprint(i)); ok {
			taken++
		}
	}
	if _, ok := d.Metric("named"); !ok || taken != MaxMetrics {
		t.Errorf("took %d unnamed metrics, and the named one: %v", taken, ok)
	}
}
