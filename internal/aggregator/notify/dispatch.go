package notify

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// loan is a peer's path.
type loan struct {
	peer uint64
	url  string
}

// dispatch hands each bulletin to the receivers of the paths that are needed.
type dispatch struct {
	*Notifier
	// confirm is set for a leader. It fails, or ends its context, once the bulletins are out of date.
	confirm  func(context.Context) error
	running  sync.WaitGroup
	latest   atomic.Pointer[bulletin]
	reported chan struct{} // yields a value when the reports have changed
	began    time.Time
	raised   *raisedAlerts // set for a watchdog

	mu       sync.Mutex
	own      []*receiver
	borrowed map[loan]*receiver
	asked    map[loan]time.Time // the latest Path.Asked
	// turnedAway says, of each alert that it has posted, whether no attempt can have arrived.
	turnedAway map[labels]bool
	// missed has since when each recent run has had no report, or zero while it has one.
	missed map[string]time.Time
}

// connect starts a receiver for each target, which runs until ctx ends.
func (n *Notifier) connect(ctx context.Context, confirm func(context.Context) error) *dispatch {
	d := &dispatch{Notifier: n, confirm: confirm, reported: make(chan struct{}, 1), borrowed: map[loan]*receiver{}, asked: map[loan]time.Time{}}
	d.began, d.turnedAway, d.missed = time.Now(), map[labels]bool{}, map[string]time.Time{}
	for _, target := range n.Targets {
		d.own = append(d.own, d.start(ctx, n.direct(target)))
	}
	return d
}

func (d *dispatch) start(ctx context.Context, m manager) *receiver {
	r := &receiver{manager: m, dispatch: d, wake: make(chan struct{}, 1), unnamed: rand.Text()}
	r.begin("")
	ctx, r.stop = context.WithCancel(ctx)
	d.running.Go(func() { r.serve(ctx) })
	return r
}

func (d *dispatch) receivers() []*receiver {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.AppendSeq(slices.Clone(d.own), maps.Values(d.borrowed))
}

// offer replaces whatever the receivers have yet to be told. It never blocks.
func (d *dispatch) offer(b *bulletin) {
	d.latest.Store(b)
	d.mu.Lock()
	keepNotices(d.turnedAway, b)
	d.mu.Unlock()
	for _, r := range d.receivers() {
		signal(r.wake)
	}
}

// reports returns one for each path that reaches an Alertmanager.
func (d *dispatch) reports() (reports []report) {
	for _, r := range d.receivers() {
		if latest := r.report.Load(); latest != nil {
			reports = append(reports, *latest)
		}
	}
	return reports
}

// contact is what a leader has learnt from its Alertmanagers.
type contact struct {
	reports    []report // of those that can be reached
	connecting bool     // the leader is new, and others may be about to answer
	recent     []string // the runs that have answered lately, while a path is missing: a peer's may be about to stand in
	turnedAway map[labels]bool
}

// mayAnswer reports whether any of some runs can be reached, or is still waited for.
func (c *contact) mayAnswer(runs []string) bool {
	return c.connecting || witnessed(runs, c.reports) || slices.ContainsFunc(runs, func(run string) bool { return slices.Contains(c.recent, run) })
}

func (d *dispatch) contact() contact {
	reports := d.reports()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.noteMissedLocked(reports)
	c := contact{reports: reports, turnedAway: maps.Clone(d.turnedAway)}
	if len(reports) < max(len(d.own), len(d.borrowed)) {
		c.connecting, c.recent = time.Since(d.began) < resend, slices.Collect(maps.Keys(d.missed))
	}
	return c
}

// loanTime is enough for a peer's path to be chosen, and to give its first report.
const loanTime = 5 * time.Second

// noteMissedLocked forgets each run once it has had no report for loanTime.
func (d *dispatch) noteMissedLocked(reports []report) {
	for run, since := range d.missed {
		if since.IsZero() {
			d.missed[run] = time.Now()
		} else if time.Since(since) >= loanTime {
			delete(d.missed, run)
		}
	}
	for _, r := range reports {
		d.missed[r.run] = time.Time{}
	}
}

// cannotHaveArrived reports whether a post found no connection, or was refused whole. A 502 or 503 alone proves nothing:
// a proxy gives those if Alertmanager dies before it answers, and Alertmanager itself when a post that goes on has taken too long.
func cannotHaveArrived(err error) bool {
	refused, _ := errors.AsType[refusal](err)
	failed, _ := errors.AsType[*net.OpError](err)
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	unconnected := distrusted || failed != nil && (failed.Op == "dial" || failed.Op == "proxyconnect")
	return unconnected || refused.status != 0 && refused.status < http.StatusInternalServerError && !invalid(err)
}

// ownTimeout begins the 503 that Alertmanager itself gives for a request that goes on.
const ownTimeout = "Exceeded configured timeout"

// askAlongside sends another request beside some posts, if they have a page that no Alertmanager can have had yet.
// It returns a test of whether a post cannot have arrived. That is also so if a proxy has turned both away alike:
// Alertmanager was then down already.
func (r *receiver) askAlongside(ctx context.Context, wave []alert) func(error) bool {
	r.mu.Lock()
	matters := slices.ContainsFunc(wave, func(a alert) bool {
		always, tried := r.turnedAway[a.Labels]
		return a.Labels.get().Severity == incident.Critical && (always || !tried)
	})
	r.mu.Unlock()
	if !matters {
		return cannotHaveArrived
	}
	answer := sync.OnceValue(func() error { return r.call(ctx, Request{Method: http.MethodGet, Path: "status"}, nil) })
	r.dispatch.running.Go(func() { _ = answer() }) // Only a post that fails waits for it.
	return func(err error) bool {
		refused, _ := errors.AsType[refusal](err)
		noServer := refused.status == http.StatusBadGateway || refused.status == http.StatusServiceUnavailable
		if !noServer || strings.HasPrefix(refused.reason, ownTimeout) {
			return cannotHaveArrived(err)
		}
		other, _ := errors.AsType[refusal](answer())
		return other.status == refused.status
	}
}

// noteAttempt records whether a post was turned away.
func (d *dispatch) noteAttempt(alerts []alert, away bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, a := range alerts {
		always, tried := d.turnedAway[a.Labels]
		d.turnedAway[a.Labels] = away && (always || !tried)
	}
}

// borrow keeps choosing among the peers' paths, until ctx ends.
func (d *dispatch) borrow(ctx context.Context) {
	for {
		paths := d.Peers.Paths(ctx)
		d.mu.Lock()
		needed := d.needed(paths)
		for peer, own := range paths {
			for _, path := range own {
				d.asked[loan{peer, path.URL}] = path.Asked
			}
		}
		maps.DeleteFunc(d.borrowed, func(l loan, r *receiver) bool {
			if !slices.Contains(needed, l) {
				r.stop()
			}
			return !slices.Contains(needed, l)
		})
		for _, l := range needed {
			if d.borrowed[l] == nil && d.latest.Load() != nil {
				d.Logger.Warn("sending alerts through another aggregator", "aggregator", l.peer-1, "url", l.url)
				d.borrowed[l] = d.start(ctx, manager{url: l.url, cluster: d.Cluster, exchange: func(ctx context.Context, request Request) (Response, error) {
					d.mu.Lock()
					request.Asked = d.asked[l]
					d.mu.Unlock()
					return d.Peers.Relay(ctx, l.peer, request)
				}})
				signal(d.borrowed[l].wake)
			}
		}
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
