package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A recorder is a Host that counts what it is given.
type recorder struct {
	sync.Mutex
	lines, addresses []string
	changed, cutOff  bool
	well             int // lines, by the cluster
	got              counts
	since            time.Time // Earlier results are not counted.
	seats            int
	limit            float64
	coming           bool
	tips             []Tip
}

// counts are by line.
type counts struct {
	answered, lost map[string]int
	took           map[string][]float64
}

func (r *recorder) Targets() (targets []Target, changed bool) {
	r.Lock()
	defer r.Unlock()
	if changed, r.changed = r.changed, false; !changed {
		return nil, false
	}
	for i, line := range r.lines {
		targets = append(targets, Target{Line: line, Address: r.addresses[i], Seats: r.seats, Limit: r.limit, Coming: r.coming})
	}
	return targets, true
}

func (r *recorder) Take(results []Result) {
	r.Lock()
	defer r.Unlock()
	for _, result := range results {
		if result.Time.Before(r.since) {
			continue
		}
		if result.Lost {
			r.got.lost[result.Line]++
			continue
		}
		if r.got.answered[result.Line]++; result.Delay > 0 {
			r.got.took[result.Line] = append(r.got.took[result.Line], result.Delay.Seconds())
		}
	}
}

func (*recorder) Now() time.Time       { return time.Now() }
func (*recorder) Learn(string, Learnt) {}
func (*recorder) Tip(string)           {}
func (*recorder) Faulty() []string     { return nil }

func (r *recorder) Tips() (tips []Tip) {
	r.change(func() { tips, r.tips = r.tips, nil })
	return tips
}

func (r *recorder) config(method Method, every time.Duration) Config {
	return Config{Method: method, Every: every, Probing: detect.ProbingOf(detect.Config{}), Host: r, Logger: slog.New(slog.DiscardHandler)}
}

func (r *recorder) Reachable(context.Context) bool {
	r.Lock()
	defer r.Unlock()
	return !r.cutOff
}

func (r *recorder) Well(iter.Seq[string]) int {
	r.Lock()
	defer r.Unlock()
	return r.well
}

func (r *recorder) change(do func()) {
	r.Lock()
	defer r.Unlock()
	do()
}

// aim names each line after its address.
func (r *recorder) aim(addresses ...string) {
	r.change(func() { r.lines, r.addresses, r.changed = addresses, addresses, true })
}

// watch returns what is given in so long from now.
func (r *recorder) watch(d time.Duration) counts {
	r.take()
	time.Sleep(d)
	return r.take()
}

// take returns the counts, and starts them afresh.
func (r *recorder) take() (got counts) {
	r.change(func() { got, r.got = r.got, noCounts() })
	return got
}

func noCounts() counts { return counts{map[string]int{}, map[string]int{}, map[string][]float64{}} }

