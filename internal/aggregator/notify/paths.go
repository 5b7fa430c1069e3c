package notify

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// Only the leader sends incidents. But every aggregator keeps testing its own paths to
// Alertmanager, and lends them to a leader that lacks one. So a page goes out if any aggregator can send it.

// Path is one aggregator's way to one Alertmanager.
type Path struct {
	URL string // without a password
	// Trouble is why it does not take alerts, or empty.
	Trouble string `json:",omitempty"`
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
		paths[i] = Path{URL: target.String(), Trouble: n.probes.of(target.String())}
	}
	return paths
}

// Probe tests each path at intervals, by posting no alerts, until ctx ends.
func (n *Notifier) Probe(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, target := range n.Targets {
		running.Go(func() {
			for m := n.direct(target); ; {
				pause, err := resend, m.post(ctx, "alerts", []alert{})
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

// loan is a peer's path.
type loan struct {
	peer uint64
	url  string
}

// dispatch hands each bulletin to the receivers of the paths that are needed.
type dispatch struct {
	*Notifier
	confirm func(context.Context) error
	running sync.WaitGroup

	mu       sync.Mutex
	own      []*receiver
	borrowed map[loan]*receiver
	latest   *bulletin
	silenced map[string]*sync.Map // by URL, for all paths to one Alertmanager
}

// connect starts a receiver for each target, which runs until ctx ends.
func (n *Notifier) connect(ctx context.Context, confirm func(context.Context) error) *dispatch {
	d := &dispatch{Notifier: n, confirm: confirm, borrowed: map[loan]*receiver{}, silenced: map[string]*sync.Map{}}
	for _, target := range n.Targets {
		d.own = append(d.own, d.start(ctx, n.direct(target)))
	}
	return d
}

func (d *dispatch) start(ctx context.Context, m manager) *receiver {
	if d.silenced[m.url] == nil {
		d.silenced[m.url] = new(sync.Map)
	}
	r := &receiver{
		manager: m, confirm: d.confirm, logger: d.Logger, latest: make(chan bulletin, 1),
		receivers: map[labels][]named{}, told: map[labels]bool{}, silenced: d.silenced[m.url],
	}
	ctx, r.stop = context.WithCancel(ctx)
	d.running.Go(func() { r.run(ctx) })
	return r
}

func (d *dispatch) offer(b bulletin) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.latest = &b
	for _, r := range slices.AppendSeq(slices.Clone(d.own), maps.Values(d.borrowed)) {
		r.offer(b)
	}
}

// borrow keeps choosing among the peers' paths, until ctx ends.
func (d *dispatch) borrow(ctx context.Context) {
	for {
		paths := d.Peers.Paths(ctx)
		d.mu.Lock()
		needed := d.needed(paths)
		maps.DeleteFunc(d.borrowed, func(l loan, r *receiver) bool {
			if !slices.Contains(needed, l) {
				r.stop()
			}
			return !slices.Contains(needed, l)
		})
		for _, l := range needed {
			if d.borrowed[l] == nil && d.latest != nil {
				d.Logger.Warn("sending alerts through another aggregator", "aggregator", l.peer-1, "url", l.url)
				d.borrowed[l] = d.start(ctx, manager{url: l.url, cluster: d.Cluster, exchange: func(ctx context.Context, request Request) (Response, error) {
					return d.Peers.Relay(ctx, l.peer, request)
				}})
				d.borrowed[l].offer(*d.latest)
			}
		}
		d.undelivered.Store(len(d.own)+len(d.borrowed) > 0 && !slices.ContainsFunc(slices.AppendSeq(slices.Clone(d.own), maps.Values(d.borrowed)), (*receiver).works))
		d.mu.Unlock()
		if clock.Sleep(ctx, look) != nil {
			return
		}
	}
}

// needed chooses the paths that stand in for those of the leader's that fail, or that it was not given.
// An Alertmanager can have another URL on another machine. So a peer's other URLs are used too, unless as many as it has work already.
func (d *dispatch) needed(paths map[uint64][]Path) (loans []loan) {
	served := map[string]bool{}
	for _, r := range d.own {
		if r.works() && d.probes.of(r.url) == "" {
			served[r.url] = true
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(paths)) {
		short := len(served) < max(len(paths[peer]), len(d.own))
		for _, path := range paths[peer] {
			if l := (loan{peer, path.URL}); short && !served[l.url] && path.Trouble == "" {
				if loans = append(loans, l); d.borrowed[l] == nil || d.borrowed[l].works() {
					served[l.url] = true
				}
			}
		}
	}
	return loans
}
