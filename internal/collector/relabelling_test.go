package collector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

// A port is one interface of a made-up line.
type port struct {
	name         string
	index        int
	level        float64
	unused       bool
	down, dimmed bool
}

// A site is a line with a few ports, and the pollers that send them.
type site struct {
	*rand.Rand
	ports    []*port
	pollers  []string
	address  int
	spelling int
	// unsure says that a faulty port was renamed, so that the line may be blind until it is accepted.
	unsure bool
}

func (s *site) rows(int) (rows []string) {
	for _, poller := range s.pollers {
		for _, p := range s.ports {
			up, tags := !p.down && !p.unused, fmt.Sprintf("if,replica=%s,instance=%d,ifName=%s,ifIndex=%d", poller, s.address, p.name, p.index)
			word := pick(up, "up", "down")
			rows = append(rows, [][]string{
				{fmt.Sprintf("%s ifOperStatus=%d", tags, pick(up, 1, 2))},
				{fmt.Sprintf("%s ifOperStatus=%q", tags, word)},
				{fmt.Sprintf("%s,ifOperStatus=%s ifMtu=1500", tags, word)},
				{fmt.Sprintf("%s,ifOperStatus=down ifOperStatus=%d", tags, pick(up, 0, 1)), fmt.Sprintf("%s,ifOperStatus=up ifOperStatus=%d", tags, pick(up, 1, 0))},
			}[s.spelling]...)
			if !p.unused {
				rows = append(rows, fmt.Sprintf("%s rx_power_dbm=%.2f", tags, p.level-pick(p.dimmed, 9.0, 0)+0.05*s.NormFloat64()))
			}
		}
	}
	s.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows
}

func (s *site) faulty() bool {
	return slices.ContainsFunc(s.ports, func(p *port) bool { return p.down || p.dimmed })
}

// change does one thing that may happen to a line or its pollers, and says what.
func (s *site) change(step int, restart func()) string {
	p := s.ports[s.IntN(len(s.ports))]
	switch event := s.IntN(9); {
	case event == 0:
		restart()
		return "restart"
	case event == 1:
		for i, order := range s.Perm(len(s.ports)) {
			s.ports[i].index = 1 + order + s.IntN(2)*10*step
		}
		return "renumber"
	case event == 2:
		s.pollers = append(s.pollers[s.IntN(2):], fmt.Sprint("p", step))
		s.pollers = s.pollers[max(0, len(s.pollers)-2):]
		return fmt.Sprint("pollers", s.pollers)
	case event == 3:
		s.address++
		return "readdress"
	case event == 4 && len(s.ports) < 5:
		s.ports = append(s.ports, &port{name: fmt.Sprint("new", step), index: 1000 + step, level: -10 - 15*s.Float64(), unused: s.IntN(2) == 0})
		return "add"
	case event == 5:
		p.name, s.unsure = fmt.Sprint("renamed", step), s.unsure || p.down || p.dimmed
		return "rename"
	case s.faulty():
		for _, p := range s.ports {
			p.down, p.dimmed = false, false
		}
		return "repair"
	case !p.unused:
		p.down = s.IntN(2) == 0
		p.dimmed = !p.down
		return "fault"
	}
	return "nothing"
}

// Through a real feed, in any order of rows: no faulty line reads healthy, no healthy one alerts,
// and a line is blind only while a new series warms up, or after a faulty port was renamed.
func TestRelabellingHidesNoFaultAndRaisesNone(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(16) {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			s := &site{Rand: rand.New(rand.NewPCG(seed, 37)), pollers: []string{"first"}, spelling: int(seed % 4)}
			s.ports = []*port{{name: "wan0", index: 1, level: -20}}
			b := newBench(t, data, assignment(0, names(0, 1)))
			b.send(30, s.rows)
			var history []string
			for step := 1; step <= 20 && !t.Failed(); step++ {
				event := s.change(step, func() {
					b.stop()
					time.Sleep(time.Duration(s.IntN(100)) * time.Second)
					b = newBench(t, data, assignment(0, names(0, 1)))
				})
				from, want := len(b.sent()), ""
				b.send(26, s.rows)
				got := story(b.sent()[from:], 0)
				switch history = append(history, event); {
				case s.unsure:
					want = `.?[A?]+`
				case s.faulty():
					want = `.{0,2}A+`
				case event == "rename":
					want = `.?\?{0,22}\.+`
				default:
					want = `.?[.?]?\.+`
				}
				if wantLetters(t, got, want); t.Failed() {
					t.Logf("seed %d, after %s", seed, strings.Join(history, ", "))
				}
				if s.unsure { // The operator repairs it, and accepts it.
					for _, p := range s.ports {
						p.down, p.dimmed = false, false
					}
					b.send(2, s.rows)
					b.acceptNow(0)
					s.unsure = false
					b.send(25, s.rows)
				}
			}
		})
	}
}
