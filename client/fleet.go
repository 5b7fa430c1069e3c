package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// CollectorStates lists the states that a collector can be in, worst first. docs/fleet.md explains them.
var CollectorStates = []string{"silent", "unseen", "unknown", "revoked", "quarantined", "late", "blind", "expiring", "outdated", "learning", "spare", "ok"}

// Collector is one of the fleet.
type Collector struct {
	Name   string `json:"name"`
	Region string `json:"region,omitempty"`
	// States has at least one of CollectorStates, worst first.
	States []string `json:"states"`
	// LastReport is when its newest report came, and LagMS how long after that window's close.
	LastReport time.Time `json:"last_report,omitzero"`
	LagMS      int64     `json:"lag_ms"`
	// BlindLines of its Lines had no verdict in that report.
	Lines      int `json:"lines"`
	BlindLines int `json:"blind_lines"`
	// CertificateExpires is of the certificate that it last presented.
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`

	// The rest is the collector's own word, which may be a lie. It is short, and has no control characters.
	Version  string        `json:"version"`
	WhyBlind []BlindReason `json:"why_blind,omitempty"`
	// Config is the metric config in use: "default", "local", or a MetricConfig's ID. It is empty if the collector has not said.
	Config string `json:"config,omitempty"`
	// ConfigError says why it could not read or save the cluster's.
	ConfigError string `json:"config_error,omitempty"`
}

// BlindReason says why some of a collector's lines have no verdict.
type BlindReason struct {
	Lines int    `json:"lines"`
	Why   string `json:"why"`
}

// CollectorColumns names the cells of a collector's row in a table.
var CollectorColumns = []string{"collector", "region", "state", "version", "last_report", "lag_ms", "lines", "blind_lines", "config", "certificate_expires", "why"}

// Cells returns its row.
func (c Collector) Cells() []string {
	var reported, lag, expires string
	if !c.LastReport.IsZero() {
		reported, lag = c.LastReport.UTC().Format(time.RFC3339), strconv.FormatInt(c.LagMS, 10)
	}
	if !c.CertificateExpires.IsZero() {
		expires = c.CertificateExpires.UTC().Format(time.DateOnly)
	}
	var why []string
	if c.ConfigError != "" {
		why = append(why, c.ConfigError)
	}
	for _, reason := range c.WhyBlind {
		why = append(why, fmt.Sprintf("%d blind: %s", reason.Lines, reason.Why))
	}
	return []string{c.Name, c.Region, strings.Join(c.States, " "), c.Version, reported, lag,
		strconv.Itoa(c.Lines), strconv.Itoa(c.BlindLines), c.Config, expires, strings.Join(why, "; ")}
}

// Fleet lists collectors, the most troubled first.
type Fleet struct {
	Page[Collector]
	At time.Time `json:"at"`
	// Total, States and Versions count all that the query admits. A collector counts under each of its states.
	Total    int            `json:"total"`
	States   map[string]int `json:"states"`
	Versions map[string]int `json:"versions"`
	// Unasked lists the aggregators that did not answer. The list lacks what only they have seen.
	Unasked []Unasked `json:"unasked"`
}

// Unasked is an aggregator that did not say what it has seen of the fleet.
type Unasked struct {
	Index   int    `json:"index"`
	Address string `json:"address"`
	Merger  bool   `json:"merger,omitempty"`
}

// FleetQuery narrows the list of collectors. The zero value admits all.
type FleetQuery struct {
	State, Region, Version, Config string
	// Search is part of a name, in any case.
	Search string
	// Limit, if set, lists only so many, up to 10,000.
	Limit int
}

// Fleet lists the collectors as they were at one moment. It needs an operator.
func (c *Client) Fleet(ctx context.Context, q FleetQuery) (Fleet, error) {
	query := url.Values{"state": {q.State}, "region": {q.Region}, "version": {q.Version}, "config": {q.Config}, "search": {q.Search}}
	if q.Limit == 0 {
		query.Set("all", "true")
	} else {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	if _, err := c.Raw(ctx, "/v1/me"); err != nil { // This finds a replica that answers, since only one is to do the work.
		return Fleet{}, err
	}
	answer, err := c.race(ctx, request{method: http.MethodGet, path: "/v1/collectors?" + query.Encode(), costly: true})
	if err != nil {
		return Fleet{}, err
	}
	return decode[Fleet](answer.bytes())
}
