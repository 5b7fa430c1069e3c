package collector

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const window = 10 * time.Second

// A bench is a collector with no cluster, in a synctest bubble: the test hands
// it assignments, plays its poller, and reads its reports.
type bench struct {
	*Collector
	t            *testing.T
	handler      http.Handler
	log          bytes.Buffer
	stop         func()
	ahead        atomic.Int64 // the cluster's time less the bubble's
	votersBehind atomic.Int64
	guessed      atomic.Bool // no aggregator has confirmed the time

	cluster   cluster
	random    *rand.Rand
	polled    []string
	broken    string             // the line whose signal has collapsed
	shift     map[string]float64 // of other lines' signals
	every     time.Duration      // between polls
	flush     time.Duration      // between writes
	unflushed strings.Builder

	reportsMu sync.Mutex
	reports   []wire.Report
}

func names(from, to int) (lines []string) {
	for i := from; i < to; i++ {
		lines = append(lines, fmt.Sprint("L", i))
	}
	return lines
}

func assignment(lag time.Duration, lines []string) *wire.Assignment {
	return &wire.Assignment{Duty: wire.Duty{Epoch: 1, Cut: 1e-3, Lines: lines}, WindowMS: window.Milliseconds(), LagMS: lag.Milliseconds()}
}

func newBench(t *testing.T, data string, a *wire.Assignment) *bench {
	return newBenchFor(t, data, a, detect.Both)
}

// unheard stands for a config that drops the metric, and so its baselines.
const unheard = detect.Direction("ignored")

func newBenchFor(t *testing.T, data string, a *wire.Assignment, bad detect.Direction) *bench {
	return newBenchWith(t, data, a, rules{"dsl_uptime": {Ignore: true}, "dsl_snr": {Bad: bad, Ignore: bad == unheard}})
}

func newBenchWith(t *testing.T, data string, a *wire.Assignment, config rules) *bench {
	return newBenchWithWindow(t, window, data, a, config)
}

