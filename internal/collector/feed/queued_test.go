package feed

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A diskSink has windows of 10 s, and a disk whose syncs take some time, or fail.
type diskSink struct {
	takes time.Duration
	fails error
}

const diskWindow, diskPatience = 10 * time.Second, 2 * time.Second

func (diskSink) Ready() bool               { return true }
func (diskSink) Drop(Problem, int, string) {}

func (d diskSink) Take(samples []Sample, _ bool, receipt *Receipt) {
	open := func() int64 { return time.Now().UnixNano() / int64(diskWindow) }
	receipt.Missed = receipt.Missed || samples[0].Time.UnixNano()/int64(diskWindow) < open()
	receipt.LastWindow, receipt.Reported = open(), func(window int64) bool { return window < open() }
	synced := time.Now().Add(d.takes)
	receipt.Synced = func() error {
		time.Sleep(min(time.Until(synced), diskPatience))
		if time.Now().Before(synced) {
			return ErrSlowDisk
		}
		return d.fails
	}
}

// A pollerPlan is of a poller that sends some writes each second, in order. It repeats one after a 503.
type pollerPlan struct {
	writes, samples int
	roundTrip       time.Duration
	// lag is how old its samples are when it could first send them, and backlog how many seconds of them it begins with.
	lag     time.Duration
	backlog int
	// reconnects says that each write has a connection of its own.
	reconnects bool
}

// play returns how far behind it was at most in its last minute, and how many of its writes were not confirmed.
func (p pollerPlan) play(mux http.Handler, port int) (behind time.Duration, refused int) {
	const seconds = 150
	began := time.Now().Add(-time.Duration(p.backlog) * time.Second)
	for second := range seconds {
		polled := began.Add(time.Duration(second) * time.Second)
		time.Sleep(time.Until(polled))
		body := strings.Repeat(fmt.Sprintf("link,line=L0 up=1 %d\n", polled.Add(-p.lag).UnixNano()), p.samples)
		for sent := 0; sent < p.writes && time.Since(polled) < time.Hour; {
			answer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/write", strings.NewReader(fmt.Sprintf("#%d %d\n%s", port, sent, body)))
			if p.reconnects {
				port += 2
			}
			request.RemoteAddr = fmt.Sprint("192.0.2.1:", port)
			mux.ServeHTTP(answer, request)
			time.Sleep(p.roundTrip)
			if answer.Code == http.StatusServiceUnavailable {
				time.Sleep(time.Second)
				continue
			}
			sent++
			if answer.Code != http.StatusNoContent {
				refused++
			}
		}
		if second > seconds-60 {
			behind = max(behind, time.Since(polled))
		}
	}
	return behind, refused
}

func TestNoDiskPutsAPollerBehindAndAQuickOneConfirmsAll(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		disk    diskSink
		plan    pollerPlan
		keepsUp bool
	}{
		"single samples":    {diskSink{takes: 40 * ms}, pollerPlan{writes: 40, samples: 1}, false},
		"new connections":   {diskSink{takes: 40 * ms}, pollerPlan{writes: 40, samples: 1, reconnects: true}, false},
		"from far away":     {diskSink{takes: 30 * ms}, pollerPlan{writes: 20, samples: 1, roundTrip: 35 * ms}, false},
		"a slow disk":       {diskSink{takes: 3 * time.Second}, pollerPlan{writes: 1, samples: 200}, false},
		"a full disk":       {diskSink{fails: syscall.ENOSPC}, pollerPlan{writes: 2, samples: 200}, false},
		"a disk that hangs": {diskSink{takes: 24 * time.Hour}, pollerPlan{writes: 1, samples: 200}, false},
		"always late":       {diskSink{takes: 30 * ms}, pollerPlan{writes: 20, samples: 1, lag: 20 * time.Second}, true},
		"a backlog":         {diskSink{takes: 30 * ms}, pollerPlan{writes: 10, samples: 1, backlog: 50}, true},
		"large late writes": {diskSink{takes: 200 * ms}, pollerPlan{writes: 4, samples: 200, lag: 20 * time.Second}, true},
	} {
		for pollers := 1; pollers <= 2; pollers++ {
			t.Run(fmt.Sprint(name, pollers), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					mux, random := http.NewServeMux(), rand.New(rand.NewPCG(uint64(pollers), 90))
					Register(mux, DefaultNaming(), c.disk)
					var running sync.WaitGroup
					for i := range pollers {
						time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
						running.Go(func() {
							behind, refused := c.plan.play(mux, 1024+i)
							if behind > 2*diskWindow || c.keepsUp && refused > 0 {
								t.Errorf("it was %v behind, and %d writes were not confirmed", behind, refused)
							}
						})
					}
					running.Wait()
				})
			})
		}
	}
}
