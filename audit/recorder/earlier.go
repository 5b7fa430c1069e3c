package recorder

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// An outage before the record can leave late lists open, and those bear on the record's own.

// mostOpen is more windows than the horizon has.
const mostOpen = 120

// watchEarlierLists returns until when a missed window from before the record may have had its list open, or 0.
func (r *readers) watchEarlierLists(ctx context.Context) record.Time {
	var group sync.WaitGroup
	until := make([]record.Time, mostOpen)
	for i := range until {
		window := r.first - 1 - int64(i)
		if code, _ := r.earlierList(ctx, window, ""); code == http.StatusGone {
			break
		} else if code != http.StatusOK {
			group.Go(func() { until[i] = r.missedUntil(ctx, window) })
		}
	}
	group.Wait()
	return slices.Max(until)
}

// missedUntil waits for a list, and returns when the wait ended. It returns 0 if the list was on time.
func (r *readers) missedUntil(ctx context.Context, window int64) record.Time {
	for pace.Sleep(ctx, max(pause, r.beat())) {
		if code, status := r.earlierList(ctx, window, "?wait=2s"); status == "published" {
			return 0
		} else if code == http.StatusOK || code == http.StatusGone {
			break
		}
	}
	return now()
}

func (r *readers) earlierList(ctx context.Context, window int64, query string) (code int, status string) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	code, body := r.get(ctx, r.anyReplica(), pathOf(record.Read{Ask: record.AskLate, Window: window})+query)
	var list struct{ Status string }
	_ = json.Unmarshal(body, &list) // A refusal has no status.
	return code, list.Status
}

// A lateLink is a late list's place in its chain. An empty list repeats the digest before it.
type lateLink struct{ Previous, Digest string }

// earlierLists reads the late lists that may have been open when the record began.
func (r *readers) earlierLists(ctx context.Context) (links []lateLink) {
	replica := 0
	for window := r.first - 1; window >= r.first-mostOpen && replica < len(r.access.Addresses); {
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		code, body := r.get(asking, replica, pathOf(record.Read{Ask: record.AskLate, Window: window}))
		cancel()
		var link lateLink
		switch {
		case code == http.StatusGone:
			return links
		case code == http.StatusOK && json.Unmarshal(body, &link) == nil:
			links, window = append(links, link), window-1
		case code == http.StatusNotFound:
			window--
		default:
			replica++
		}
	}
	return links
}

// tips returns the digests that none of the links follows. To follow any other would fork the chain.
func tips(links []lateLink) (digests []string) {
	for _, link := range links {
		follows := func(next lateLink) bool { return next.Previous == link.Digest && next.Digest != link.Digest }
		if !slices.ContainsFunc(links, follows) && !slices.Contains(digests, link.Digest) {
			digests = append(digests, link.Digest)
		}
	}
	return digests
}