func newBenchWithWindow(t *testing.T, window time.Duration, data string, a *wire.Assignment, config rules) *bench {
	b := &bench{t: t, random: rand.New(rand.NewPCG(1, 2)), polled: a.Lines, every: time.Second, flush: time.Second}
	var err error
	b.Collector, err = New(Config{
		Uplink: uplink.Config{Logger: slog.New(slog.NewTextHandler(&b.log, nil))},
		Window: window, Data: data,
		Test: detect.Config{Metrics: config},
		OnReport: func(r wire.Report) {
			b.reportsMu.Lock()
			defer b.reportsMu.Unlock()
			b.reports = append(b.reports, r)
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	b.handler = b.Handler(Feeds{Naming: feed.DefaultNaming()})
	b.now = func() time.Time { return time.Now().Add(time.Duration(b.ahead.Load())) }
	b.lead = func() time.Duration { return time.Duration(b.votersBehind.Load()) }
	b.guessing = b.guessed.Load
	b.ask, b.cluster.anchors = b.answer, map[uint32][]anchor.Anchor{}
	b.tell(nil)
	b.assign(a)

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = b.reportWindows(ctx) })
	running.Go(func() { b.saveRegularly(ctx) })
	b.stop = func() { cancel(); running.Wait() }
	t.Cleanup(b.stop)
	time.Sleep(300 * time.Millisecond) // Keeps polls off the windows' edges.
	return b
}

func (b *bench) assign(a *wire.Assignment) {
	if err := b.adopt(a); err != nil {
		b.t.Fatal(err)
	}
}

func request(h http.Handler, method, target, body string, header ...string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, target, strings.NewReader(body))
	for pair := range slices.Chunk(header, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	response := httptest.NewRecorder()
	h.ServeHTTP(response, r)
	return response
}

func (b *bench) write(format string, args ...any) int {
	return request(b.handler, http.MethodPost, "/write?precision=ms", fmt.Sprintf(format, args...)).Code
}

// poll plays the poller for so long.
func (b *bench) poll(d time.Duration) {
	for range d / time.Second {
		now := b.now()
		if second := time.Duration(now.Unix()) * time.Second; second%b.flush == 0 {
			b.write("%s", b.unflushed.String())
			b.unflushed.Reset()
		}
		if (time.Duration(now.Unix()+3)*time.Second)%b.every == 0 {
			for _, line := range b.polled {
				snr := 30 + b.shift[line] + 0.3*b.random.NormFloat64()
				if line == b.broken {
					snr -= 27
				}
				fmt.Fprintf(&b.unflushed, "dsl,line=%s snr=%.3f %d\n", line, snr, now.UnixMilli())
			}
		}
		if b.flush == time.Second {
			b.write("%s", b.unflushed.String())
			b.unflushed.Reset()
		}
		time.Sleep(time.Second)
	}
}

func (b *bench) sent() []wire.Report {
	b.reportsMu.Lock()
	defer b.reportsMu.Unlock()
	return slices.Clone(b.reports)
}

// wantLast checks the last report's strong positions, and those without data.
func (b *bench) wantLast(strong, noData []uint32) wire.Report {
	b.t.Helper()
	sent := b.sent()
	last := sent[len(sent)-1]
	var got []uint32
	for i, p := range last.P {
		if p >= fdr.Strong {
			got = append(got, last.Lines[i])
		}
	}
	if !slices.Equal(got, strong) || !slices.Equal(last.NoData, noData) {
		b.t.Fatalf("report %+v: want strong %v and no data %v", last, strong, noData)
	}
	return last
}

const warmUp = 60 * window

func TestReportsEachWindowFromItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := assignment(3*time.Second, names(0, 3))
		time.Sleep(4 * time.Second) // The window before has just closed.
		first := a.Schedule().At(time.Now())
		b := newBench(t, "", a)
		for w := first; w < first+5; w++ {
			time.Sleep(time.Until(a.Schedule().Close(w)) - time.Millisecond)
			if got := len(b.sent()); got != int(w-first) {
				t.Fatalf("%d reports just before window %d closes, want %d", got, w, w-first)
			}
			time.Sleep(time.Millisecond)
			synctest.Wait()
			if got := b.wantLast(nil, []uint32{0, 1, 2}).Window; got != w {
				t.Fatalf("reported window %d at the close of %d", got, w)
			}
		}
	})
}

func TestFaultsAlertUnderEachWayOfFeeding(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ every, flush, lag time.Duration }{
		"prompt":                      {time.Second, time.Second, 0},
		"Prometheus, with lag":        {time.Second, 5 * time.Second, 6 * time.Second},
		"Telegraf, with lag":          {10 * time.Second, 10 * time.Second, 12 * time.Second},
		"once a minute":               {time.Minute, time.Second, 0},
		"once a minute, batched, lag": {time.Minute, 10 * time.Second, 12 * time.Second},
		"Prometheus, no lag":          {time.Second, 5 * time.Second, 0},
		"Telegraf, no lag":            {10 * time.Second, 10 * time.Second, 0},
		"once a minute, batched":      {time.Minute, 10 * time.Second, 0},
		"batches of one or two polls": {30 * time.Second, 50 * time.Second, 0},
		"batches of many windows":     {time.Second, 50 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(c.lag, names(0, 21)))
				b.polled, b.every, b.flush = names(0, 20), c.every, c.flush
				b.poll(60 * max(c.every, c.flush, window))
				for range 30 {
					b.poll(window)
					b.wantLast(nil, []uint32{20})
				}
				b.broken = "L7"
				b.poll(3*c.every + 2*window + c.flush + c.lag)
				for range 30 { // In every window, and not only those with a poll.
					b.poll(window)
					b.wantLast([]uint32{7}, []uint32{20})
				}
			})
		})
	}
}

