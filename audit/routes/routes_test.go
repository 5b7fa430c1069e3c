package routes

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Nothing changes in the warm windows, nor in the last few of those that are played.
const warmWindows, playedWindows, quietWindows = 25, 90, 8

func TestARelayChangesNoVerdict(t *testing.T) {
	lengthy.Test(t)
	var first, last uint64
	must.Get(fmt.Sscanf(cmp.Or(os.Getenv("QUORVET_ROUTE_SEEDS"), "0-3"), "%d-%d", &first, &last))
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newPlant(seed)
			config := simcluster.Config{Aggregators: 1, LinesFile: []byte(p.inventory()), CollectorsFile: []byte(collectorsFile), Seed: seed, Log: io.Discard}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				g := &game{t: t, plant: p, seed: seed, config: config}
				g.openSites(c)
			})
		})
	}
}

// A game is one seed's run.
type game struct {
	t      *testing.T
	plant  *plant
	seed   uint64
	config simcluster.Config
	sites  []*site
}

// openSites plays once each route has its site.
func (g *game) openSites(c *simcluster.Cluster) {
	consuming := kafka.Config{Format: g.plant.format}
	if g.seed%2 == 1 {
		consuming.Choice.Hash = "murmur2"
	}
	log := io.Discard
	if os.Getenv("QUORVET_ROUTE_LOGS") != "" {
		log = g.t.Output()
	}
	s := openSite(g.t, c, allRoutes[len(g.sites)], slog.New(slog.NewTextHandler(log, nil)), consuming)
	defer s.close()
	g.sites = append(g.sites, s)
	if len(g.sites) < len(allRoutes) {
		c.Beside(g.config, g.openSites)
		return
	}
	g.play()
}

func (g *game) play() {
	schedule := g.sites[0].Schedule
	first := schedule.At(time.Now()) + 2
	time.Sleep(time.Until(schedule.Start(first)))
	var running sync.WaitGroup
	var feeds []chan write
	stories := make([]story, len(g.sites))
	for i, s := range g.sites {
		writes := make(chan write, 1024)
		feeds, stories[i].moments = append(feeds, writes), make([]moment, playedWindows)
		running.Go(func() { s.feed(writes) })
		if i == 0 {
			continue
		}
		running.Go(func() {
			time.Sleep(warmWindows*window + 500*time.Millisecond)
			stories[i].moments = s.disturb(rand.New(rand.NewPCG(g.seed, uint64(i))), g.seed%4 == 3)
		})
	}
	g.plant.start(func(w write) {
		for _, writes := range feeds {
			writes <- w
		}
	})
	var facts []fact
	for w := -warmWindows; w < playedWindows; w++ {
		facts = append(facts, g.plant.play(w < 0 || w >= playedWindows-quietWindows))
		for i := 0; w == playedWindows-catchUp-1 && i < len(g.sites); i++ {
			stories[i].blindBefore = g.sites[i].explain()
		}
	}
	for i, s := range g.sites {
		stories[i].blindAtEnd = s.explain()
	}
	for _, writes := range feeds {
		close(writes)
	}
	running.Wait()

	for i, s := range g.sites {
		stories[i].facts = facts[warmWindows:]
		for w := range int64(playedWindows) {
			stories[i].routed = append(stories[i].routed, s.verdicts(first+warmWindows+w, g.plant.lines))
			stories[i].members = append(stories[i].members, s.members(first+warmWindows+w, g.plant.lines))
		}
		stories[i].direct = stories[0].routed
		if why := stories[i].breach(stories[0]); why != "" {
			g.t.Errorf("the route %s %s, with %s and own stamps %t:\n%s", s.name, why, g.plant.format, g.plant.ownStamps, stories[i])
		}
	}
	if all := strings.Join(stories[0].routed, ""); !strings.ContainsRune(all, alerting) || !strings.ContainsRune(all, healthy) {
		g.t.Errorf("the story tests nothing: %s", all)
	}
}
