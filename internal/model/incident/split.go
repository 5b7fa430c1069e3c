package incident

import (
	"maps"
	"math/bits"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// Each collector may have its own poller, so they hear of an outage one by one. Liars can tip a line into being blind
// as soon as one honest member has heard, and it stays so until the last has. What they give as the cause proves nothing then.
// But the honest ones still get the line's samples, unlike those of a line that is really lost. So a newly blind line
// that a majority still watch waits for their next poll. Liars can neither prevent that wait nor lengthen it.

// AskPolls returns the time between each line's polls, for those on which most collectors have a verdict or a cause now.
type AskPolls func(lines lineset.Set) map[uint32]time.Duration

// unpolled stands for the cause of such a line.
const unpolled wire.Cause = "unpolled"

// askOfDark is AskCauses for blind lines.
func (t *Tracker) askOfDark(window int64, lines lineset.Set) map[uint32]wire.Cause {
	causes := map[uint32]wire.Cause{}
	maps.Copy(causes, t.askCauses(window, lines))
	maps.Copy(causes, t.askUnpolled(window, lines.Where(func(line uint32) bool { return causes[line] != wire.PowerLost })))
	return causes
}

// askUnpolled finds the blind lines that some collectors have yet to poll again. It allows for a poll that is late by half.
func (t *Tracker) askUnpolled(_ int64, lines lineset.Set) map[uint32]wire.Cause {
	if t.askPolls == nil || len(lines) == 0 {
		return nil
	}
	causes := map[uint32]wire.Cause{}
	for line, poll := range t.askPolls(lines) {
		if time.Duration(t.history.blindFor(line))*t.schedule.Window <= poll+poll/2 {
			causes[line] = unpolled
		}
	}
	return causes
}

// blindFor returns for how many windows a line has had no verdict, up to Memory.
func (h *history) blindFor(line uint32) int { return bits.TrailingZeros32(^uint32(h.blind.past(line))) }

// besideUnpolled returns the failed lines that wait with such lines of their port, since they may be the lost gasps of a
// power cut. Liars can tip those into alerting just as early. A port that has enough of them for a page does not wait.
func (t *Tracker) besideUnpolled() (waiting lineset.Set) {
	h := &t.history
	if t.askPolls == nil {
		return nil
	}
	fresh := lineset.Select(t.topology.Len(), func(at int) uint64 { return h.clear.Word(at) & t.free(at) &^ h.off.lately.Word(at) })
	failed := t.topology.byHolder(fresh.Where(func(line uint32) bool { return !t.pagesAlone(line) }))
	maps.DeleteFunc(failed, func(port site, lines lineset.Set) bool {
		return port.tier > tierPort || lines.Len() >= t.policy.PageLines
	})
	if len(failed) == 0 {
		return nil
	}
	lost := h.lost(1, longestDark-shortestDark)
	neighbours := lineset.Select(t.topology.Len(), func(at int) uint64 { return lost(at) &^ h.clear.Word(at) })
	neighbours = neighbours.Where(func(line uint32) bool { return failed[t.topology.holding(line)] != nil })
	dark := t.topology.byHolder(neighbours)
	neighbours = neighbours.Where(func(line uint32) bool {
		port := t.topology.holding(line)
		return couldBeLostGasps(failed[port].Len(), dark[port].Len())
	})
	for neighbour, cause := range t.inquire(t.askUnpolled, neighbours.Word).said {
		if cause == unpolled {
			sameMoment := func(line uint32) bool { return h.downFor(line) <= h.blindFor(neighbour)+together }
			waiting = waiting.Union(failed[t.topology.holding(neighbour)].Where(sameMoment))
		}
	}
	return waiting
}
