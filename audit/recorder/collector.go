package recorder

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// A link carries a collector's reports, and tells it its assignment and the time.
type link interface {
	Run(context.Context)
	Assignment() *wire.Assignment
	Now() time.Time
	Linked() int
	SendWarmupReport(wire.Report)
	// send delivers a report to the owners until it is decided, and sendTo once to the owner of that rank.
	send(*wire.Duty, record.Report)
	sendTo(rank int, duty *wire.Duty, report record.Report)
}

// frames is the product's own client of the report protocol.
type frames struct{ *uplink.Uplink }

func (f frames) send(_ *wire.Duty, report record.Report)             { f.Send(encode(report)) }
func (f frames) sendTo(rank int, _ *wire.Duty, report record.Report) { f.SendTo(rank, encode(report)) }

func encode(sent record.Report) wire.Report {
	report := wire.Report{Epoch: sent.Epoch, Window: sent.Window}
	report.Lines, report.NoData, report.Off = sent.Lines, sent.NoData, sent.Off
	report.Places = encodePlaces(sent.Places)
	for _, p := range sent.P {
		encoded, _ := fdr.ParseP(p) // The script's p-values are between 0 and 1.
		report.P = append(report.P, encoded)
	}
	return report
}

// collector plays one seat of the script.
type collector struct {
	seat
	script Script
	uplink link
	out    *record.Writer
	// addresses are the aggregators', by index.
	addresses []string
	// stop ends its playing, and unlink its links.
	stop, unlink context.CancelFunc
	// noted holds the epochs whose duties are in the record.
	noted sync.Map
	// revises makes it keep its honest reports, by window, in case their epoch proves to be over.
	revises bool
	kept    sync.Map
}

// leave ends its playing, and its links once its last window is final.
func (c *collector) leave() {
	c.stop()
	time.AfterFunc(record.Header{WindowMS: c.uplink.Assignment().WindowMS}.Horizon()+settleTimeout, c.unlink)
}

// play reports each window from first on, until ctx ends, and waits for its late reports.
func (c *collector) play(ctx context.Context, first int64) {
	var late sync.WaitGroup
	defer late.Wait()
	late.Go(func() { c.watch(ctx) })
	schedule := c.uplink.Assignment().Schedule()
	for window := first; pace.Sleep(ctx, schedule.Close(window).Sub(c.uplink.Now())); window++ {
		assignment := c.uplink.Assignment()
		if next := assignment.Next; next != nil && next.FirstWindow == 0 {
			c.uplink.SendWarmupReport(wire.Report{Epoch: next.Epoch, Window: window})
		}
		duty := assignment.For(window)
		c.note(assignment, duty)
		c.revise(assignment, window-schedule.Horizon())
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

func (c *collector) report(schedule wire.Schedule, duty *wire.Duty, window int64) {
	if !c.lies {
		c.verdicts(duty, window, 0)
		return
	}
	tell := func(l lie, window int64) record.Report {
		return c.compose(duty, window, 0, func(_ line, state condition) float64 { return l.p(state) })
	}
	switch l := c.script.lie(window, hash(c.name)); l {
	case twoFaced:
		c.uplink.sendTo(int(window%wire.Owners), duty, tell(flood, window))
		c.uplink.send(duty, tell(hide, window))
	case wrongHour:
		hour := int64(time.Hour / schedule.Window)
		c.uplink.sendTo(int(window%wire.Owners), duty, tell(flood, window+hour*(window%2*2-1)))
		fallthrough
	default:
		c.uplink.send(duty, tell(l, window))
	}
}

// verdicts sends an honest report. first is when it did so under an earlier epoch, or 0.
func (c *collector) verdicts(duty *wire.Duty, window int64, first record.Time) {
	self := hash(c.name)
	report := c.compose(duty, window, first, func(l line, state condition) float64 { return c.script.honest(window, l, self, state) })
	if c.uplink.send(duty, report); c.revises {
		c.kept.Store(window, report)
	}
}

// revise reports again each window after the horizon that has proved to be of a later epoch.
// It does so even if the window is decided, so that the record shows what the cluster did not wait for.
func (c *collector) revise(assignment *wire.Assignment, horizon int64) {
	for _, kept := range c.kept.Range {
		report := kept.(record.Report)
		if duty := assignment.For(report.Window); report.Window <= horizon {
			c.kept.Delete(report.Window)
		} else if duty.Epoch > report.Epoch && report.Window >= duty.FirstWindow && len(duty.Lines) > 0 {
			c.note(assignment, duty)
			c.verdicts(duty, report.Window, cmp.Or(report.First, report.Sent))
		}
	}
}

// compose makes a report, and records it as sent.
func (c *collector) compose(duty *wire.Duty, window int64, first record.Time, test func(l line, state condition) float64) record.Report {
	sent := record.Report{Collector: c.name, Epoch: duty.Epoch, Window: window, Owners: c.owners(duty), First: first}
	for i, name := range duty.Lines {
		position, l := uint32(i), lineNamed(name)
		state := c.script.condition(window, l)
		if !c.lies && state.faulty() {
			sent.Faulty = append(sent.Faulty, position)
		}
		if p := test(l, state); math.IsNaN(p) {
			sent.NoData = append(sent.NoData, position)
			if c.script.callsOff(window, l, hash(c.name)) {
				sent.Off = append(sent.Off, position)
			}
		} else if p <= duty.Cut {
			sent.Lines, sent.P = append(sent.Lines, position), append(sent.P, p)
		}
	}
	sent.Places = c.placeVerdicts(duty, window, test)
	sent.Sent = now()
	c.out.Write(record.Event{Report: &sent})
	return sent
}

// owners returns the indexes of a duty's owners, or nil if one goes by another address here.
func (c *collector) owners(duty *wire.Duty) (indexes []int) {
	for _, address := range duty.Aggregators[:min(len(duty.Aggregators), wire.Owners)] {
		index := slices.Index(c.addresses, address)
		if index < 0 {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

func now() record.Time { return record.At(time.Now()) }
