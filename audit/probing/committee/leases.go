package committee

import (
	"net/netip"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
)

// Leases says how the lines' addresses change. The zero value is never.
type Leases struct {
	// Every is how often each line gets a new address, From some time on. The old one falls silent at once.
	Every, From time.Duration
	// Lag is how much later the members hear of it.
	Lag time.Duration
	// Unvoided has their tests go on counting the losses at the old one.
	Unvoided bool
}

// address returns a line's at some time. The lines' changes are spread evenly.
func (c *Committee) address(line int, at time.Duration) netip.Addr {
	bytes, l := access.Address(line).As4(), c.Leases
	if first := l.From + l.Every*time.Duration(line)/time.Duration(len(c.Lines)); l.Every > 0 && at >= first {
		bytes[1] += byte(1 + (at-first)/l.Every)
	}
	return netip.AddrFrom4(bytes)
}

// announce tells the members of the addresses that they have yet to hear of.
func (c *Committee) announce() {
	for line := 0; c.Leases.Every > 0 && line < len(c.Lines); line++ {
		if heard := c.Now - c.Leases.Lag; c.address(line, heard) == c.address(line, heard-step) {
			continue
		}
		for _, m := range c.members {
			if m.aimed = false; !c.Leases.Unvoided {
				m.detector.Readdress(line, m.Now())
			}
		}
	}
}
