package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
)

// WindowLine is what a window says of a line that is not known to be well.
type WindowLine struct {
	Line string `json:"line"`
	// State is "alert", "late" for a late alert, "undecided", "blind" or "off".
	State string `json:"state"`
	// E is the e-value of an alert, late or not.
	E uint64 `json:"e,omitempty"`
}

// WindowLines is one page of a window's lines. Late alerts can be added until LateFinal.
type WindowLines struct {
	UndecidedLines int  `json:"undecided_lines"`
	LateAlerts     int  `json:"late_alerts"`
	LateFinal      bool `json:"late_final"`
	// LateComplete says of a final list that no absent report could have added an alert.
	LateComplete bool `json:"late_complete"`
	Page[WindowLine]
}

// SearchLines yields a window's lines whose names, places, addresses or labels hold some text, in any case. The
// list is "alerts", "late", "undecided", "blind", "off", or "" for all of them.
func (c *Client) SearchLines(ctx context.Context, window int64, in, search string) iter.Seq2[WindowLine, error] {
	return list[WindowLine](ctx, c, fmt.Sprintf("/v1/windows/%d/lines", window), url.Values{"list": {in}, "search": {search}})
}
