package notify

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/unwind"
)

// Only the leader sends incidents. But every aggregator keeps testing its own paths to
// Alertmanager, and lends them to a leader that lacks one. So a page goes out if any aggregator can send it.

// Path is one aggregator's way to one Alertmanager.
type Path struct {
	URL string // without a password
	// Trouble is why it does not take alerts, or empty.
	Trouble string `json:",omitempty"`
	// Asked is when its aggregator said so, by that one's own clock. It comes back with each request, which shows the request's age.
	Asked time.Time
}

// Peers are the other aggregators.
type Peers interface {
	// Paths returns what each that answers says of its own, by its id.
	Paths(ctx context.Context) map[uint64][]Path
	// Relay has one of them make a request.
	Relay(ctx context.Context, peer uint64, request Request) (Response, error)
}

// troubles has what last went wrong with each job. It is safe for concurrent use.
type troubles struct{ jobs sync.Map }

// set reports whether the job has begun to fail, or to work again.
func (t *troubles) set(job string, err error) (changed bool) {
	if err == nil {
		_, failed := t.jobs.LoadAndDelete(job)
		return failed
	}
	_, failed := t.jobs.Swap(job, err.Error())
	return !failed
}

func (t *troubles) of(job string) string {
	trouble, _ := t.jobs.Load(job)
	text, _ := trouble.(string)
	return text
}

// Paths says how this aggregator's own paths fare.
func (n *Notifier) Paths() []Path {
	paths := make([]Path, len(n.Targets))
	for i, target := range n.Targets {
		paths[i] = Path{URL: target.String(), Trouble: n.probes.of(target.String()), Asked: time.Now()}
	}
	return paths
}

// Probe tests each path at intervals, until ctx ends.
func (n *Notifier) Probe(ctx context.Context) {
	var running sync.WaitGroup
	defer unwind.Wait(&running)
	for _, target := range n.Targets {
		running.Go(func() {
			for m := n.direct(target); ; {
				pause, err := resend, m.probe(ctx)
				if n.probes.set(target.String(), err); err != nil {
					pause = resend / 5
				}
				if clock.Sleep(ctx, pause) != nil {
					return
				}
			}
		})
	}
}

// Relay makes a request for the leader, to one of this aggregator's own Alertmanagers.
func (n *Notifier) Relay(ctx context.Context, request Request) (Response, error) {
	i := slices.IndexFunc(n.Targets, func(t Target) bool { return t.String() == request.URL })
	if i < 0 {
		return Response{}, errors.New("it has no such Alertmanager")
	}
	if time.Since(request.Asked) > requestTimeout { // Old alerts would arrive after their ends, and page again.
		return Response{}, errors.New("the request was held up on its way")
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return n.direct(n.Targets[i]).exchange(ctx, request)
}

func (n *Notifier) direct(target Target) manager {
	client := &http.Client{
		Transport:     n.Transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return manager{url: target.String(), cluster: n.Cluster, exchange: func(ctx context.Context, request Request) (Response, error) {
		return target.exchange(ctx, client, request)
	}}
}
