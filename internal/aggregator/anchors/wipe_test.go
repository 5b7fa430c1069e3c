package anchors_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// wipe starts every collector again with no baselines, and waits out their warm-up. No faulty line may read as healthy meanwhile.
func (c *carrier) wipe() {
	c.t.Helper()
	c.stopAll()
	for name := range c.stops {
		c.start(name)
	}
	for range 2 * detect.WarmUp {
		if alerts, blind := c.next(); len(without(c.faulty, slices.Concat(alerts, blind))) > 0 {
			c.t.Fatalf("of %v, only %v alert and %v are blind", c.faulty, alerts, blind)
		}
	}
}

func TestAYoungFaultOutlivesTheLossOfEveryBaseline(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 100, Collectors: 3}, oneMetric, 4, 4, func(c *carrier) {
		c.wipe()
		c.expect(10, c.faulty, c.off, nil)
	})
}

func TestASecondFaultOutlivesTheLossOfEveryBaseline(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 100, Collectors: 3}, oneMetric, 1, 1, func(c *carrier) {
		c.probed.Store(true)
		c.skip(5)
		c.loss.Store("line-1", 1.0)
		c.skip(70)
		c.loss.Clear()
		c.set(telemetry.Collapse, "line-1")
		c.faulty = append(c.faulty, "line-1")
		c.skip(3)
		c.wipe()
		c.expect(10, c.faulty, c.off, nil) // The line that is off answers its probe, but its declared signal is due.
	})
}

// Neither fault lasts long enough to be handed over, and the acceptance has dropped their reserves.
func TestOnlyALineThatKeptAlertingStaysBlindWithoutItsBaselines(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 100, Collectors: 3}, oneMetric, 1, 1, func(c *carrier) {
		once, twice := "line-1", "line-2"
		must.Do(c.operator.Accept(c.t.Context(), client.Acceptance{Lines: []string{once, twice}}))
		c.skip(1)
		c.set(telemetry.Collapse, once, twice)
		c.expect(1, []string{once, twice}, c.off, nil)
		c.set(telemetry.Healthy, once, twice)
		c.expect(1, nil, c.off, []string{once, twice})
		c.set(telemetry.Collapse, twice)
		c.expect(1, []string{twice}, c.off, []string{once})
		c.wipe()
		c.skip(30)
		c.expect(40, c.faulty, append(c.off, twice), []string{once})
	})
}

// earlyFault has line-1 die while the collectors are warming up, so that it is handed over with no baseline.
func (c *carrier) earlyFault() {
	c.stopAll()
	c.probed.Store(true)
	for name := range c.stops {
		c.start(name)
	}
	c.skip(6)
	c.loss.Store("line-1", 1.0)
	c.faulty = append(c.faulty, "line-1")
}

// The second fault follows the first with no well window between. The delays cover a whole turn.
func TestAnEarlyAnswerHidesNoSecondFault(t *testing.T) {
	lengthy.Test(t)
	for delay := 0; delay < 32; delay += 8 {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 100, Collectors: 3}, oneMetric, 1, 1, func(c *carrier) {
				c.skip(1 + delay)
				c.earlyFault()
				c.skip(detect.WarmUp + 4)
				c.loss.Clear()
				c.set(telemetry.Collapse, "line-1")
				c.skip(2)
				c.wipe()
				c.expect(10, c.faulty, c.off, nil) // Its probe answers, but nobody who is left has seen it without its signal.
			})
		})
	}
}

// The level is warm, and has fallen, too soon before the wipe for anybody to be asked.
func TestAnEarlyAnswerDoesNotVouchForALineThatWasStillAlerting(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 100, Collectors: 3}, oneMetric, 1, 1, func(c *carrier) {
		c.earlyFault()
		c.skip(detect.WarmUp - 6)
		c.loss.Clear()
		c.set(telemetry.Collapse, "line-1")
		c.skip(2)
		c.wipe()
	})
}

// Two of five see nothing wrong, and two see the fault. The fifth has lost its disk.
func TestALearnerDoesNotSideWithLiars(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 40, Collectors: 5, PerLine: 5}, oneMetric, 1, 1, func(c *carrier) {
		names := c.CollectorNames()
		c.set(telemetry.Healthy, slices.Concat(c.faulty, c.off)...)
		c.skip(5)
		c.liars.Store(names[0], true)
		c.liars.Store(names[1], true)
		c.stops[names[2]]()
		c.set(telemetry.Collapse, "line-1")
		c.skip(2)
		c.start(names[2])
		for range 80 {
			if alerts, blind := c.next(); !slices.Contains(slices.Concat(alerts, blind), "line-1") {
				c.t.Fatalf("window %d reads healthy", c.window)
			}
		}
	})
}

// Nobody can tell such an alert from one by chance.
func TestABriefAlertEarlyInAMoveBlindsNothing(t *testing.T) {
	lengthy.Test(t)
	onCarrier(t, simcluster.Config{Lines: 40, Collectors: 6}, oneMetric, 1, 0, func(c *carrier) {
		var brief []string
		for id := 1; id < 12; id++ {
			brief = append(brief, fmt.Sprint("line-", id))
		}
		must.Get(c.operator.Change(c.t.Context(), client.ChangeRequest{Remove: c.members(1)[:1], AcceptRisks: true}))
		c.skip(16)
		c.set(telemetry.Collapse, brief...)
		c.skip(1)
		c.set(telemetry.Healthy, brief...)
		c.skip(2)
		c.expect(60, c.faulty, nil, nil)
	})
}
