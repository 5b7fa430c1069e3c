package client

import (
	"context"
	"iter"
	"net/url"
	"time"
)

// Area counts the lines of a place in one window.
type Area struct {
	// Place has "-" for a level that these lines lack.
	Place      Place `json:"place"`
	TotalLines int   `json:"total_lines"`
	// FaultyLines have an alert or a late alert, BlindLines no verdict, and OffLines no power. SilencedLines may be any, or healthy.
	FaultyLines   int `json:"faulty_lines"`
	BlindLines    int `json:"blind_lines"`
	OffLines      int `json:"off_lines"`
	SilencedLines int `json:"silenced_lines"`
}

// Glance is a place in the latest window, and a page of the places just below it.
type Glance struct {
	Page[Area]
	Whole  Area      `json:"whole"`
	Window int64     `json:"window"`
	End    time.Time `json:"end"`
}

// Network yields the regions as the latest window has them, with the most lines in trouble first.
// Given a region it yields that one's nodes, and given a node too, its ports.
func (c *Client) Network(ctx context.Context, region, node string) iter.Seq2[Area, error] {
	return list[Area](ctx, c, "/v1/network", url.Values{"region": {region}, "node": {node}})
}
