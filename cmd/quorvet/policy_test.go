package main

import (
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestABadPolicyIsRefusedByKeyAndChangesNothing(t *testing.T) {
	lengthy.Test(t)
	c := newTerminal(t)
	const good = "ticket_after: 5m\r\npage: [{label: Tier=hospital}]\r\n"
	if got := c.run("policy set "+configFile(t, "\ufeff"+good), ""); got != "The policy is set.\n" {
		t.Fatal(got)
	}
	for text, want := range map[string]string{
		"":                                   "is empty",
		"ticket_afterr: 5m":                  "ticket_afterr",
		"ticket_after: 5":                    "ticket_after is",
		"ticket_after: [5m]":                 "ticket_after",
		"page: {label: a=b}":                 `at "page: {label: a=b}"`,
		"page: [{label: tier}]":              "page, rule 1: label",
		"page: [{label: a=b, lines: 0}]":     "lines is",
		"page: [{label: a=b}, {by: s}]":      "rule 2: by needs",
		"page: [{by: s, share: 0.75}]":       "share is",
		"page: [{by: port, share: 75%}]":     "is a place",
		"page: [{by: s, label: a=b}]":        "either label or by",
		"alert_labels: [severity]":           "alert_labels",
		"alert_labels: [straße]":             "alert_labels",
		"page: []\n---\nticket_after: 1m":    "second document",
		strings.Repeat("# a remark\n", 7000): "over 65536 bytes",
	} {
		if got := c.run("policy set "+configFile(t, text), ""); !strings.Contains(got, want) {
			t.Errorf("%.40q: %s", text, got)
		}
	}
	if got := c.run("policy show", ""); got != good {
		t.Errorf("the policy is %q", got)
	}
	if c.run("policy remove", ""); !strings.Contains(c.run("policy show", ""), "no policy") {
		t.Error("it was not removed")
	}
}

func TestASilenceTakesAListHoweverItWasSaved(t *testing.T) {
	c := newTerminal(t)
	for text, want := range map[string]string{
		"line-1\nline-2\n":                       "2 listed lines, every week",
		"\ufeffline-2\r\n\r\nline-1\r\nline-2":   "2 listed lines, every week",
		"note;Line\nx;line-1\ny;line-2\n":        "2 listed lines, every week",
		"\xff\xfel\x00i\x00n\x00e\x00-\x001\x00": "1 listed line, every week",
		"line-1\nlime-2\n":                       `there is no line "lime-2"`,
		"line\n":                                 "lists no line",
	} {
		if got := c.run("silence --for 1h --every week --reason work --lines "+configFile(t, text), ""); !strings.Contains(got, want) {
			t.Errorf("%q: %s", text, got)
		}
	}
	for command, want := range map[string]string{
		"network --csv": "region-0,,,48,1,2,",
		"silence --for 24h --every day --reason work --everything": "must be shorter",
		"silence --for 1h --reason work --label model=F660":        "no line of the inventory",
		"silence --for 1h --reason work --everything --up-to 10m":  "(everything), up to 10m0s",
	} {
		if got := c.run(command, ""); !strings.Contains(got, want) {
			t.Errorf("%s: %s", command, got)
		}
	}
}
