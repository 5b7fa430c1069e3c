package recorder

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/evidence"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/uplink"
	"github.com/quorvet/quorvet/internal/wire"
)

// collector plays one seat of the script over the product's own client of the
// report protocol, which also tells it the time.
type collector struct {
	seat
	script Script
	uplink *uplink.Uplink
	out    *record.Writer
	// noted holds the epochs whose duties are in the record.
	noted map[uint64]bool
}

// play reports each window from first on, until ctx ends, and waits for its late reports.
func (c *collector) play(ctx context.Context, first int64) {
	var late sync.WaitGroup
	defer late.Wait()
	schedule := c.uplink.Assignment().Schedule()
	for window := first; pace.Sleep(ctx, schedule.Close(window).Sub(c.uplink.Now())); window++ {
		assignment := c.uplink.Assignment()
		if next := assignment.Next; next != nil && next.FirstWindow == 0 {
			c.uplink.Rehearse(wire.Report{Epoch: next.Epoch, Window: window})
		}
		duty := assignment.For(window)
		c.note(duty)
		switch delay, sends := c.script.delay(window, c.seat); {
		case !sends || len(duty.Lines) == 0 || window < duty.FirstWindow:
		case delay == 0:
			c.report(schedule, duty, window)
		default:
			late.Go(func() {
				pace.Sleep(ctx, delay)
				c.report(schedule, duty, window)
			})
		}
	}
}

func (c *collector) note(duty *wire.Duty) {
	if !c.noted[duty.Epoch] {
		c.noted[duty.Epoch] = true
		c.out.Write(record.Event{Duty: &record.Duty{Collector: c.name, Lies: c.lies, Epoch: duty.Epoch, Cut: duty.Cut, Lines: duty.Lines}})
	}
}

func (c *collector) report(schedule wire.Schedule, duty *wire.Duty, window int64) {
	self := hash(c.name)
	if !c.lies {
		c.uplink.Send(c.compose(duty, window, func(line uint64, state condition) float64 { return c.script.honest(window, line, self, state) }))
		return
	}
	tell := func(l lie, window int64) wire.Report {
		return c.compose(duty, window, func(_ uint64, state condition) float64 { return l.p(state) })
	}
	switch l := c.script.lie(window, self); l {
	case twoFaced:
		c.uplink.SendTo(int(window%wire.Owners), tell(flood, window))
		c.uplink.Send(tell(hide, window))
	case wrongHour:
		hour := int64(time.Hour / schedule.Window)
		c.uplink.SendTo(int(window%wire.Owners), tell(flood, window+hour*(window%2*2-1)))
		fallthrough
	default:
		c.uplink.Send(tell(l, window))
	}
}

// compose makes a report, and records it as sent.
func (c *collector) compose(duty *wire.Duty, window int64, test func(line uint64, state condition) float64) wire.Report {
	sent := record.Report{Collector: c.name, Epoch: duty.Epoch, Window: window}
	report := wire.Report{Epoch: duty.Epoch, Window: window}
	for i, name := range duty.Lines {
		position, line := uint32(i), hash(name)
		state := c.script.condition(window, line)
		if !c.lies && (state == plain || state == weak) {
			sent.Faulty = append(sent.Faulty, position)
		}
		if p := test(line, state); math.IsNaN(p) {
			sent.NoData = append(sent.NoData, position)
		} else if p <= duty.Cut {
			encoded, _ := evidence.ParseP(p) // The script's p-values are between 0 and 1.
			sent.Lines, sent.P, report.P = append(sent.Lines, position), append(sent.P, p), append(report.P, encoded)
		}
	}
	report.Lines, report.NoData = sent.Lines, sent.NoData
	sent.Sent = now()
	c.out.Write(record.Event{Report: &sent})
	return report
}

func now() record.Time { return record.At(time.Now()) }
