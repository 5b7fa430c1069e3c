package incident

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A modem that is shut down ends its session, so its line is off. But households do not do that together, and a modem that loses
// its power has no time to. Many hang-ups at once are what a dead port or a wholesaler's node gives. So they page, unless something else says power.

// speakForPort is how many lines speak for a port.
const speakForPort = 4

// noteHangUps gives a power incident the cause HungUp once enough of its lines for a page have only hung up.
// It asks as the incident grows, and again each minute, since another source may have been awaited.
func (t *Tracker) noteHangUps(c *tracked, grew bool) {
	mayPage := c.Kind == Power && c.Cause != wire.HungUp && c.Lines > 0
	if !mayPage || t.askCauses == nil || !grew && t.window%recent != 0 {
		return
	}
	ports := t.topology.byHolder(linesOfParts(c.parts(math.MinInt64, t.history.off.now)))
	turn := func(s site) uint32 { return (s.id + uint32(t.window)) * 0x9e3779b9 } // A wide cut's ports take turns.
	order := slices.SortedFunc(maps.Keys(ports), func(a, b site) int { return cmp.Or(cmp.Compare(turn(a), turn(b)), cmp.Compare(a.tier, b.tier)) })
	order = order[:min(len(order), askedAtMost/speakForPort)]
	var asked lineset.Set
	for _, port := range order {
		asked = asked.Union(sampleOf(ports[port], speakForPort))
	}
	if len(asked) == 0 {
		return
	}
	answers := t.askCauses(t.source, asked)
	dead := slices.DeleteFunc(order, func(port site) bool { return !onlyHungUp(sampleOf(ports[port], speakForPort), answers) })
	if len(dead) == 0 {
		return
	}
	// Some of a dead port's sessions end in other ways. Their lines alert, and may be too few to page by themselves.
	alerting := t.topology.byHolder(lineset.Select(t.topology.Len(), t.history.clear.Word))
	hungUp, failed := 0, 0
	for _, port := range dead {
		hungUp, failed = hungUp+ports[port].Len(), failed+alerting[port].Len()
	}
	if hungUp >= t.policy.PageLines || failed < t.policy.PageLines && hungUp+failed >= t.policy.PageLines {
		c.Cause = wire.HungUp
	}
}

// onlyHungUp reports whether some of a port's lines have hung up, and no other has lost its power or may yet say so.
func onlyHungUp(lines lineset.Set, answers map[uint32]wire.Cause) (found bool) {
	for line := range lines.All() {
		switch answers[line] {
		case wire.HungUp:
			found = true
		case wire.PowerLost, wire.CauseAwaited:
			return false
		}
	}
	return found
}

// endedAsHangUps reports whether a power incident is over, and would page if it opened again, whatever the cause was then.
func (c *tracked) endedAsHangUps() bool { return c.Cause == wire.HungUp && c.State == Resolved }
