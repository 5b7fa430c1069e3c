package uplink

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestAReportOfANewSilenceWaitsForAddressesAfterAnOutage(t *testing.T) {
	const second = time.Second
	for name, s := range map[string]struct {
		// These are how long before the links are back the line fell silent, and the outage ended.
		silent, ended time.Duration
		fetch, held   time.Duration
	}{
		"just after it":              {silent: 20 * second, held: 4 * second},
		"an older silence":           {silent: 90 * second},
		"only the collector was cut": {silent: 20 * second, ended: 55 * second},
		"and it has missed an edit":  {silent: 20 * second, ended: 55 * second, fetch: 4 * second, held: 4 * second},
		"late, with nothing new":     {silent: 20 * second, ended: 12 * second},
		"late, with a slow fetch":    {silent: 20 * second, ended: 12 * second, fetch: 4 * second, held: 4 * second},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, nil, func(_ *testing.T, c *cluster) {
				c.kill(order...)
				back := time.Now().Add(30 * second)
				window := c.uplink.Assignment().Schedule().At(time.Now())
				c.uplink.SendSilences(wire.Report{Epoch: 1, Window: window}, Silences{Newest: back.Add(-s.silent)})
				time.Sleep(time.Until(back))
				c.locked(func() {
					c.resumed = wire.Frame(wire.KindResumed, binary.AppendVarint(nil, back.Add(-s.ended).UnixMilli()))
					if c.slowFetch = s.fetch; s.fetch > 0 {
						c.revision++
					}
					c.nodes["a"].down = false
				})
				for c.uplink.Linked() == 0 {
					time.Sleep(time.Millisecond)
				}
				if time.Sleep(s.held + second/10); s.held > 0 {
					c.wantWindows("a")
					time.Sleep(4 * second)
				}
				c.wantWindows("a", window)
			})
		})
	}
}

// There was no outage, so the window's list ends at its cutoff.
func TestASlowFetchTakesNoReportPastItsCutoff(t *testing.T) {
	scenario(t, nil, func(_ *testing.T, c *cluster) {
		c.kill(order...)
		time.Sleep(30 * time.Second)
		c.locked(func() { c.slowFetch, c.revision, c.nodes["a"].down = time.Minute, c.revision+1, false })
		for c.uplink.Linked() == 0 {
			time.Sleep(time.Millisecond)
		}
		schedule := c.uplink.Assignment().Schedule()
		window := schedule.LastClosed(time.Now()) + 1
		time.Sleep(time.Until(schedule.Close(window)))
		c.uplink.SendSilences(wire.Report{Epoch: 1, Window: window}, Silences{Newest: time.Now()})
		time.Sleep(wire.Cutoff - 2*time.Second)
		c.wantWindows("a", window)
	})
}

func TestAnOutageGoesOnThroughASpellTooShortToPutAddresses(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		began, window := time.Now(), c.uplink.Assignment().Schedule().At(time.Now())
		for spell := range 3 {
			c.kill(order...)
			if spell == 0 {
				c.uplink.SendSilences(wire.Report{Epoch: 1, Window: window}, Silences{Newest: began})
			}
			time.Sleep(time.Minute)
			c.locked(func() {
				c.nodes["a"].down, c.resumed = false, wire.Frame(wire.KindResumed, binary.AppendVarint(nil, time.Now().UnixMilli()))
			})
			time.Sleep(4 * time.Second)
			if c.wantWindows("a"); c.uplink.Outage().From.After(began) {
				t.Errorf("in spell %d, the outage is %v", spell, c.uplink.Outage())
			}
		}
		time.Sleep(addressDelay)
		c.wantWindows("a", window)
	})
}
