//go:build integration

package anchors_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// While one committee is cut off, the other loses members and lines are added. On odd seeds, its collectors restart before they return.
func TestACommitteeThatIsCutOffLosesNoFaultToChangesThatItMissed(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 40, Collectors: 8, PerLine: 3}, oneMetric, 8, 0, func(c *carrier) {
				ours, theirs, random := c.members(0), c.members(1), rand.New(rand.NewPCG(seed, 0))
				c.giveDisks(ours)
				c.expect(1, c.faulty, nil, nil)
				time.Sleep(time.Second)
				heal := c.Network.Cut(func(f simnet.Flow) bool { return slices.Contains(ours, f.Dialer) })
				for _, act := range random.Perm(4)[:3] {
					if act < 2 {
						c.begin(client.ChangeRequest{Remove: theirs[act : act+1], Force: true, Trust: true})
					} else {
						var edit client.InventoryEdit
						for _, line := range lineNames(100*act, 100*act+8) {
							edit.Put = append(edit.Put, client.LinePut{Line: line})
						}
						must.Get(c.operator.EditInventory(c.t.Context(), edit))
					}
					for done := false; !done; done = must.Get(c.operator.Progress(c.t.Context())).Done {
						time.Sleep(3 * c.Schedule.Window)
					}
				}
				windows := c.Schedule.LastClosed(time.Now().Add(-time.Second)) - c.window
				if seed%2 == 1 {
					c.restart(ours...)
				}
				heal()
				time.Sleep(3 * time.Minute)
				alerts := c.alertsIn(windows, "late/addendum")
				for _, line := range c.faulty {
					if alerts[line] != windows {
						c.t.Errorf("%s alerts in %d of %d windows", line, alerts[line], windows)
					}
				}
			})
		})
	}
}

// The move is announced in the committee's absence, and an outage keeps its windows open for longer than the horizon.
func TestReportsBeyondTheHorizonAreMadeAgainForAMoveThatWasMissed(t *testing.T) {
	onCarrier(t, simcluster.Config{Lines: 40, Collectors: 8, PerLine: 3}, oneMetric, 8, 0, func(c *carrier) {
		ours, theirs := c.members(0), c.members(1)
		c.expect(1, c.faulty, nil, nil)
		heal := c.Network.Cut(func(f simnet.Flow) bool { return slices.Contains(ours, f.Dialer) })
		c.begin(client.ChangeRequest{Remove: theirs[:1], Force: true, Trust: true})
		time.Sleep(8 * time.Minute)
		restart := c.crashFirst(3)
		time.Sleep(15 * time.Minute)
		restart()
		heal()
		windows := c.Schedule.LastClosed(time.Now()) - c.window
		time.Sleep(6 * time.Minute)
		alerts := c.alertsIn(windows, "late/addendum")
		for _, line := range c.faulty {
			if alerts[line] != windows {
				c.t.Errorf("%s alerts in %d of %d windows", line, alerts[line], windows)
			}
		}
	})
}

func TestALineThatIsRetiredAndPutBackDuringACutLosesNoAlert(t *testing.T) {
	for _, mergers := range []int{0, 3} {
		t.Run(fmt.Sprint(mergers, " mergers"), func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 40, Collectors: 3, PerLine: 3, Mergers: mergers}, oneMetric, 8, 0, func(c *carrier) {
				line, heal := c.faulty[0], c.Network.Cut(simnet.Touching(c.CollectorNames()...))
				for range 1 + mergers/3 {
					c.put(client.InventoryEdit{Retire: []string{line}})
					c.skip(4)
					c.put(client.InventoryEdit{Put: []client.LinePut{{Line: line}}})
					c.skip(4)
				}
				time.Sleep(time.Minute)
				windows := c.Schedule.LastClosed(time.Now()) - c.window
				heal()
				time.Sleep(6 * time.Minute)
				if alerts := c.alertsIn(windows, "late/addendum"); alerts[c.faulty[1]] != windows || alerts[line] != windows || len(alerts) != len(c.faulty) {
					c.t.Errorf("in %d windows, the alerts are %v", windows, alerts)
				}
			})
		})
	}
}

func TestNoStrangerAnswersForADeadLineIfItsCollectorsRestartInAnOutage(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		c.giveDisks(c.CollectorNames())
		old, _ := network.addresses.LoadAndDelete("line-3")
		network.strangers.Store(old, true)
		put, restart := client.LinePut{Line: "line-4", Address: new(old.(string)), AddressSince: time.Now().Format(time.RFC3339)}, c.crashFirst(2)
		time.Sleep(time.Until(c.Schedule.Close(c.window + 6).Add(time.Second)))
		c.restart(c.CollectorNames()...)
		restart()
		c.put(client.InventoryEdit{Put: []client.LinePut{put}})
		story := c.stories(10, "line-3")["line-3"]
		if strings.Contains(story[3:], ".") {
			c.t.Errorf("the dead line's windows are %s", story)
		}
	})
}

