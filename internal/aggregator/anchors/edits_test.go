package anchors_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// In every window of a rotation, three lines are added and one is retired. So most committees are edited in every window.
func TestEditsInEveryWindowOfARotationCostOtherLinesNothing(t *testing.T) {
	lengthy.Test(t)
	const lines = 150
	onCarrier(t, simcluster.Config{Lines: lines, Collectors: 6, PerLine: 3}, oneMetric, 2, 0, func(c *carrier) {
		c.begin(client.ChangeRequest{Rotate: true})
		added := map[string]int64{}
		for i := 0; i < 60 || must.Get(c.operator.Progress(c.t.Context())).What == "rotation"; i++ {
			var edit client.InventoryEdit
			for n := range 3 {
				edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("line-", lines+3*i+n)})
			}
			if old := fmt.Sprint("line-", 1+i); !slices.Contains(c.faulty, old) {
				edit.Retire = []string{old}
			}
			first := must.Get(c.operator.EditInventory(c.t.Context(), edit)).FirstWindow
			for _, put := range edit.Put {
				added[put.Line] = first
			}
			if first > c.window+3 || i > 300 {
				c.t.Fatalf("edit %d, after window %d, starts at %d: %+v", i, c.window, first, must.Get(c.operator.Progress(c.t.Context())))
			}
			if late := fmt.Sprint("line-", lines); i == 50 { // A fault on a new line must outlast its collectors too.
				c.set(telemetry.Collapse, late)
			} else if i == 55 {
				c.faulty = append(c.faulty, late)
			}
			alerts, blind := c.next()
			blind = slices.DeleteFunc(blind, func(line string) bool { return c.window < added[line]+detect.WarmUp+3 })
			if len(blind) > 0 || len(without(c.faulty, alerts)) > 0 {
				c.t.Fatalf("after edit %d, %v are blind, and %v do not alert", i, blind, without(c.faulty, alerts))
			}
		}
		if incidents := must.Get(c.operator.Raw(c.t.Context(), "/v1/incidents")); bytes.Contains(incidents, []byte(`"kind":"blind"`)) {
			c.t.Errorf("new lines have opened an incident: %s", incidents)
		}
		c.restart(c.CollectorNames()...) // Now only anchors that were stored between the edits can show the faults.
		c.skip(2 * detect.WarmUp)
		if alerts, _ := c.next(); len(without(c.faulty, alerts)) > 0 {
			c.t.Errorf("with no baselines, %v do not alert", without(c.faulty, alerts))
		}
	})
}

// An acceptance drops the line's anchors, and the report that is on its way still has the fault.
func TestALineThatIsRetiredJustAfterItsAcceptanceComesBackHealthy(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, after := range []int{0, 5} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			onCarrier(t, three, oneMetric, 2, 0, func(c *carrier) {
				accepted, other := c.faulty[0], c.faulty[1]
				c.skip(10)
				time.Sleep(c.Schedule.Window / 2)
				must.Do(c.operator.Accept(c.t.Context(), client.Acceptance{Lines: []string{accepted}}))
				c.stories(after)
				c.put(client.InventoryEdit{Retire: c.faulty})
				c.skip(10)
				c.put(client.InventoryEdit{Put: []client.LinePut{{Line: accepted}, {Line: other}}})
				c.wantStories(40, map[string]string{accepted: `[.?]{25}\.+`, other: `\.{0,2}\?{0,3}A+`})
			})
		})
	}
}
