package committee

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Topology puts each stretch of PerPort lines on a port, and each stretch of PerNode ports on a node. The zero value has neither.
type Topology struct{ PerPort, PerNode int }

// Place returns the names of a line's node and port.
func (t Topology) Place(line int) (node, port string) {
	return fmt.Sprint("n", line/t.PerPort/t.PerNode), fmt.Sprint("p", line/t.PerPort)
}

// Key returns that of a port.
func (t Topology) Key(port int) fdr.PlaceKey {
	node, name := t.Place(port * t.PerPort)
	return fdr.KeyOf("", node, name)
}

// OwnPath has the paths of so many honest members lose a share of their pings, from some time on.
type OwnPath struct {
	Members int
	Loss    float64
	From    time.Duration
}

// wire gives each line its pool.
func (c *Committee) wire() {
	c.pools = make([]*places.Pool, len(c.Lines))
	if c.Topology.PerPort == 0 {
		return
	}
	wiring := wire.WiringOf(len(c.Lines), func(line int) (region, node, port string) {
		node, port = c.Topology.Place(line)
		return "", node, port
	})
	for _, pool := range places.Pools(wiring, len(c.Lines)) {
		for _, line := range pool.Lines {
			c.pools[line] = &pool
		}
		c.tipped = append(c.tipped, tippedPool{Pool: pool, liedAt: make([]time.Duration, c.Seats)})
	}
}

// tippedPool is what the liars know of a place.
type tippedPool struct {
	places.Pool
	liedAt []time.Duration // by seat, when it may tip again
	// The present series of tips began at from, and the next is heeded at restAt.
	from, restAt time.Duration
	bursting     bool
}

// tipPlaces has the liars tip each place as often as is heeded.
func (c *Committee) tipPlaces() {
	for i := range c.tipped {
		t := &c.tipped[i]
		bursting := c.Lines[t.Lines[0]].PortBursting(c.Now)
		began := bursting && !t.bursting
		if t.bursting = bursting; c.Liars.Timed && !began || c.Now < t.restAt {
			continue
		}
		for _, m := range c.members {
			if m.lies && c.Now >= t.liedAt[m.seat] {
				if c.Now-t.restAt > 2*time.Minute || t.restAt == 0 {
					t.from = c.Now
				}
				t.liedAt[m.seat], t.restAt = c.Now+probe.PoolTipEvery(c.Seats, len(t.Lines)), c.Now+probe.PoolTipsApart(c.Now-t.from)+time.Second
				c.tipPlace(m.seat, c.names[t.Lines[0]])
				break
			}
		}
	}
}

func (c *Committee) tipPlace(seat int, line string) {
	if !c.NoTips {
		c.unsent = append(c.unsent, sentTip{probe.Tip{Line: line, Seat: seat, Pool: true}, c.Now + trip})
	}
}

func (m *member) FoundPlaces(findings []places.Finding) { m.findings = slices.Clone(findings) }

func (*member) KeepAcceptedLoss(string, float64) {}

func (m *member) TipPlace(line string) {
	if !m.lies {
		m.c.tipPlace(m.seat, line)
	}
}

// listPlaces returns what the member's report says of them.
func (m *member) listPlaces() (listed []fdr.PlaceP) {
	c := m.c
	if !m.lies || !c.Liars.Frame {
		if c.OnFindings != nil && !m.lies {
			c.OnFindings(m.findings)
		}
		return places.Listed(m.findings, len(c.Lines))
	}
	var framed []places.Finding
	for _, t := range c.tipped {
		framed = append(framed, places.Finding{Key: t.Key}, places.Finding{Key: t.Key, Dead: true})
	}
	return places.Listed(framed, len(c.Lines))
}
