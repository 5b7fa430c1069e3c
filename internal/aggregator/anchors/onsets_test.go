//go:build integration

package anchors_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A script has what happens to a line, by window: its signal collapses (c), it dies (d), or it is repaired (+).
type script map[int]byte

// playScripts returns each line's story, with those letters in it, and a bar for each loss of all collectors' disks.
func (c *carrier) playScripts(scripts []script, from, to int, wipes ...int) []string {
	stories := make([]string, len(scripts))
	for now := from; now < to; now++ {
		wiped := slices.Contains(wipes, now)
		if wiped {
			c.stopAll()
			for name := range c.stops {
				c.start(name)
			}
		}
		for i, events := range scripts {
			if wiped {
				stories[i] += "|"
			}
			if event, found := events[now]; found {
				stories[i] += string(event)
				c.loss.Store(fmt.Sprint("line-", i+1), map[byte]float64{'d': 1}[event])
				c.set(map[byte]telemetry.FaultKind{'c': telemetry.Collapse}[event], fmt.Sprint("line-", i+1))
			}
		}
		alerts, blind := c.next()
		for i := range scripts {
			switch line := fmt.Sprint("line-", i+1); {
			case slices.Contains(alerts, line):
				stories[i] += "A"
			case slices.Contains(blind, line):
				stories[i] += "?"
			default:
				stories[i] += "."
			}
		}
	}
	return stories
}

// Each line's fault begins in another window, from well before the loss to the end of the warm-up after it.
func TestNoOnsetAroundALossOfDisksReadsHealthyOrOutlastsItsRepair(t *testing.T) {
	const repair = 40
	var scripts []script
	for onset := -12; onset < 24; onset++ {
		scripts = append(scripts,
			script{onset: 'c', repair: '+'},
			script{onset: 'c', onset + 6: '+'},
			script{onset - 8: 'c', onset - 2: '+', onset: 'c', repair: '+'},
			script{onset - 8: 'd', onset - 2: '+', onset: 'c', repair: '+'})
	}
	for _, wipes := range [][]int{{0}, {-18, 0}} {
		t.Run(fmt.Sprint(wipes), func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 300, Collectors: 3}, oneMetric, 1, 0, func(c *carrier) {
				c.probed.Store(true)
				c.skip(30)
				for _, story := range c.playScripts(scripts, -22, repair+70, wipes...) {
					fault, repaired := strings.LastIndex(story, "c"), strings.LastIndex(story, "+")
					hidden, outlasts := strings.Contains(story[fault:repaired], "."), strings.Count(story[repaired:], "A") > 2
					if hidden || outlasts || !strings.Contains(story[len(story)-5:], ".") {
						c.t.Error(story)
					}
				}
			})
		})
	}
}

// The collectors go back to copies of their folders that are as old as the backup.
func TestARestoreWithOldBaselinesBlindsNoHealthyLine(t *testing.T) {
	for _, age := range []time.Duration{time.Minute, 9 * time.Hour} {
		t.Run(fmt.Sprint(age), func(t *testing.T) {
			onCarrier(t, simcluster.Config{Lines: 100, Collectors: 3}, telemetry.Source{Seed: 1}, 4, 0, func(c *carrier) {
				c.config = detect.Config{} // The stories' own tolerate no change at all, and their levels drift in a day.
				c.giveDisks(c.CollectorNames())
				c.skip(30)
				var backup bytes.Buffer
				must.Get(c.operator.Backup(c.t.Context(), &backup, false))
				copies, saved := map[string]string{}, time.Now()
				for name, data := range c.data {
					copies[name] = c.t.TempDir()
					must.Do(os.CopyFS(copies[name], os.DirFS(data)))
				}
				c.skip(30)
				c.stopAll()
				for _, a := range c.Aggregators {
					a.PowerOff()
					a.Disk = simcluster.NewDisk()
				}
				time.Sleep(age)
				must.Do(c.Aggregators[0].Restore(backup.Bytes()))
				for _, a := range c.Aggregators {
					a.Start()
				}
				c.data = copies
				for name := range c.stops {
					c.start(name)
				}
				c.Await("a window after the restore", func() bool {
					latest, err := c.operator.Latest(c.t.Context())
					c.window = c.Schedule.LastClosed(time.Now()) - 1
					return err == nil && latest.Number > c.window
				})
				c.expect(40, c.faulty, nil, nil)
				for found, err := range c.operator.Incidents(c.t.Context(), client.IncidentQuery{Severity: "critical"}) {
					if must.Get(found, err).Opened.After(saved) {
						c.t.Errorf("it pages for %s", found.Title)
					}
				}
			})
		})
	}
}
