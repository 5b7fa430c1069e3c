package collector

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

// BenchmarkAFedWindow takes ten samples on each of 3,500 lines, and reports on them, with a data folder.
func BenchmarkAFedWindow(b *testing.B) {
	c, a := must.Get(New(Config{Window: window, Data: b.TempDir()})), assignment(0, names(0, 3500))
	c.now = time.Now
	must.Do(c.adopt(a))
	ctx, stop := context.WithCancel(b.Context())
	var saving sync.WaitGroup
	saving.Go(func() { c.saveRegularly(ctx) })
	handler, number := c.Handler(Feeds{Naming: feed.DefaultNaming()}), a.Schedule().At(time.Now())
	for b.Loop() {
		b.StopTimer()
		var poll strings.Builder
		for _, line := range a.Lines {
			fmt.Fprintf(&poll, "dsl,line=%s a=1,b=2,c=3,d=4,e=5,f=6,g=7,h=8,i=9,j=10 %d\n", line, a.Schedule().Start(number).UnixMilli())
		}
		b.StartTimer()
		if code := request(handler, http.MethodPost, "/write?precision=ms", poll.String()).Code; code != http.StatusNoContent {
			b.Fatal(code)
		}
		c.report(number)
		number++
	}
	stop()
	saving.Wait()
}

// BenchmarkANoisyWrite times a write of five metrics of 3,500 lines, as far as its bytes in the sample log.
// A real collector gets one a second, and by then other programs have had the processor's caches. So those are emptied first.
func BenchmarkANoisyWrite(b *testing.B) {
	c, a := must.Get(New(Config{Window: window, Data: b.TempDir()})), assignment(0, names(0, 3500))
	c.now, c.sampleLog.sync = time.Now, func(*os.File) error { return nil }
	must.Do(c.adopt(a))
	ctx, stop := context.WithCancel(b.Context())
	end := c.startSampleLog(ctx)
	handler, at := c.Handler(Feeds{Naming: feed.DefaultNaming()}), a.Schedule().Start(a.Schedule().At(time.Now()))
	others, rows := make([]byte, 64<<20), []byte(nil)
	write := func() {
		b.StopTimer()
		if at = at.Add(window / 10); a.Schedule().At(at) > a.Schedule().At(at.Add(-window/10)) {
			c.report(a.Schedule().At(at) - 1)
			c.learn(a.Schedule().At(at))
		}
		rows = rows[:0]
		for i, line := range a.Lines {
			rows = fmt.Appendf(rows, "dsl,host=poller,line=%s snr=%.1f,loss_db=%.1f,rtt=%.2f,errors=%di,bytes=%di %d\n",
				line, 20+rand.Float64(), float64(i*i%41)+rand.Float64()/5, float64(i*i%23)+rand.ExpFloat64(), i*i%13, at.UnixMilli()%1e7*int64(i*i%997), at.UnixNano())
		}
		for i := 0; i < len(others); i += 64 {
			others[i]++
		}
		answer, sent := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/write", bytes.NewReader(rows))
		b.StartTimer()
		if handler.ServeHTTP(answer, sent); answer.Code != http.StatusNoContent {
			b.Fatal(answer.Body)
		}
	}
	for range 100 {
		write()
	}
	for b.Loop() {
		write()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*5*len(a.Lines)), "ns/sample")
	stop()
	must.Do(end(true))
}
