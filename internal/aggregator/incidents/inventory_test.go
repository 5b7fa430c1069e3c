package incidents_test

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/must"
)

// withMore returns the inventory's file with so many more lines.
func withMore(c *incidentstest.Cluster, added int) string {
	current := c.Head().Current.Epoch
	var file strings.Builder
	file.WriteString("line,region,node,port\n")
	for _, id := range current.Inventory.ActiveIDs() {
		place := current.Inventory.Place(id)
		fmt.Fprintf(&file, "%s,%s,%s,%s\n", current.Inventory.Name(id), place.Region, place.Node, place.Port)
	}
	for n := range added {
		fmt.Fprintf(&file, "added-%d,,,\n", n)
	}
	return file.String()
}

// grow adds so many lines, and plays the last window without them.
func grow(t *testing.T, c *incidentstest.Cluster, added int, faulty []uint32) {
	c.Must(t, statetest.ChangeLines(c.Head(), withMore(c, added))...)
	c.Play(1, faulty...)
}

// So many lines that begin to alert together have a common cause in the small inventory, and not in the large one.
func TestANewLeaderJudgesPastWindowsByTheirOwnInventory(t *testing.T) {
	play := func(failover bool) (events []incident.Event) {
		synctest.Test(t, func(t *testing.T) {
			c, broken := incidentstest.New(t), incidentstest.Lines(100, 60, 150)
			with := func(lines ...uint32) []uint32 { return slices.Sorted(slices.Values(slices.Concat(broken, lines))) }
			stop := c.Lead()
			c.Play(40, broken...)
			broken = with(incidentstest.Lines(500, 10, 960)...)
			for range 2 {
				c.Play(100, broken...)
				c.Play(1, with(incidentstest.Lines(101, 120, 75)...)...)
			}
			grow(t, c, 60_000, broken)
			if c.Play(100, broken...); failover {
				stop()
				c.Lead()
			}
			c.Play(1, with(101)...)
			events = must.Get(c.Events(0, 10_000))
		})
		return events
	}
	if got, want := play(true), play(false); !reflect.DeepEqual(got, want) {
		t.Errorf("the last event is %+v, and without a failover %+v", got[len(got)-1], want[len(want)-1])
	}
}

func TestANewLeaderKnowsThatLinesWhichWentBlindLongAgoHadVerdicts(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		for dark := range 13 {
			if dark == 12 {
				c.Must(t, statetest.ChangeLines(c.Head(), withMore(c, 5))...) // The old windows are of another epoch.
				for range 35 {
					c.Decide(nil, incidentstest.Lines(0, 11, 1), nil)
				}
				stop()
				c.Lead()
			}
			for range 35 {
				c.Decide(nil, incidentstest.Lines(0, dark, 1), nil)
			}
		}
		if i, err := c.Incident(1, time.Now()); err != nil || !i.Paging() || i.Lines != 12 {
			t.Errorf("a quarter of a port is blind: %+v, %v", i, err)
		}
	})
}

func TestANewLeaderKnowsOfVerdictsHoweverBriefAndOfNoOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, unused := incidentstest.New(t), incidentstest.Lines(4800, 48, 1)
		play := func(windows int, blind []uint32) {
			for range windows {
				c.Decide(nil, slices.Concat(blind, unused), nil)
			}
		}
		for line := range 12 { // Each works for one window, under a leader of its own.
			stop := c.Lead()
			play(40, incidentstest.Lines(0, 12, 1))
			play(1, slices.Delete(incidentstest.Lines(0, 12, 1), line, line+1))
			play(40, incidentstest.Lines(0, 12, 1))
			stop()
		}
		if all := must.Get(c.Current(time.Time{})); len(all) != 1 || !all[0].Paging() || all[0].Lines != 12 {
			t.Errorf("a quarter of a port has gone blind, and another port is not in service: %+v", all)
		}
	})
}