func run(t *testing.T, p *Prober) {
	var running sync.WaitGroup
	running.Go(func() { p.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

// A world is a transport to lines that answer in 30 ms, unless they are dead or the host is cut off.
type world struct {
	recorder
	dead     func(netip.AddrPort) bool
	noRoute  bool
	linkDown bool
	refuse   func(netip.AddrPort) error // if set, why a probe cannot be sent
	delay    time.Duration
	from     netip.Addr    // if set, who answers in place of the lines
	pause    time.Duration // of the next collect
	sent     []time.Time
	to       map[netip.AddrPort]int
	underWay map[uint64]coming
}

type coming struct {
	at   time.Time
	from netip.Addr
}

const roundTrip = 30 * time.Millisecond

func newWorld(t *testing.T, lines int) *world { return newWorldAt(t, lines, time.Second, roundTrip) }

func newWorldAt(t *testing.T, lines int, every, delay time.Duration, setUp ...func(*world)) *world {
	w := &world{delay: delay, dead: func(netip.AddrPort) bool { return false }, to: map[netip.AddrPort]int{}, underWay: map[uint64]coming{}}
	var addresses []string
	for i := range lines {
		addresses = append(addresses, fmt.Sprintf("10.0.%d.%d", i/250, 1+i%250))
	}
	for _, do := range setUp {
		do(w)
	}
	w.aim(addresses...)
	w.watch(0)
	config := w.config(ICMP, every)
	config.Transport = w
	run(t, must.Get(New(config)))
	time.Sleep(3*time.Second + time.Millisecond)
	return w
}

func (w *world) Send(number uint64, to netip.AddrPort) error {
	w.Lock()
	defer w.Unlock()
	if w.noRoute {
		return errors.New("no route")
	}
	if w.refuse != nil && w.refuse(to) != nil {
		return w.refuse(to)
	}
	w.sent = append(w.sent, time.Now())
	if w.to[to]++; !w.cutOff && !w.dead(to) {
		w.underWay[number] = coming{time.Now().Add(w.delay), cmp.Or(w.from, to.Addr())}
	}
	return nil
}

func (w *world) Collect(visit func(Answer)) {
	var pause time.Duration
	var answers []Answer
	w.change(func() {
		if pause, w.pause = w.pause, 0; pause > 0 {
			clear(w.underWay)
		}
		for number, due := range w.underWay {
			if !due.at.After(time.Now()) {
				answers = append(answers, Answer{Number: number, From: due.from, Took: w.delay})
				delete(w.underWay, number)
			}
		}
	})
	for _, answer := range answers {
		visit(answer)
	}
	time.Sleep(pause)
}

func (*world) Forget(uint64) {}
func (*world) Close()        {}

func (w *world) Source(to netip.AddrPort) (source netip.Addr) {
	w.Lock()
	defer w.Unlock()
	if w.refuse == nil || w.refuse(to) == nil {
		source = netip.MustParseAddr("192.0.2.1")
	}
	return source
}

func (*world) Interface(netip.Addr) string { return "eth0" }

func (w *world) Linked(string) bool {
	w.Lock()
	defer w.Unlock()
	return !w.linkDown
}

func sum[K comparable](byLine map[K]int) (total int) {
	for _, n := range byLine {
		total += n
	}
	return total
}

func TestProbesAreEvenAndWithinTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1000)
		w.change(func() { w.dead = func(to netip.AddrPort) bool { return to.Addr().String() == "10.0.0.7" } })
		time.Sleep(timeout)
		got := w.watch(10 * time.Second)
		if !maps.Equal(got.lost, map[string]int{"10.0.0.7": 10}) || sum(got.answered) != 9990 || got.took["10.0.0.8"][9] != roundTrip.Seconds() {
			t.Errorf("lost %v and %d answered", got.lost, sum(got.answered))
		}
		w.change(func() { w.pause = 5 * time.Second })
		if got := w.watch(10 * time.Second); len(got.lost) != 1 {
			t.Errorf("a pause of the collector made %d lines lose probes", len(got.lost))
		}
		w.change(func() {
			for i, at := range w.sent[150:] {
				if at.Sub(w.sent[i]) < 100*time.Millisecond {
					t.Fatalf("150 probes went in %v", at.Sub(w.sent[i]))
				}
			}
		})
	})
}

func TestOnlyAssignedAddressesAreProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 5)
		w.aim("10.0.0.1", "", "[2001:db8::1]:80")
		w.change(func() { clear(w.to) })
		time.Sleep(10 * time.Second)
		w.aim()
		time.Sleep(10 * time.Second)
		w.change(func() {
			if counts := slices.Collect(maps.Values(w.to)); !slices.Equal(counts, []int{10, 10}) || w.to[netip.MustParseAddrPort("10.0.0.1:0")] == 0 {
				t.Errorf("probed %v", w.to)
			}
		})
	})
}

func TestItsOwnOutageIsNoDataAndThatOfAllItsLinesIsLoss(t *testing.T) {
	for _, lines := range []int{1, 3, 1000} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, lines)
			for _, own := range []*bool{&w.cutOff, &w.noRoute} {
				for _, length := range []time.Duration{2500 * time.Millisecond, 7300 * time.Millisecond, time.Minute} {
					w.change(func() { *own = true })
					time.AfterFunc(length, func() { w.change(func() { *own = false }) })
					// Only a probe that left while the last answers were on their way may count as lost.
					if got := w.watch(length + 5*time.Second); sum(got.lost) > lines/20 || len(got.answered) != lines {
						t.Errorf("%d lines, cut off for %v: %d probes lost, %d lines answered", lines, length, sum(got.lost), len(got.answered))
					}
				}
			}
			w.change(func() { w.dead = func(netip.AddrPort) bool { return true } })
			if got := w.watch(10 * time.Second); len(got.lost) != lines || sum(got.lost) < 8*lines {
				t.Errorf("of %d dead lines, %d lost %d probes", lines, len(got.lost), sum(got.lost))
			}
		})
	}
}

