package notify

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// An outage's page is numbered by the first window that is missing. But aggregators can disagree on that, as when
// two voters die just after a commit that the third has not heard of. So whoever is about to page for an outage
// first asks Alertmanager whether a watchdog has done so, and takes that page's number.

// askingTime is the longest that a page waits for the answer. Without one, the outage may page twice.
const askingTime = time.Second

// outageNumber returns the number for the page of an outage that began with a window.
// It is over after, since the numbers up to that one belong to earlier pages.
func (d *dispatch) outageNumber(ctx context.Context, window, after int64) int64 {
	ctx, cancel := context.WithTimeout(ctx, askingTime)
	defer cancel()
	receivers := d.receivers()
	lists := make([][]shownAlert, len(receivers))
	var asking sync.WaitGroup
	for at, r := range receivers {
		asking.Go(func() { lists[at], _ = r.shown(ctx, watchdogAlerts) }) // Its receiver logs any trouble.
	}
	asking.Wait()
	var raised []int64
	for _, a := range slices.Concat(lists...) {
		number, _ := strconv.ParseInt(cmp.Or(a.Labels.get().Page, "1"), 10, 64)
		// An older alert is about something else, such as an aggregator that is cut off. It must not hide this page.
		sinceThen := a.StartsAt.After(d.Schedule.End(window))
		if a.Labels.get().Name == outageName && !a.fromLeader() && sinceThen && number > after {
			raised = append(raised, number)
		}
	}
	if len(raised) == 0 || slices.Contains(raised, window) {
		return max(window, after+1)
	}
	return slices.Max(raised)
}

func lastOutageNumber(outbox state.Outbox) (last int64) {
	for _, notices := range outbox.Notices {
		for _, n := range notices {
			if n.Name == outageName {
				last = max(last, n.Number)
			}
		}
	}
	return last
}
