package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"time"
)

// Page is part of a list.
type Page[T any] struct {
	Items []T `json:"items"`
	// Next is the cursor of the following page. It is empty on the last.
	Next string `json:"next,omitempty"`
}

// The first page of a list is small, since many callers want only its top. The
// rest are the largest allowed: for each, the aggregator may decode a whole storm.
const (
	pageSize      = 1000
	laterPageSize = 10_000
)

// Period is the time from From up to To. A zero time leaves that end open.
type Period struct{ From, To time.Time }

func (p Period) query() url.Values {
	query := url.Values{}
	for name, t := range map[string]time.Time{"from": p.From, "to": p.To} {
		if !t.IsZero() {
			query.Set(name, t.UTC().Format(time.RFC3339Nano))
		}
	}
	return query
}

// list yields every item of a paged list, or ends with an error.
func list[T any](ctx context.Context, c *Client, path string, query url.Values) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for next := fmt.Sprintf("%s?limit=%d&%s", path, pageSize, query.Encode()); ; {
			page, err := get[Page[T]](ctx, c, next)
			if err != nil {
				var none T
				yield(none, err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if page.Next == "" {
				return
			}
			next = fmt.Sprintf("%s?limit=%d&cursor=%s&%s", path, laterPageSize, url.QueryEscape(page.Next), query.Encode())
		}
	}
}

// Summaries yields the windows that overlap a period, newest first, without their alerts.
func (c *Client) Summaries(ctx context.Context, period Period) iter.Seq2[Summary, error] {
	return list[Summary](ctx, c, "/v1/windows", period.query())
}

// SearchAlerts yields those of a window's alerts whose line's name contains the text, in any case.
func (c *Client) SearchAlerts(ctx context.Context, window int64, text string) iter.Seq2[Alert, error] {
	return list[Alert](ctx, c, fmt.Sprintf("/v1/windows/%d/alerts", window), url.Values{"search": {text}})
}
