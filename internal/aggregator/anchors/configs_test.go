//go:build integration

package anchors_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A gauge and a counter fail, a config ignores both, and collectors lose their disks, in any order.
func TestUndoingAConfigBringsBackEveryFaultThatItIgnored(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var failedIn atomic.Int64
			onPolled(t, simcluster.Config{Lines: 12, Collectors: 3, PerLine: 3}, func(line string, window int64) map[string]float64 {
				margin, octets := 20.5, window%100_000*1e7
				if since := failedIn.Load(); since != 0 && line == "line-1" {
					margin -= 12
				} else if since != 0 && line == "line-2" {
					octets -= (window - since) * 9.5e6
				}
				return map[string]float64{"snr_margin_db": margin, "in_octets_total": float64(octets)}
			}, func(c *carrier) {
				random, names := rand.New(rand.NewPCG(seed, 0)), c.CollectorNames()
				configure := func(text string) { must.Get(c.operator.SetMetricConfig(c.t.Context(), "", text)) }
				acts := []func(){
					func() { failedIn.Store(c.window) },
					func() { configure("metrics: {snr_margin_db: {ignore: true}, in_octets_total: {ignore: true}}") },
					func() { c.restart(names[:seed%4]...) },
				}
				for _, i := range random.Perm(len(acts)) {
					acts[i]()
					c.skip(40 + random.IntN(40))
				}
				c.expect(1, nil, nil, lineNames(0, 12))
				configure("metrics: {}")
				c.skip(12)
				c.expect(60, []string{"line-1", "line-2"}, nil, lineNames(3, 12))
			})
		})
	}
}
