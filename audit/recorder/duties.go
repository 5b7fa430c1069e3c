package recorder

import (
	"context"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// answerPoll records which lines the cluster still wants the anchors of. A script has none to give.
func (c *collector) answerPoll(poll wire.Anchors) *wire.Anchors {
	if assignment := c.uplink.Assignment(); assignment != nil && len(poll.Asked) > 0 {
		for _, duty := range assignment.Duties() {
			if duty.Epoch == poll.Epoch && int(slices.Max(poll.Asked)) < len(duty.Lines) {
				polled := record.Polled{Window: poll.Window}
				for _, position := range poll.Asked {
					polled.Lines = append(polled.Lines, duty.Lines[position])
				}
				c.out.Write(record.Event{Polled: &polled})
			}
		}
	}
	return uplink.NoAnchors(poll)
}

// watch records each duty and address as the collector is given it, until ctx ends.
func (c *collector) watch(ctx context.Context) {
	var last *wire.Assignment
	for addresses := map[string]string{}; pace.Sleep(ctx, 200*time.Millisecond); {
		assignment := c.uplink.Assignment()
		if assignment == last {
			continue
		}
		last = assignment
		told := record.Told{Collector: c.name, At: now(), Addresses: map[string]string{}}
		for _, duty := range assignment.Duties() {
			if duty.FirstWindow != 0 {
				c.note(assignment, duty)
			}
			for i, address := range duty.Addresses {
				if line := duty.Lines[i]; addresses[line] != address {
					addresses[line], told.Addresses[line] = address, address
				}
			}
		}
		if len(told.Addresses) > 0 {
			c.out.Write(record.Event{Told: &told})
		}
	}
}

// note records one of an assignment's duties, once.
func (c *collector) note(assignment *wire.Assignment, duty *wire.Duty) {
	if _, noted := c.noted.LoadOrStore(duty.Epoch, true); !noted {
		_, posts := c.uplink.(*poster)
		c.out.Write(record.Event{Duty: &record.Duty{
			Collector: c.name, Lies: c.lies, Vantage: c.vantage, JSON: posts,
			Epoch: duty.Epoch, FirstWindow: duty.FirstWindow, Announced: duty == assignment.Next, Cut: duty.Cut, Lines: duty.Lines,
		}})
	}
}
