package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/clock"
	"github.com/quorvet/quorvet/internal/support/must"
)

const perLine = 21

// delays counts by the millisecond.
type delays [5000]atomic.Int64

func (d *delays) add(took time.Duration, count int) {
	d[max(0, min(int(took.Milliseconds()), len(d)-1))].Add(int64(count))
}

// drain empties it.
func (d *delays) drain() (text string, total int64) {
	var sums []int64
	for i := range d {
		total += d[i].Swap(0)
		sums = append(sums, total)
	}
	under := func(share float64) int {
		at, _ := slices.BinarySearch(sums, int64(share*float64(total)))
		return at + 1
	}
	return fmt.Sprintf("median %d ms, p99 %d ms, longest %d ms", under(0.5), under(0.99), under(1)), total
}

// A member is a collector's own end of the stream, with a test that only times the samples.
type member struct {
	arrivals *delays
	// stall, if set, holds it up for good.
	stall <-chan struct{}
}

func (m member) Take(samples []feed.Sample, _ bool, _ *feed.Receipt) {
	if m.stall != nil {
		<-m.stall
	}
	m.arrivals.add(time.Since(samples[0].Time), len(samples))
}

func (member) OnChange(*feed.Series) bool                 { return false }
func (member) ForgetStates([]string)                      {}
func (member) RestoreStates([]string, []relayed.Recalled) {}
func (member) Now() time.Time                             { return time.Now() }

func credentialsOf(r *rig, name string) *identity.Credentials {
	return must.Get(identity.Load(folder.CollectorDir(r.Dir, name)))
}

func assignmentOf(r *rig, name string) *wire.Assignment {
	transport := &http.Transport{TLSClientConfig: credentialsOf(r, name).ClientTLS("http/1.1"), DisableKeepAlives: true}
	answer, err := (&http.Client{Transport: transport}).Get("https://" + r.Addresses()[0] + "/v1/assignment")
	must.Do(err)
	defer answer.Body.Close()
	var a wire.Assignment
	must.Do(json.NewDecoder(answer.Body).Decode(&a))
	return &a
}

func measureRelay(ctx context.Context, o options) {
	nodes, collectors := unevenNodes(o.Lines), (o.Lines+o.Load-1)/o.Load*perLine
	r := newRig(ctx, o, nodes, collectors, perLine, len(nodes))
	defer r.Close()
	var arrivals delays
	var readers []*relayed.Subscriber
	seated := map[int]int{}
	for i := range collectors {
		name := fmt.Sprint("collector-", i)
		a, m := assignmentOf(r, name), member{arrivals: &arrivals}
		if len(a.Relayed) == 0 {
			continue
		}
		seated[a.Relayed[0].Committee]++
		if seated[a.Relayed[0].Committee] <= o.Stalled {
			m.stall = ctx.Done()
		}
		s := relayed.New(relayed.Config{Host: m, Credentials: credentialsOf(r, name), Window: r.Schedule.Window, Logger: slog.New(slog.DiscardHandler), Dial: new(net.Dialer).DialContext})
		s.Follow(a, func(uint64) (int, bool) { return 0, true })
		go s.Run(ctx)
		if m.stall == nil {
			readers = append(readers, s)
		}
	}
	p := newPoller(r.feed, nodes, o)
	go p.run(ctx)
	must.Do(clock.Sleep(ctx, 3*o.Poll))

	before, confirmed := r.relay.Usage(), p.confirmed.Load()
	arrivals.drain()
	p.confirming.drain()
	must.Do(clock.Sleep(ctx, o.For))
	delay, arrived := arrivals.drain()
	confirming, _ := p.confirming.drain()
	confirmed = p.confirmed.Load() - confirmed
	fmt.Printf("%d lines on %d nodes, %d members that read, %d writes a poll\nrelay: %s\n", o.Lines, len(nodes), len(readers), len(p.writes), cost(r.relay, before, o.For))
	fmt.Printf("from a write's start to a member: %s\nto its confirmation: %s\n", delay, confirming)
	fmt.Printf("%d samples were confirmed, and %d failed. Each arrived %.2f times.\n", confirmed, p.failed.Load(), float64(arrived)/float64(confirmed))

	r.relay.Kill()
	must.Do(clock.Sleep(ctx, 6*time.Second)) // All the members find themselves behind.
	began := time.Now()
	r.startRelay()
	for slices.ContainsFunc(readers, func(s *relayed.Subscriber) bool { return len(s.Behind()) > 0 }) {
		must.Do(clock.Sleep(ctx, 200*time.Millisecond))
	}
	took := time.Since(began)
	must.Do(clock.Sleep(ctx, 2*o.Poll))
	fmt.Printf("after a crash, every member was up to date %v from the start, and the relay took at most %d MiB\n", took.Round(100*time.Millisecond), r.relay.Usage().PeakMemory>>20)
}
