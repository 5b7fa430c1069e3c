package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"strconv"
	"time"
)

// Silence keeps the lines of a place from paging. It changes no alert set.
type Silence struct {
	ID uint64 `json:"id"`
	// State is "pending", "active", "expired" or "lifted".
	State string `json:"state"`
	// Place is empty for the whole network.
	Place   Place     `json:"place"`
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
	Reason  string    `json:"reason"`
	Created Stamp     `json:"created"`
	Lifted  *Stamp    `json:"lifted,omitempty"`
	// These are as in its request. For one that recurs, From and Until are those of its present or next time.
	Label       string `json:"label,omitempty"`
	ListedLines int    `json:"listed_lines,omitempty"`
	Every       string `json:"every,omitempty"`
	UpToSeconds uint32 `json:"up_to_seconds,omitempty"`
}

// SilenceRequest asks for a silence.
type SilenceRequest struct {
	Place Place `json:"place"`
	// Label, as NAME=VALUE, and Lines keep it to such lines. They narrow any Place.
	Label string   `json:"label,omitempty"`
	Lines []string `json:"lines,omitempty"`
	// Every is "day" or "week" for one that recurs until it is lifted.
	Every string `json:"every,omitempty"`
	// UpToSeconds, if set, is how long a line may be down before it is no longer covered.
	UpToSeconds uint32 `json:"up_to_seconds,omitempty"`
	// Everything must be set, and no lines be chosen, to silence the whole network.
	Everything bool `json:"everything,omitempty"`
	// From is now, by the cluster's clock, if it is zero.
	From time.Time `json:"from,omitzero"`
	// Give either Until or Seconds.
	Until   time.Time `json:"until,omitzero"`
	Seconds uint32    `json:"seconds,omitempty"`
	Reason  string    `json:"reason"`
}

// Silences yields the pending and active silences, newest first, and with all those that are over too.
func (c *Client) Silences(ctx context.Context, all bool) iter.Seq2[Silence, error] {
	return list[Silence](ctx, c, "/v1/silences", url.Values{"all": {strconv.FormatBool(all)}})
}

// AddSilence starts or schedules a silence. It needs a responder or an operator.
func (c *Client) AddSilence(ctx context.Context, request SilenceRequest) (Silence, error) {
	return post[Silence](ctx, c, "/v1/silences", request)
}

// LiftSilence ends a silence early. It needs a responder or an operator.
func (c *Client) LiftSilence(ctx context.Context, id uint64) (Silence, error) {
	return post[Silence](ctx, c, fmt.Sprintf("/v1/silences/%d/lift", id), struct{}{})
}
