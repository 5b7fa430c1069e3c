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

// pageSize is how many items the client asks for at once.
const pageSize = 1000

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
		first := fmt.Sprintf("%s?limit=%d&%s", path, pageSize, query.Encode())
		for next := first; ; {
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
			next = first + "&cursor=" + url.QueryEscape(page.Next)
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