func TestWarmsUpOnTheNextEpoch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		spare := assignment(0, nil)
		spare.Next = &wire.Duty{Epoch: 2, Cut: 1e-3, Lines: names(0, 20)}
		b := newBench(t, "", spare)
		b.polled = names(0, 30)
		b.poll(warmUp)
		if len(b.sent()) > 0 {
			t.Fatal("a spare reported")
		}

		a := assignment(0, names(0, 20))
		a.Epoch = 2
		a.Next = &wire.Duty{Epoch: 3, Cut: 1e-3, Lines: slices.Concat(names(25, 30), names(5, 20))}
		a.Next.FirstWindow = a.Schedule().At(time.Now().Add(warmUp + 2*window))
		b.assign(a)
		b.poll(window)
		b.wantLast(nil, nil)
		b.poll(warmUp - window)
		b.broken = "L27"
		b.poll(2 * window)
		if got := b.wantLast(nil, nil).Epoch; got != 2 {
			t.Errorf("epoch %d before the change, want 2", got)
		}
		b.poll(window)
		if got := b.wantLast([]uint32{2}, nil).Epoch; got != 3 {
			t.Errorf("epoch %d after the change, want 3", got)
		}
	})
}

// An outage can begin between an epoch's activation and the news of it. The
// epoch may also have been staged anew just before, with some lines held back.
func TestReportsAgainUnderAnEpochThatItHeardOfLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		staged := assignment(0, names(0, 20))
		staged.Next = &wire.Duty{Epoch: 2, Cut: 1e-3, Lines: names(10, 30)}
		b := newBench(t, "", staged)
		b.polled = names(0, 30)
		b.poll(warmUp)
		b.broken = "L27"
		b.poll(5 * window)
		before := b.sent()
		last := before[len(before)-1].Window

		active := assignment(0, names(0, 20))
		active.Next = &wire.Duty{Epoch: 3, FirstWindow: last - 2, Cut: 1e-3, Lines: slices.Concat(names(25, 31), names(5, 20))}
		b.assign(active)
		b.assign(active)
		again := b.sent()[len(before):]
		if len(again) != 3 || again[0].Window != last-2 || again[0].Epoch != 3 {
			t.Fatalf("sent again: %+v", again)
		}
		b.wantLast([]uint32{2}, []uint32{5})
		if got := b.uplink.Pending(); got != len(before) {
			t.Errorf("%d reports are pending for %d windows", got, len(before))
		}

		// An epoch that needs no warm-up can be staged and activated unheard.
		current := &wire.Assignment{Duty: *active.Next, WindowMS: active.WindowMS}
		b.assign(current)
		b.poll(2 * window)
		retiring := *current
		retiring.Next = &wire.Duty{Epoch: 4, FirstWindow: last + 2, Cut: 1e-3, Lines: names(26, 30)}
		b.assign(&retiring)
		if got := b.wantLast([]uint32{1}, nil); got.Epoch != 4 || got.Window != last+2 {
			t.Errorf("sent again: %+v", got)
		}
	})
}

// A cluster that is restored from a backup may be in an earlier epoch.
func TestReportsAgainUnderARestoredEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		undone := assignment(0, names(1, 20))
		undone.Epoch = 2
		b := newBench(t, "", undone)
		b.poll(warmUp)
		b.broken = "L7"
		b.poll(3 * window)
		pending := b.uplink.Pending()

		b.assign(assignment(0, names(0, 20)))
		if got := b.wantLast([]uint32{7}, []uint32{0}).Epoch; got != 1 {
			t.Errorf("the last report is under epoch %d, want 1", got)
		}
		if got := b.uplink.Pending(); got != pending {
			t.Errorf("%d reports are pending for %d windows", got, pending)
		}
	})
}

