package notify_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Two Alertmanagers that do not gossip have the same receivers. They crash and are cut off at random, while a port fails, is repaired and is handled.
func TestWhateverFailsAStandingFaultPagesAndEveryPageEnds(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withSite(t, []string{"a", "b"}, func(t *testing.T, c *site) {
				random, a, b := rand.New(rand.NewPCG(seed, 38)), c.managers["a"], c.managers["b"]
				b.with(func() { b.open = a.open })
				var faulty []uint32
				for range 12 {
					switch m := []*manager{a, b}[random.IntN(2)]; random.IntN(10) {
					case 0, 1:
						faulty = port[:len(port)-len(faulty)]
					case 2:
						m.crash()
					case 3:
						m.save()
					case 4:
						m.answer(http.StatusBadGateway)
					case 5:
						m.answer(0)
					case 6:
						c.failOver()
					case 7:
						for _, i := range must.Get(c.Current(time.Now())) {
							c.Must(t, acknowledgement(i.ID))
						}
					case 8:
						c.Must(t, silence(time.Minute, incident.Place{}))
					}
					c.Play([]int{0, 1, 1, 2, 25}[random.IntN(5)], faulty...)
				}
				a.answer(0)
				b.answer(0)
				c.Play(12, faulty...)
				for _, i := range must.Get(c.Current(time.Now())) {
					a.with(func() {
						paged := slices.ContainsFunc(slices.Collect(maps.Values(a.open)), func(name string) bool { return strings.Contains(name, "critical") })
						if i.State == incident.Open && i.Acknowledged == nil && !paged {
							t.Errorf("%q has no open page", i.Title())
						}
					})
				}
				for slices.ContainsFunc(must.Get(c.Current(time.Now())), func(i incident.Incident) bool { return i.State.Live() }) {
					c.Play(6)
				}
				c.Play(9)
				a.expectOpen(t)
			})
		})
	}
}