func TestALineWithNoRouteLosesItsProbes(t *testing.T) {
	for _, failure := range []error{syscall.ENETUNREACH, syscall.EHOSTUNREACH, syscall.EINVAL, syscall.EACCES} {
		for _, every := range []time.Duration{time.Second, 10 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorldAt(t, 3, every, roundTrip)
				w.change(func() {
					w.refuse = func(to netip.AddrPort) error { return map[string]error{"10.0.0.2": failure}[to.Addr().String()] }
				})
				time.Sleep(2 * every)
				if got := w.watch(10 * every); !maps.Equal(got.lost, map[string]int{"10.0.0.2": 10}) || sum(got.answered) != 20 {
					t.Errorf("%v, every %v: lost %v, answered %v", failure, every, got.lost, got.answered)
				}
				w.change(func() { w.refuse = func(netip.AddrPort) error { return failure } })
				time.Sleep(2 * every)
				if got := w.watch(10 * every); sum(got.lost) != 30 {
					t.Errorf("%v, every %v: with no route to any line, lost %v", failure, every, got.lost)
				}
				w.change(func() { w.linkDown = true })
				time.Sleep(2 * every)
				if got := w.watch(10 * every); len(got.lost) > 0 {
					t.Errorf("%v, every %v: with its own link down, lost %v", failure, every, got.lost)
				}
			})
		}
	}
}

func TestAProbeHasTwoSecondsHoweverOftenTheyAreSent(t *testing.T) {
	for delay, lost := range map[time.Duration]int{600 * time.Millisecond: 0, 1600 * time.Millisecond: 0, 2200 * time.Millisecond: 3} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorldAt(t, 3, 500*time.Millisecond, delay)
			if got := w.watch(10 * time.Second); len(got.lost) != lost || len(got.answered) != 3-lost {
				t.Errorf("answers after %v: lost %v, answered %v", delay, got.lost, got.answered)
			}
		})
	}
}

func TestACollectorThatIsOutvotedOnAllItsLinesStopsBlamingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, cut := newWorld(t, 20), true
		w.change(func() { w.well, w.dead = 20, func(netip.AddrPort) bool { return cut } })
		w.watch(outvotedFor + 5*time.Second)
		w.change(func() { w.well = 0 }) // Liars then blind them, and would make a majority with this collector.
		if got := w.watch(time.Hour); len(got.lost) > 0 {
			t.Errorf("%d healthy lines lose their probes", len(got.lost))
		}
		w.change(func() { cut = false })
		if got := w.watch(10 * time.Second); len(got.answered) != 20 {
			t.Errorf("with its path back, %d lines answer", len(got.answered))
		}
		w.change(func() { cut, w.well = true, 20 })
		w.watch(outvotedFor - 5*time.Second) // The others are slow to find a real outage.
		w.change(func() { w.well = 18 })
		if got := w.watch(10 * time.Minute); sum(got.lost) < 20*590 {
			t.Errorf("in an outage of all its lines, %d probes are lost", sum(got.lost))
		}
	})
}

// In one world all the lines are dead. In the other they work, but a filter beyond the collector's own link drops what it sends to them.
// Every packet meets the same fate in both, so a reference address would too, and the aggregators are reached in both. If most of the committee
// stands behind the filter, the cluster's word is the same as well. The first world is the worst of outages and must alert, so the second does.
func TestLimitACommitteeThatLosesOnlyItsPathToItsLinesBlamesThem(t *testing.T) {
	lines := netip.MustParsePrefix("10.0.0.0/24")
	play := func(linesWork, filtered bool) (got counts, sent []time.Time) {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 20)
			w.change(func() {
				w.dead = func(to netip.AddrPort) bool { return lines.Contains(to.Addr()) && (filtered || !linesWork) }
			})
			got = w.watch(2 * outvotedFor)
			w.change(func() { sent = slices.Clone(w.sent) })
		})
		return got, sent
	}
	outage, sentInOutage := play(false, false)
	filter, sentToFilter := play(true, true)
	if !slices.Equal(sentInOutage, sentToFilter) || !maps.Equal(outage.answered, filter.answered) {
		t.Errorf("the worlds differ: %v answer in the outage, and %v behind the filter", outage.answered, filter.answered)
	}
	if neither, _ := play(true, false); len(outage.lost) != 20 || !maps.Equal(outage.lost, filter.lost) || len(neither.lost) > 0 {
		t.Errorf("lost: %v in the outage, %v behind the filter, and %v with neither", outage.lost, filter.lost, neither.lost)
	}
}
