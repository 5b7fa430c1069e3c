package incidents_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// movable is a port whose ids lie in two rows of the store's moves.
var movable = incidentstest.Lines(4080, 48, 1)

// moveTo puts some lines on a port of a node of their own, and plays windows until that has taken effect.
func moveTo(t *testing.T, c *incidentstest.Cluster, node string, lines []uint32, faulty ...uint32) {
	inventory, list := c.Head().Newest().Inventory, new(strings.Builder)
	list.WriteString("line,region,node,port\n")
	for line := range uint32(inventory.Len()) {
		at := inventory.Place(line)
		if slices.Contains(lines, line) {
			at.Node, at.Port = node, "spare"
		}
		fmt.Fprintf(list, "%s,%s,%s,%s\n", inventory.Name(line), at.Region, at.Node, at.Port)
	}
	c.Must(t, statetest.ChangeLines(c.Head(), list.String())...)
	c.Play(3, faulty...)
}

// expectAt checks the first incident's heading, its places, and by which nodes it is found.
func expectAt(t *testing.T, c *incidentstest.Cluster, heading string, nodes ...string) {
	t.Helper()
	i := must.Get(c.Incident(1, time.Now()))
	var listed []string
	for _, row := range must.Get(c.IncidentPlaces(i, incident.LevelNode)) {
		listed = append(listed, row.Node)
	}
	if i.Scope.Node != heading || i.Size != len(movable) && len(nodes) == 1 || !slices.Equal(listed, nodes) {
		t.Errorf("%s, it is in %v of %d lines, and lists %q, want %s and %q", i.State, i.Scope, i.Size, listed, heading, nodes)
	}
	for _, node := range []string{"node-4", "harbour", "airport"} {
		for _, q := range []state.IncidentQuery{{Touches: incident.Place{Node: node}}, {Search: node}} {
			found, _, err := c.Incidents(q)
			has := slices.ContainsFunc(found, func(i incident.Incident) bool { return i.ID == 1 })
			if err != nil || has != slices.Contains(nodes, node) {
				t.Errorf("%s, %+v finds it: %t, %v", i.State, q, has, err)
			}
		}
	}
}

func TestAnIncidentsPastStaysWhereItHappened(t *testing.T) {
	lengthy.Test(t)
	for name, story := range map[string]func(*testing.T, *incidentstest.Cluster){
		"resolved long ago": func(t *testing.T, c *incidentstest.Cluster) {
			c.Play(2 * incident.Reopen)
			moveTo(t, c, "harbour", movable)
			moveTo(t, c, "airport", movable[:20])
			c.Play(incident.Reopen)
			expectAt(t, c, "node-4", "node-4")
		},
		"recovering": func(t *testing.T, c *incidentstest.Cluster) {
			c.Play(7)
			moveTo(t, c, "harbour", movable)
			expectAt(t, c, "node-4", "node-4")
			c.Play(20)
			expectAt(t, c, "node-4", "node-4")
		},
		"it relapses at the new place": func(t *testing.T, c *incidentstest.Cluster) {
			c.Play(7)
			moveTo(t, c, "harbour", movable)
			c.Play(1, movable...)
			c.Play(40)
			moveTo(t, c, "airport", movable)
			expectAt(t, c, "harbour", "harbour")
		},
		"open": func(t *testing.T, c *incidentstest.Cluster) {
			moveTo(t, c, "harbour", movable, movable...)
			expectAt(t, c, "harbour", "harbour")
			c.Play(20)
			moveTo(t, c, "airport", movable)
			expectAt(t, c, "harbour", "harbour")
		},
		"a line that was repaired first": func(t *testing.T, c *incidentstest.Cluster) {
			c.Play(7, movable[1:]...)
			moveTo(t, c, "harbour", movable[:1], movable[1:]...)
			expectAt(t, c, "node-4", "node-4")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := incidentstest.New(t)
				c.Lead()
				c.Play(3, movable...)
				story(t, c)
			})
		})
	}
}

func TestMovesAreKeptThroughElectionsUntilNoIncidentNeedsThem(t *testing.T) {
	lengthy.Test(t)
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		stop := c.Lead()
		c.Play(3, 7)
		moveTo(t, c, "harbour", movable, 7)
		stop()
		moveTo(t, c, "airport", movable[16:], 7)
		c.Lead()
		nodes := func() (path []string) {
			for _, m := range must.Get(c.LineMoves(movable[16:17])) {
				path = append(path, m.From.Node+">"+m.To.Node)
			}
			return path
		}
		pause := func(faulty ...uint32) {
			time.Sleep(100 * 24 * time.Hour)
			c.Must(t, &state.Restore{}, &state.Resume{Through: incidentstest.Schedule.At(time.Now()), NowMS: time.Now().UnixMilli()})
			c.Play(2, faulty...)
		}
		pause(7)
		if got := nodes(); !slices.Equal(got, []string{"node-4>harbour", "harbour>airport"}) {
			t.Errorf("beside an older incident, its moves are %q", got)
		}
		c.Play(40)
		pause()
		if got := nodes(); len(got) > 0 {
			t.Errorf("its moves are still %q", got)
		}
	})
}
