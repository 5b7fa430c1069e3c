package notify_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

var rotas = flag.Uint64("rotas", 12, "how many random rotas on call to play")

// act is one event of a rota. It befalls 16 lines of each of some ports, and some windows follow it.
type act struct {
	what                  string
	first, ports, windows int
}

func randomRota(seed uint64) (acts []act) {
	random := rand.New(rand.NewPCG(seed, 9))
	for range 14 {
		acts = append(acts, act{
			what:  []string{"faulty", "faulty", "blind", "both", "well", "well", "well", "ack", "ack", "ack", "silence", "election"}[random.IntN(12)],
			first: []int{0, 0, 0, 1, 2}[random.IntN(5)], ports: []int{1, 1, 1, 2, 18}[random.IntN(5)], windows: []int{1, 3, 9, 9, 15, 15, 35}[random.IntN(7)],
		})
	}
	return acts
}

// rota knows when each port's latest outage began, and whether anybody has taken it.
type rota struct {
	*site
	t     *testing.T
	m     *manager
	now   int
	ports [topology.PortsPerNode]struct {
		what                             string
		changed, owed, taken, quietUntil int
	}
}

func (s *rota) place(port int) incident.Place {
	at := s.Head().Current.Inventory.Place(uint32(port * topology.LinesPerPort))
	return incident.Place{Region: at.Region, Node: at.Node, Port: at.Port}
}

func (s *rota) paging() (incidents []*incident.Incident) {
	s.m.with(func() {
		for _, a := range s.m.firing() {
			if a.Labels["severity"] == "critical" {
				incidents = append(incidents, must.Get(s.Incident(incident.ID(must.Get(strconv.Atoi(a.Labels["incident"]))), time.Now())))
			}
		}
	})
	return incidents
}

func (s *rota) acknowledge() {
	for _, i := range s.paging() {
		s.Must(s.t, acknowledgement(i.ID))
		for port := range s.ports {
			if i.Scope.Covers(s.place(port)) {
				s.ports[port].taken = s.now
			}
		}
	}
}

func (s *rota) befall(port int, what string) {
	switch p := &s.ports[port]; {
	case what == "silence":
		s.Must(s.t, silence(125*time.Second, s.place(port)))
		p.owed, p.quietUntil = s.now+1, s.now+13
	case what == "well" && p.what != "":
		p.what, p.changed = "", s.now
	case what != "well":
		if p.what == "" && (p.changed == 0 || s.now-p.changed > 7) {
			p.owed = s.now + 1
		}
		p.what, p.changed = what, s.now
	}
}

// window plays one, and returns a port that should have a page and has none, or -1.
func (s *rota) window() int {
	lines := map[string][]uint32{}
	for port, p := range s.ports {
		for n, line := range incidentstest.Lines(port*topology.LinesPerPort, 16, 1) {
			what := p.what
			if what == "both" {
				what = []string{"faulty", "blind"}[min(n/4, 1)]
			}
			lines[what] = append(lines[what], line)
		}
	}
	s.Decide(lines["faulty"], lines["blind"], nil)
	s.now++
	paging := s.paging()
	for port, p := range s.ports {
		covers := func(i *incident.Incident) bool { return i.Scope.Covers(s.place(port)) }
		if p.what != "" && s.now > max(p.changed, p.quietUntil)+8 && p.taken < p.owed && !slices.ContainsFunc(paging, covers) {
			return port
		}
	}
	return -1
}

// playRota returns what went wrong, if anything.
func playRota(t *testing.T, acts []act) (failure string) {
	delivering(t, func(t *testing.T, c *site, m *manager) {
		s := &rota{site: c, t: t, m: m, now: 1}
		c.Play(8)
		for _, a := range acts {
			switch a.what {
			case "ack":
				s.acknowledge()
			case "election":
				c.failOver()
			default:
				for port := a.first; port < a.first+a.ports; port++ {
					s.befall(port, a.what)
				}
			}
			for range a.windows {
				if port := s.window(); port >= 0 {
					failure = fmt.Sprintf("port %d has no page in window %d:", port, s.now)
					for _, i := range must.Get(c.Current(time.Now())) {
						failure += fmt.Sprintf("\n%d %s %s %s, taken: %t, muted: %t", i.ID, i.State, i.Severity, i.Headline(), i.Acknowledged != nil, i.Muted.By != 0)
					}
					return
				}
			}
		}
	})
	return failure
}

func TestEveryOutageOfARandomRotaPagesUntilSomebodyTakesIt(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range *rotas {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			acts := randomRota(seed)
			if playRota(t, acts) == "" {
				return
			}
			for at := len(acts) - 1; at >= 0; at-- {
				if fewer := slices.Delete(slices.Clone(acts), at, at+1); playRota(t, fewer) != "" {
					acts = fewer
				}
			}
			t.Errorf("after %v, %s", acts, playRota(t, acts))
		})
	}
}
