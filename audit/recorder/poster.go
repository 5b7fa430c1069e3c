package recorder

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

const (
	postTimeout = 1500 * time.Millisecond
	// backOff is the wait after a failure, which keeps within the limit on new connections.
	backOff = 400 * time.Millisecond
)

// poster is a link that does what docs/api.md asks of a program of one's own, and no more.
// It goes by this machine's clock, and by the aggregators that it was first given.
type poster struct {
	http   *http.Client
	owners map[string]*owner

	mu         sync.Mutex
	assignment *wire.Assignment
	decided    int64
	pending    []*posting // in the order of their making
}

// owner is an aggregator. Its goroutine rests while three that are preferred answer.
type owner struct {
	wake    chan struct{}
	failing bool
}

type posting struct {
	window int64
	epoch  uint64
	body   []byte
	// sent has when each aggregator last answered it.
	sent map[string]time.Time
}

func newPoster(credentials *tls.Config, dial Dialer, addresses []string) *poster {
	transport := &http.Transport{TLSClientConfig: credentials, DialContext: dial, TLSHandshakeTimeout: postTimeout, MaxConnsPerHost: 3}
	p := &poster{http: &http.Client{Transport: transport, Timeout: postTimeout}, owners: map[string]*owner{}}
	for _, address := range addresses {
		p.owners[address] = &owner{wake: make(chan struct{}, 1)}
	}
	return p
}

func (p *poster) Now() time.Time               { return time.Now() }
func (p *poster) SendWarmupReport(wire.Report) {}
func (p *poster) Linked() int                  { return len(p.chosen()) }

func (p *poster) Assignment() *wire.Assignment {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.assignment
}

// refresh is how often an owner is asked for the assignment. Undecided reports are sent twice as often.
func (p *poster) refresh() time.Duration {
	if a := p.Assignment(); a != nil {
		return max(time.Second, a.Schedule().Window/2)
	}
	return time.Second
}

func (p *poster) Run(ctx context.Context) {
	var group sync.WaitGroup
	for address := range p.owners {
		group.Go(func() { p.serve(ctx, address) })
	}
	group.Wait()
}

// chosen returns the aggregators up to the third that answers, in order of preference.
func (p *poster) chosen() (addresses []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.assignment == nil {
		return nil
	}
	answering := 0
	for _, address := range p.assignment.Aggregators {
		if o := p.owners[address]; o != nil && answering < wire.Owners {
			if addresses = append(addresses, address); !o.failing {
				answering++
			}
		}
	}
	return addresses
}

func (p *poster) serve(ctx context.Context, address string) {
	for fetched, answers := (time.Time{}), true; ctx.Err() == nil; {
		if chosen := p.chosen(); chosen == nil || slices.Contains(chosen, address) {
			// After a refusal the assignment comes first, since it says which reports need not be sent again.
			if !answers || p.deliver(ctx, address) && time.Since(fetched) > p.refresh() {
				answers, fetched = p.fetch(ctx, address), time.Now()
			}
			answers = answers && p.deliver(ctx, address)
			p.mu.Lock()
			p.owners[address].failing = !answers
			p.mu.Unlock()
			if !answers {
				pace.Sleep(ctx, backOff)
			}
		}
		select {
		case <-p.owners[address].wake:
		case <-time.After(p.refresh() / 8):
		}
	}
}

// fetch asks for the assignment, and reports whether the aggregator gave it.
func (p *poster) fetch(ctx context.Context, address string) bool {
	code, body := call(ctx, p.http, address+"/v1/assignment", "", nil)
	var a wire.Assignment
	if code != http.StatusOK || json.Unmarshal(body, &a) != nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.decided = max(p.decided, a.Decided); p.assignment == nil || a.Revision > p.assignment.Revision {
		p.assignment = &a
	}
	p.pending = slices.DeleteFunc(p.pending, func(r *posting) bool { return r.window <= p.decided })
	return true
}

// deliver sends the reports that an aggregator is due, and reports whether it answered them.
func (p *poster) deliver(ctx context.Context, address string) bool {
	refresh := p.refresh() / 2
	p.mu.Lock()
	due := slices.DeleteFunc(slices.Clone(p.pending), func(r *posting) bool { return time.Since(r.sent[address]) < refresh })
	p.mu.Unlock()
	return !slices.ContainsFunc(due, func(r *posting) bool { return !p.post(ctx, address, r) })
}

// post sends one report, and reports whether the aggregator answered it.
func (p *poster) post(ctx context.Context, address string, r *posting) bool {
	code, _ := call(ctx, p.http, address+"/v1/reports", "", r.body)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch code {
	case 0, http.StatusServiceUnavailable, http.StatusTooManyRequests:
		delete(r.sent, address)
		return false
	case http.StatusTooEarly:
		delete(r.sent, address)
	// It is final, or must be made again. Each repeat of a wrong report would cost a connection, and soon leave none for the live ones.
	case http.StatusConflict, http.StatusUnprocessableEntity:
		r.sent[address] = time.Now().Add(24 * time.Hour)
	default:
		r.sent[address] = time.Now()
	}
	return true
}

// send posts a report at once, and not behind the repeats of older ones, since the record says that it is sent now.
func (p *poster) send(duty *wire.Duty, report record.Report) {
	r := &posting{window: report.Window, epoch: report.Epoch, body: jsonReport(duty, report), sent: map[string]time.Time{}}
	chosen := p.chosen()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending = append(slices.DeleteFunc(p.pending, func(old *posting) bool { return old.window == r.window && old.epoch < r.epoch }), r)
	for _, address := range chosen {
		r.sent[address] = time.Now()
		go func() {
			if !p.post(context.Background(), address, r) {
				p.owners[address].wakeUp()
			}
		}()
	}
}

func (o *owner) wakeUp() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

func (p *poster) sendTo(rank int, duty *wire.Duty, report record.Report) {
	if chosen := p.chosen(); rank < len(chosen) {
		go call(context.Background(), p.http, chosen[rank]+"/v1/reports", "", jsonReport(duty, report))
	}
}

// jsonReport writes out a report with its lines' names.
func jsonReport(duty *wire.Duty, report record.Report) []byte {
	p, lists := map[string]float64{}, map[string][]string{"no_data": {}}
	for i, position := range report.Lines {
		p[duty.Lines[position]] = report.P[i]
	}
	for _, position := range report.NoData {
		list := "no_data"
		if slices.Contains(report.Off, position) {
			list = "off"
		}
		lists[list] = append(lists[list], duty.Lines[position])
	}
	body := map[string]any{"epoch": report.Epoch, "window": report.Window, "p": p}
	for name, lines := range lists {
		body[name] = lines
	}
	return asJSON(body)
}

func asJSON(value map[string]any) []byte {
	body, _ := json.Marshal(value) // It has only strings and finite numbers.
	return body
}
