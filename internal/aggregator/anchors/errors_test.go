//go:build integration

package anchors_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// rareErrors gives each line an error in about 6 windows, and some lines twelve times as many from their onsets.
func rareErrors(onsets *sync.Map) levels {
	var mu sync.Mutex
	totals, first := map[string][]float64{}, int64(0)
	return func(line string, window int64) map[string]float64 {
		mu.Lock()
		defer mu.Unlock()
		if first == 0 {
			first = window - 10
		}
		for w := first + int64(len(totals[line])); w <= window; w++ {
			var id uint64
			must.Get(fmt.Sscanf(line, "line-%d", &id))
			random, mean, total := rand.New(rand.NewPCG(id, uint64(w-first))), 1.0/6, 0.0
			if onset, ok := onsets.Load(line); ok && w >= onset.(int64) {
				mean *= 12
			}
			if w > first {
				total = totals[line][w-first-1]
			}
			for at := random.ExpFloat64(); at < mean; at += random.ExpFloat64() {
				total++
			}
			totals[line] = append(totals[line], total)
		}
		return map[string]float64{"crc_errors_total": totals[line][window-first]}
	}
}

// Such a fault takes about 20 windows to find. The onsets lie before the move, in it and after it.
func TestARiseOfRareErrorsAlertsWheneverItsLineMoves(t *testing.T) {
	var onsets sync.Map
	onPolled(t, simcluster.Config{Lines: 120, Collectors: 6}, rareErrors(&onsets), func(c *carrier) {
		c.skip(400)
		var faulty, healthy []string
		for id := range 120 {
			if line := fmt.Sprint("line-", id); id < 40 {
				faulty = append(faulty, line)
				onsets.Store(line, c.window+2+4*int64(id))
			} else {
				healthy = append(healthy, line)
			}
		}
		all := slices.Concat(faulty, healthy)
		before := c.stories(80, all...)
		c.begin(client.ChangeRequest{Remove: c.members(1)[:1]})
		after := c.stories(300, all...)
		lost := regexp.MustCompile(`A{20}.*\.|\.[A?]{0,100}$|[^A]{20}$`)
		for _, line := range all {
			story := before[line] + "|" + after[line]
			if slices.Contains(faulty, line) && lost.MatchString(story) || slices.Contains(healthy, line) && regexp.MustCompile(`[A?]{10}`).MatchString(story) {
				c.t.Errorf("%s reads %s", line, story)
			}
		}
	})
}