func TestCollectorsThatRestartInAnOutageGoOnTesting(t *testing.T) {
	onCarrier(t, simcluster.Config{Lines: 40, Collectors: 3, PerLine: 3}, oneMetric, 8, 0, func(c *carrier) {
		c.giveDisks(c.CollectorNames())
		restart := c.crashFirst(2)
		time.Sleep(time.Until(c.Schedule.Close(c.window + 2).Add(time.Second)))
		c.restart(c.CollectorNames()...)
		time.Sleep(time.Minute)
		restart()
		time.Sleep(2 * time.Minute)
		if alerts := c.alertsIn(8, "late/addendum")[c.faulty[0]]; alerts != 8 {
			c.t.Errorf("a dead line alerts in %d of 8 windows", alerts)
		}
	})
}

// A line dies after the power cut. Collectors then restart at random until the outage ends.
func TestAFaultThatBeginsAfterAPowerCutIsRecorded(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onLeases(t, 0, func(c *carrier, network *leasing) {
				names, random := c.CollectorNames(), rand.New(rand.NewPCG(seed, 1))
				c.giveDisks(names)
				restart := c.crashFirst(3)
				c.restart(names...)
				network.addresses.Delete("line-3")
				for window := range int64(12) {
					time.Sleep(time.Until(c.Schedule.Close(c.window + 1 + window).Add(time.Second)))
					if random.IntN(2) == 0 {
						c.restart(names[random.IntN(len(names))])
					}
				}
				restart()
				time.Sleep(time.Minute)
				c.window++ // It died in that one.
				if alerts := c.alertsIn(15, "late/addendum"); alerts["line-3"] != 15 || len(alerts) != 1 {
					c.t.Errorf("in 15 windows, the alerts are %v", alerts)
				}
				c.wantStories(15, map[string]string{"line-4": `[.?]+\.\.`})
			})
		})
	}
}

// Its collectors are back before the aggregators, with them, or after the edit.
func TestALineThatMovesInAnOutageDoesNotAlertIfItsCollectorsRestart(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onLeases(t, 0, func(c *carrier, network *leasing) {
				random := rand.New(rand.NewPCG(seed, 2))
				pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
				c.giveDisks(c.CollectorNames())
				restart, edit := c.crashFirst(3), network.lease(2, "line-3")
				time.Sleep(40 * time.Second)
				pause(c.Schedule.Window)
				for _, name := range c.CollectorNames() {
					c.stops[name]()
				}
				steps := []func(){restart, func() { c.put(edit) }}
				for _, step := range slices.Insert(steps, int(seed), func() { c.restart(c.CollectorNames()...) }) {
					step()
					pause(time.Second)
				}
				time.Sleep(2 * time.Minute)
				if alerts := c.alertsIn(12, "late/addendum"); len(alerts) > 0 {
					c.t.Errorf("the alerts are %v", alerts)
				}
			})
		})
	}
}

func TestAddressesThatChangeWhileDisksStallMisleadNoCollector(t *testing.T) {
	onLeases(t, 0, func(c *carrier, network *leasing) {
		stall := func(length time.Duration) {
			for _, a := range c.Aggregators {
				a.SetSyncTime(length)
			}
		}
		old, _ := network.addresses.LoadAndDelete("line-5")
		network.strangers.Store(old, true)
		edit := network.lease(2, "line-3")
		edit.Put = append(edit.Put, client.LinePut{Line: "line-4", Address: new(old.(string))})
		stall(time.Minute)
		time.Sleep(time.Minute - time.Second)
		stall(0)
		c.put(edit)
		time.Sleep(2 * time.Minute)
		alerts := c.alertsIn(10)["line-3"]
		story := c.stories(10, "line-5")["line-5"]
		if alerts > 0 || strings.Contains(story[3:], ".") {
			c.t.Errorf("the line that moved alerts in %d windows, and the dead one's are %s", alerts, story)
		}
	})
}

// giveDisks restarts some collectors with data folders, and lets them learn their lines again.
func (c *carrier) giveDisks(names []string) {
	c.data = map[string]string{}
	for _, name := range names {
		c.data[name] = c.t.TempDir()
	}
	c.restart(names...)
	c.skip(40)
}
