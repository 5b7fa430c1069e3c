package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"
)

// WindowStatus says whether a window met its deadline.
type WindowStatus string

const (
	// Published windows were committed within 15 s of their close.
	Published WindowStatus = "published"
	// Deferred windows were not. After an outage they usually have no alerts of their own: read Late for their faults.
	Deferred WindowStatus = "deferred"
)

// Summary is a window without its alerts.
type Summary struct {
	// Number is the window's start in Unix milliseconds, divided by its length.
	Number     int64        `json:"window"`
	Start      time.Time    `json:"start"`
	End        time.Time    `json:"end"`
	Status     WindowStatus `json:"status"`
	Epoch      uint64       `json:"epoch"`
	AlertCount int          `json:"alert_count"`
	// BlindLines had fewer verdicts than an alert needs, or were undecided: nothing is known of them.
	BlindLines int `json:"blind_lines"`
	// DegradedLines were blind, or lacked a third or more of their verdicts.
	DegradedLines int `json:"degraded_lines"`
	// LatencyMS runs from the window's close to the commit of its alerts.
	LatencyMS int64 `json:"latency_ms"`
	// Previous is the digest of the window before, in hex.
	Previous string `json:"previous"`
	Digest   string `json:"digest"`
	// OffLines were switched off, by most of their collectors' word. PlaceAlerts are on whole ports and nodes.
	OffLines    int `json:"off_lines,omitempty"`
	PlaceAlerts int `json:"place_alerts,omitempty"`
	// AnnexPrevious and AnnexDigest chain the windows that have either. They are empty in any other.
	AnnexPrevious string `json:"annex_previous,omitempty"`
	AnnexDigest   string `json:"annex_digest,omitempty"`
}

// Window is one decided alert set. It never changes.
type Window struct {
	Summary
	// Alerts are in the inventory's order.
	Alerts []Alert `json:"alerts"`
}

// Alert is a line that a window found faulty.
type Alert struct {
	Line string `json:"line"`
	// E is the merged e-value, rounded down: the larger, the stronger the evidence.
	E uint64 `json:"e"`
}

// BlindLines lists the lines of which a window knows nothing.
type BlindLines struct {
	Window int64 `json:"window"`
	// All says that Lines is the whole inventory.
	All   bool     `json:"all"`
	Lines []string `json:"lines"`
}

// FromLatest makes Follow begin with the last decided window.
const FromLatest int64 = -1

// followWait is the length of Follow's long polls.
const followWait = 20 * time.Second

// Window returns a decided window, or the latest with FromLatest. It returns ErrNotFound if it is not decided yet.
func (c *Client) Window(ctx context.Context, number int64) (*Window, error) {
	return c.Await(ctx, number, 0)
}

// Await is Window, but waits up to wait (a minute at most) for the decision.
func (c *Client) Await(ctx context.Context, number int64, wait time.Duration) (*Window, error) {
	body, err := c.read(ctx, windowPath(number, "", wait), wait)
	if err != nil {
		return nil, err
	}
	return parseWindow(body)
}

// Latest returns the last decided window. It never goes backwards, whichever replica answers.
func (c *Client) Latest(ctx context.Context) (*Window, error) {
	return c.Await(ctx, FromLatest, 0)
}

// windowPath returns the path of a window, or of one of its parts.
func windowPath(number int64, part string, wait time.Duration) string {
	path := fmt.Sprint("/v1/windows/", number, part)
	if number == FromLatest {
		path = "/v1/windows/latest" + part
	}
	if wait > 0 {
		path += fmt.Sprintf("?wait=%dms", wait.Milliseconds())
	}
	return path
}

// Blind returns a window's blind lines.
func (c *Client) Blind(ctx context.Context, number int64) (BlindLines, error) {
	return get[BlindLines](ctx, c, fmt.Sprintf("/v1/windows/%d/blind", number))
}

// Follow yields each window from the given one on, in order, as soon as it is
// decided. It rides out failovers and outages, and ends when ctx does.
//
// Windows that are gone yield one ErrGone, and the sequence goes on after them
// if the caller does. Any other error is the last thing yielded.
func (c *Client) Follow(ctx context.Context, from int64) iter.Seq2[*Window, error] {
	return follow(ctx, c, from, func(number *int64) (*Window, error) { return c.Await(ctx, *number, followWait) }, func(w *Window) int64 { return w.Number })
}

// follow yields what await returns for one window after another. An await that takes several
// requests replaces FromLatest as soon as it knows that window, so that a retry does not skip it.
func follow[T any](ctx context.Context, c *Client, from int64, await func(next *int64) (*T, error), number func(*T) int64) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		down := outage{client: c}
		for next := from; ctx.Err() == nil; {
			began := time.Now()
			window, err := await(&next)
			refusal, _ := errors.AsType[*Error](err)
			switch {
			case ctx.Err() != nil:
				return
			case errors.Is(err, ErrUnavailable):
				down.endure(ctx, err)
				continue
			case errors.Is(err, ErrNotFound) && time.Since(began) >= followWait/2: // A quicker one is not the end of a long poll.
				continue
			case errors.Is(err, ErrGone) && refusal.Next > next:
				next = refusal.Next
			case err != nil:
				yield(nil, err)
				return
			default:
				next = number(window) + 1
			}
			down.end()
			if !yield(window, err) {
				return
			}
		}
	}
}
