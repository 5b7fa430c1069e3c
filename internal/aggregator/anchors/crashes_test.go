//go:build integration

package anchors_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/must"
)

// crashSeed once left a line alerting for good after its repair, on a spare baseline that was never renewed.
const crashSeed = 6484320875007014146

// crashes fails a carrier's lines and collectors at random.
type crashes struct {
	*carrier
	random *rand.Rand
	wipes  bool
	// copies has each collector's folder as it was at each of its crashes.
	copies map[string][]string
	// stories has a letter for each line and window: A alerts, ? is blind, and a dot reads as healthy.
	// A fault's kind and a repair (+) are marked before their first window, and a crash by a bar.
	stories map[string]string
}

// sinceOnset returns a line's story since its present fault began, or nothing if it is well.
func (c *crashes) sinceOnset(line string) string {
	story := c.stories[line]
	if i := strings.LastIndexAny(story, "cdl+"); i >= 0 && story[i] != '+' {
		return story[i:]
	}
	return ""
}

func (c *crashes) toggle(line string) {
	kind := c.random.IntN(3)
	if c.sinceOnset(line) != "" {
		kind = 3
	}
	c.stories[line] += "cdl+"[kind : kind+1]
	c.loss.Store(line, []float64{0, 1, 0.3, 0}[kind])
	c.set(map[int]telemetry.FaultKind{0: telemetry.Collapse}[kind], line)
}

// hidden reports whether a line must not read as healthy now: its fault alerted before a crash, or has had ten windows to.
// After a wipe that limit is not for partial loss, which can pass for healthy bursts during the warm-up.
func (c *crashes) hidden(line string) bool {
	story := c.sinceOnset(line)
	return strings.Contains(story, "A|") && !strings.Contains(story[strings.LastIndex(story, "|"):], "A") ||
		strings.HasSuffix(story, "..........") && (!c.wipes || story[0] != 'l')
}

func (c *crashes) read(windows int) {
	for range windows {
		alerts, blind := c.next()
		for line := range c.stories {
			switch {
			case slices.Contains(alerts, line):
				c.stories[line] += "A"
			case slices.Contains(blind, line):
				c.stories[line] += "?"
			case c.hidden(line):
				c.t.Fatalf("%s reads as healthy after %s", line, c.stories[line])
			default:
				c.stories[line] += "."
			}
		}
	}
}

// crash restarts most or all of the collectors.
func (c *crashes) crash(p plan) {
	names := c.CollectorNames()
	c.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[c.random.IntN(3):]
	for _, name := range names {
		left := c.t.TempDir()
		must.Do(os.CopyFS(left, os.DirFS(c.data[name])))
		c.copies[name] = append(c.copies[name], left)
		c.stops[name]()
	}
	for line := range c.stories {
		c.stories[line] += "|"
	}
	time.Sleep(time.Duration(c.random.IntN(3)) * c.Schedule.Window)
	for _, name := range names {
		c.data[name] = c.t.TempDir()
		must.Do(os.CopyFS(c.data[name], os.DirFS(p.disk(c, c.copies[name]))))
		c.start(name)
	}
}

// A plan says how the crashes go.
type plan struct {
	// disk picks what a collector starts on, from the copies of its folder.
	disk func(c *crashes, copies []string) string
	// Crashes are at least apart windows apart, and no line changes in the quiet ones before each.
	apart, quiet int
	// wipes says that the disks are empty.
	wipes bool
}

func TestCrashesHideNoFaultAndBlindNoLineForGood(t *testing.T) {
	empty := func(c *crashes, _ []string) string { return c.t.TempDir() }
	for name, p := range map[string]plan{
		"current disks": {disk: func(_ *crashes, copies []string) string { return copies[len(copies)-1] }, apart: 5},
		"old disks":     {disk: func(c *crashes, copies []string) string { return copies[c.random.IntN(len(copies))] }, apart: 5},
		"empty disks":   {disk: empty, apart: 60, quiet: 12, wipes: true},
		"empty disks, before faults are handed over": {disk: empty, apart: 5, wipes: true},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				onCarrier(t, simcluster.Config{Lines: 60, Collectors: 5, PerLine: 5}, oneMetric, 1, 0, func(carrier *carrier) {
					c := &crashes{carrier: carrier, wipes: p.wipes, random: rand.New(rand.NewPCG(seedOr(crashSeed), seed)), copies: map[string][]string{}, stories: map[string]string{}}
					c.play(p)
				})
			})
		}
	}
}

func (c *crashes) play(p plan) {
	c.stopAll()
	c.probed.Store(true)
	c.data = map[string]string{}
	for _, name := range c.CollectorNames() {
		c.data[name] = c.t.TempDir()
		c.start(name)
	}
	for id := 1; id < 60; id++ {
		c.stories[fmt.Sprint("line-", id)] = ""
	}
	c.read(25)
	for range 8 {
		for range p.apart + c.random.IntN(60) {
			c.toggle(fmt.Sprint("line-", 1+c.random.IntN(59)))
			c.read(1)
		}
		c.read(p.quiet)
		c.crash(p)
		c.read(3)
	}
	for line := range c.stories {
		if c.sinceOnset(line) != "" {
			c.toggle(line)
		}
	}
	c.read(120)
	for line, story := range c.stories {
		if !strings.Contains(story[len(story)-5:], ".") {
			c.t.Errorf("%s is not seen well again: %s", line, story)
		}
	}
}
