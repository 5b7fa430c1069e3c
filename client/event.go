package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"time"
)

// Event is one entry of the history of incidents, silences and operators' acts, which all replicas share.
type Event struct {
	// Seq counts from 1. It skips numbers only at a restore.
	Seq uint64 `json:"seq"`
	// Type is "opened", "grew", "escalated", "spread", "recovering", "relapsed", "flapping",
	// "shifted", "retired", "resolved", "merged", "absorbed", "acknowledged", "unacknowledged", "noted", "silenced", "prolonged" or "unsilenced".
	// An operator's act is "changed", or "downloaded" for a backup.
	Type string    `json:"type"`
	At   time.Time `json:"at"`
	// Window caused it, unless a person, By, did.
	Window   int64  `json:"window,omitempty"`
	By       string `json:"by,omitempty"`
	Incident uint64 `json:"incident,omitempty"`
	Silence  uint64 `json:"silence,omitempty"`
	Severity string `json:"severity,omitempty"`
	Lines    int    `json:"lines,omitempty"`
	// Text is the incident's title, the note, the silence's reason, or what an operator did. Only operators are shown all of the last.
	Text string `json:"text"`
}

// EventPage is a run of events, oldest first.
type EventPage struct {
	Items []Event `json:"items"`
	// Last is the Seq of the newest event that the cluster has.
	Last uint64 `json:"last"`
}

// EventsAfter returns the next events after a Seq, waiting up to wait for one.
// After 0, they begin with the oldest that is kept. If events after any other
// Seq have expired, it returns ErrGone.
func (c *Client) EventsAfter(ctx context.Context, after uint64, wait time.Duration) (EventPage, error) {
	path := fmt.Sprintf("/v1/events?after=%d&limit=%d&wait=%dms", after, pageSize, wait.Milliseconds())
	return decode[EventPage](c.read(ctx, path, wait))
}

// Events yields the events after a Seq, up to the newest.
func (c *Client) Events(ctx context.Context, after uint64) iter.Seq2[Event, error] {
	return c.events(ctx, after, 0)
}

// Activity yields the events that people caused, newest first.
func (c *Client) Activity(ctx context.Context) iter.Seq2[Event, error] {
	return list[Event](ctx, c, "/v1/activity", url.Values{})
}

// FollowEvents yields each event after a Seq once, in order, as it happens. It
// rides out failovers and outages, and ends when ctx does. To resume, pass the last Seq seen.
func (c *Client) FollowEvents(ctx context.Context, after uint64) iter.Seq2[Event, error] {
	return c.events(ctx, after, followWait)
}

func (c *Client) events(ctx context.Context, after uint64, wait time.Duration) iter.Seq2[Event, error] {
	following := wait > 0
	return func(yield func(Event, error) bool) {
		down := outage{client: c}
		for last := after; ; {
			page, err := c.EventsAfter(ctx, last, wait)
			switch {
			case following && ctx.Err() != nil:
				return
			case following && errors.Is(err, ErrUnavailable):
				down.endure(ctx, err)
				continue
			case err != nil:
				yield(Event{}, err)
				return
			}
			down.end()
			for _, event := range page.Items {
				if last = event.Seq; !yield(event, nil) {
					return
				}
			}
			if len(page.Items) == 0 { // Any that were there have expired.
				last = max(last, page.Last)
			}
			if !following && last >= page.Last {
				return
			}
		}
	}
}
