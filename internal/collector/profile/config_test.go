package profile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestConfigMatchesNamesThenTheLongestPattern(t *testing.T) {
	c, err := Parse([]byte(`
metrics:
  dsl_snr: {bad: low}
  "dsl_*": {kind: gauge}
  "dsl_*_total": {kind: counter, bad: high}
others: {ignore: true}
accept_after: 72h`))
	if err != nil || c.AcceptAfter != 72*time.Hour {
		t.Fatal(c, err)
	}
	for name, want := range map[string]Metric{
		"dsl_snr": {Bad: Low}, "dsl_rate": {Kind: Gauge}, "dsl_crc_total": {Kind: Counter, Bad: High}, "uptime": {Ignore: true},
	} {
		if got, _ := c.entry(name); !reflect.DeepEqual(got, want) {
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
		"others: {measures: light}":       `measures is "light"`,
		"others: {healthy: [up]}":         "lists the code of each word",
		`metrics: {"` + strings.Repeat("{a,b,c}", 20) + `": {}}`: "over 100000 names",
		"metrics: {entries: {limit: 3}}":                         "a limit needs a direction",
		"others: {scale: -1}":                                    "above 0",
		"others: {measures: state, kind: counter}":               "is no counter",
		`replicas: ["a["]`:                                       "syntax error in pattern",
		"others: {burst: -1s}":                                   "negative",
	} {
		if _, err := Parse([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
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
		if c, err := Parse(text); err != nil || len(c.Metrics) == 0 {
			t.Errorf("%s: %v, %d metrics", file, err, len(c.Metrics))
		}
	}
}

func TestAKeysDotsAlsoFitUnderscores(t *testing.T) {
	c := Config{Metrics: map[string]Metric{"dsl.snr": {}, "*dsl.s*r*": {}}}
	for name, want := range map[string]string{"dsl_snr": "dsl.snr", "dsl.snr": "dsl.snr", "dsl_snr_up": "*dsl.s*r*", "dslxsnr": ""} {
		if got := c.Of(name, 0).Key; got != want {
			t.Errorf("%s has the entry %q, want %q", name, got, want)
		}
	}
}
