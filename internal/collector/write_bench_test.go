package collector

import (
	"context"
	"fmt"
	"net/http"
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
