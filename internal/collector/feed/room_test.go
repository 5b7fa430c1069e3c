package feed

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A router is a sink that keeps something with each series, as a collector does.
type router struct {
	recorder
	routes int
	last   Sample
}

func (r *router) Take(samples []Sample, _ bool, _ *Receipt) {
	for _, s := range samples {
		if s.Route == nil {
			s.Route = r
			r.routes++
		}
		r.last = s
	}
}

func TestSeriesThatAreStillSentOutlastThoseThatAreNot(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		const lines, each = 3500, 50
		var sink router
		b := newBatch(&sink)
		b.most = mostSeries
		for day := range 8 {
			for channel := range each {
				var body []byte
				for line := range lines {
					body = fmt.Appendf(body, "m,line=L%d,channel=%d steady=1\nm,line=L%[1]d,channel=%[2]d,day=%d passing=1\n", line, channel, day*(channel%2))
				}
				parseInflux(body, time.Second, b)
				must.Get(b.finish())
			}
			if want := 2*lines*each + day*lines*each/2; sink.routes != want {
				t.Fatalf("on day %d it has made %d series, and not %d", day, sink.routes, want)
			}
			time.Sleep(24 * time.Hour)
		}
		if len(b.byKey) >= sink.routes-lines*each/2 {
			t.Errorf("it keeps %d of %d", len(b.byKey), sink.routes)
		}
	})
}

func TestATotalThatBeginsAgainSaysSo(t *testing.T) {
	var sink router
	b := newBatch(&sink)
	send := func(end int64) Sample {
		must.Get(parseOTLPJSON(deltaText((end-1)*1e9, end*1e9, 5), b))
		must.Get(b.finish())
		return sink.last
	}
	first := send(2)
	b.catalogue = catalogue{naming: b.naming}
	second := send(3)
	b.totals = totals{}
	third := send(4)
	if first.Sum.Continued || !second.Sum.Continued || second.Value != 10 {
		t.Errorf("a total that outlasted the catalogue is %v, with %+v", second.Value, second.Sum)
	}
	if third.Series == second.Series || third.Sum.Continued || !third.Sum.Rated || send(5).Series != third.Series {
		t.Errorf("one that began again is %v, with %+v", third.Value, third.Sum)
	}
}

// The first write may have been refused by the disk. Only a write whose samples reach the sink waits for a sync.
func TestARepeatedDeltaIsPassedOnAsItWas(t *testing.T) {
	var sink recorder
	b := newBatch(&sink)
	for range 2 {
		for end := range int64(4) {
			must.Get(parseOTLPJSON(deltaText((end+1)*1e9, (end+2)*1e9, end), b))
		}
		must.Get(b.finish())
	}
	if len(sink.samples) != 8 || !slices.Equal(sink.samples[:4], sink.samples[4:]) {
		t.Errorf("the sink got %q", sink.samples)
	}
}