func TestAFaultSurvivesARestart(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 20))
		b := newBench(t, data, a)
		b.poll(warmUp)
		b.broken = "L3"
		b.poll(3 * window)
		b.stop()

		b = newBench(t, data, a)
		b.broken = "L3"
		b.poll(window)
		b.wantLast([]uint32{3}, nil)
	})

	path := disk(data).path(baselinesFile)
	saved, _ := os.ReadFile(path)
	saved[len(saved)/2] ^= 1
	if err := os.WriteFile(path, saved, 0o600); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		b := meetFaulty(t, data, detect.Both)
		b.stop()
		kept, _ := os.ReadFile(disk(data).path(damagedFile))
		if !bytes.Equal(kept, saved) || !strings.Contains(b.log.String(), disk(data).path(damagedFile)) {
			t.Errorf("damaged baselines were not set aside, or the log does not say where: %s", &b.log)
		}
	})
}

func TestAnAcceptanceActsOnce(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 20)))
		b.poll(warmUp)
		b.broken = "L3"
		b.poll(warmUp)
		b.wantLast([]uint32{3}, nil)

		a := assignment(0, names(0, 20))
		a.Accepted = []wire.Acceptance{{Serial: 5, Lines: []string{"L3"}}}
		b.assign(a)
		b.poll(window)
		b.wantLast(nil, []uint32{3})
		b.poll(warmUp)
		b.wantLast(nil, nil)

		b.broken = "" // Now it is the old level that differs.
		b.poll(3 * window)
		b.stop()
		b = newBench(t, data, a)
		b.poll(window)
		b.wantLast([]uint32{3}, nil)
	})
}

func TestDroppedSamplesAreCountedAndExplained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.poll(window)
		for range 3 {
			now := time.Now()
			b.write("dsl,line=L0 snr=1 %d\ndsl,line=L0 snr=1 %d", now.Add(-time.Hour).UnixMilli(), now.Add(time.Hour).UnixMilli())
			b.write("dsl,line=other snr=1\ndsl snr=1\ndsl,line=L0,ha=b snr=1\ndsl,line=L0 uptime=1\nnonsense")
		}
		metrics := request(b.handler, http.MethodGet, "/metrics", "").Body.String()
		for _, o := range []outcome{late, early, unassigned, unnamed, standby, ignored, malformed} {
			if want := fmt.Sprintf("quorvet_collector_samples_total{outcome=%q} 3\n", outcomes[o].name); !strings.Contains(metrics, want) {
				t.Errorf("the metrics lack %q", want)
			}
			if n := strings.Count(b.log.String(), outcomes[o].why); n != 1 {
				t.Errorf("%s is explained %d times, want once", outcomes[o].name, n)
			}
		}
	})
}

func TestStampsMoveToTheClustersClock(t *testing.T) {
	now := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		skew, senderBehind time.Duration
		local              bool
	}{
		"right clock":                       {0, 0, true},
		"an hour slow, like the sender":     {time.Hour, time.Hour, true},
		"an hour fast, like the sender":     {-time.Hour, -time.Hour, true},
		"an hour slow, relaying right time": {time.Hour, 0, true},
		"a little slow, like the sender":    {3 * time.Second, 3 * time.Second, true},
		"a little slow, sender elsewhere":   {3 * time.Second, 0, false},
	} {
		want := now.Add(-4 * time.Second)
		if got := clusterTime(want.Add(-c.senderBehind), now, c.skew, c.local); !got.Equal(want) {
			t.Errorf("%s: off by %v", name, got.Sub(want))
		}
	}
}

// A cluster that ran a day ahead is restored.
func TestReportsResumeWhenTimeIsSetBack(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			data := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, data, assignment(0, names(0, 20)))
				b.ahead.Store(int64(24 * time.Hour))
				b.poll(warmUp + time.Minute)
				if b.ahead.Store(0); restarts {
					b.stop()
					b = newBench(t, data, assignment(0, names(0, 20)))
				}
				b.polled = names(1, 20) // The last verdict on L0 must not stand for a day.
				b.poll(3 * window)
				b.wantLast(nil, []uint32{0})
				b.broken = "L7"
				b.poll(3 * window)
				if got, want := b.wantLast([]uint32{7}, []uint32{0}).Window, b.schedule().LastClosed(time.Now()); got != want {
					t.Errorf("the last report is for window %d, want %d", got, want)
				}
			})
		})
	}
}
