package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// raceCommand plays hard hours to each design. It draws the alerts themselves, so it is quick enough for many hours.
type raceCommand struct {
	Hours   int   `default:"300" help:"Hours for each polling interval."`
	Poll    []int `default:"1,6,30" help:"Windows between a line's polls."`
	Weak    bool  `help:"Make every other fault weak: a poll shows it faintly, on 60% of its lines."`
	Trace   *int  `placeholder:"HOUR" help:"Play only this hour, and list its outages and what happens to its critical incidents."`
	Verbose bool  `help:"List each outage's wait or miss, and the pages that never ended. Two builds' lists can be compared with diff."`
}

// outage is one true cause. It may come back once, and may be repaired but for a few lines.
type outage struct {
	lines, leaves lineset.Set
	spells        [][2]int64
	blind, weak   bool
}

// hour is a small carrier with modems that come and go, and some outages, which often lie within each other.
type hour struct {
	number  int
	traced  bool
	epoch   *placement.Epoch
	outages []outage
	off     [][2]int64 // by line: when its modem is off, which alerts
	phase   []int64
	poll    int64
}

const (
	settled   = 400 // windows in which the modems that are always off become known
	troubles  = 360
	afterward = 200 // for pages to end
)

func drawHour(random *rand.Rand, poll int) *hour {
	perPort, ports, nodes := 12<<random.IntN(3), 4<<random.IntN(3), 4+random.IntN(5)
	sizes := []int{perPort, perPort * ports, perPort * ports * nodes, perPort * ports * nodes * 4}
	builder, h := topology.NewBuilder(nil), &hour{poll: int64(poll)}
	offShare := []float64{0, 0.005, 0.02}[random.IntN(3)]
	for line := range sizes[3] {
		must.Get(builder.Add(fmt.Sprint(line), topology.Place{Region: fmt.Sprint(line / sizes[2]), Node: fmt.Sprint(line / sizes[1]), Port: fmt.Sprint(line / sizes[0])}))
		var off [2]int64
		if from := random.Int64N(2*offWindows) - offWindows; random.Float64() < 2*offShare {
			off = [2]int64{from, from + offWindows}
		}
		h.off, h.phase = append(h.off, off), append(h.phase, random.Int64N(h.poll))
	}
	inventory := builder.Build()
	h.epoch = &placement.Epoch{Inventory: inventory, Rule: must.Get(fdr.DefaultParams(inventory.Count(), 21, placement.DefaultAlpha))}
	near, start := random.IntN(sizes[3]), int64(settled)
	for range 3 {
		size, around := sizes[[]int{0, 0, 0, 0, 1, 1, 1, 2, 2, 3}[random.IntN(10)]], sizes[1+random.IntN(3)]
		first, share := (near/around*around+random.IntN(around))/size*size, []float64{1, 1, 1, 0.9, 0.5}[random.IntN(5)]
		o := outage{blind: random.IntN(5) == 0}
		for line := range uint32(size) {
			if random.Float64() < share {
				o.lines.Push(uint32(first) + line)
			}
		}
		start += 35 + random.Int64N(80) // Any closer, and one page may stand for both.
		o.spells = [][2]int64{{start, start + 40 + random.Int64N(100)}}
		if back := o.spells[0][1] + h.poll + 8 + random.Int64N(8); random.IntN(3) == 0 {
			o.spells = append(o.spells, [2]int64{back, back + 60})
		}
		if random.IntN(3) == 0 && len(o.lines) > 0 {
			o.leaves = lineset.SetOf(o.lines.First())
		}
		h.outages = append(h.outages, o)
	}
	return h
}

// state returns what a line's last poll showed, and the outage that explains it, or -1.
func (h *hour) state(line uint32, window int64) (alerts, blind bool, cause int) {
	polled := window - (window+h.phase[line])%h.poll
	within := func(spell [2]int64) bool { return spell[0] <= polled && polled < spell[1] }
	for n, o := range h.outages {
		if polled >= o.spells[0][0] && o.lines.Has(line) {
			if slices.ContainsFunc(o.spells, within) && (!o.weak || rand.NewPCG(uint64(line), uint64(polled)).Uint64()%5 < 3) {
				return !o.blind, o.blind, n
			}
			blind = blind || o.leaves.Has(line)
		}
	}
	return !blind && within(h.off[line]), blind, -1
}

// record returns a window, and tells see of each line.
func (h *hour) record(window int64, see func(line uint32, bad bool, cause int)) *wire.Record {
	record := &wire.Record{Summary: wire.Summary{Window: window, Status: wire.Published}}
	for line := range uint32(h.epoch.Inventory.Len()) {
		alerts, blind, cause := h.state(line, window)
		if alerts && cause >= 0 && h.outages[cause].weak {
			record.Alerts = append(record.Alerts, wire.Alert{Line: line, E: wire.StrengthOf(float64(h.epoch.Rule.Lines))})
		} else if alerts {
			record.Alerts = append(record.Alerts, wire.Alert{Line: line, E: math.MaxUint8})
		} else if blind {
			record.Blind = append(record.Blind, line)
		}
		see(line, alerts || blind, cause)
	}
	return record
}

// tally is a design's score. A missed outage is unheld if it was never even part of an incident that had paged before.
type tally struct{ due, missed, unheld, pages, repeated, unending, incidents, delay int }

// runner is one design's way through an hour.
type runner struct {
	tracker
	pager   pager
	members map[incident.ID]lineset.Set
	titles  map[incident.ID]string
	opened  map[incident.ID]int64 // the window of its last page
	held    map[int]bool          // by outage
	paged   map[int]int64         // by outage: the first page that held some of its lines while it lasted
}

// play adds an hour to each design's tally. An outage is due a page if ten lines of one of its ports were well before it.
func (h *hour) play(tallies []tally, verbose bool) {
	var runners []*runner
	for _, d := range designs {
		runners = append(runners, &runner{d.start(), pager{}, map[incident.ID]lineset.Set{}, map[incident.ID]string{}, map[incident.ID]int64{}, map[int]bool{}, map[int]int64{}})
	}
	lines := uint32(h.epoch.Inventory.Len())
	lastBad, fresh := make([]int64, lines), make([]lineset.Bitmap, len(h.outages))
	for n := range fresh {
		fresh[n] = lineset.NewBitmap(int(lines))
		if o := h.outages[n]; h.traced && len(o.lines) > 0 {
			fmt.Printf("outage %d: %d lines from %d, blind %v, weak %v, in %v\n", n, o.lines.Len(), o.lines.First(), o.blind, o.weak, o.spells)
		}
	}
	for window := int64(1); window < settled+troubles+200+afterward; window++ {
		record := h.record(window, func(line uint32, bad bool, cause int) {
			if cause >= 0 && window-lastBad[line] > 7 && window < h.outages[cause].spells[0][0]+h.poll {
				fresh[cause].Add(line)
			}
			if bad {
				lastBad[line] = window
			}
		})
		for n, r := range runners {
			for _, change := range must.Get(r.Step(incident.Window{Record: record}, h.epoch)) {
				r.see(change, window, h, fresh, &tallies[n])
			}
		}
	}
	for n, r := range runners {
		r.score(h, fresh, &tallies[n], func(what string) {
			if verbose {
				fmt.Printf("hour %d: %s %s\n", h.number, designs[n].name, what)
			}
		})
	}
}

func (r *runner) see(change incident.Change, window int64, h *hour, fresh []lineset.Bitmap, t *tally) {
	id := change.Incident.ID
	r.titles[id] = fmt.Sprint(change.Incident.State, ": ", change.Incident.Headline())
	if h.traced && change.Incident.Severity == incident.Critical && len(change.Events) > 0 {
		fmt.Println(window, id, change.Events, r.titles[id])
	}
	r.members[id] = r.members[id].Union(change.Gained()).Without(change.Left)
	if slices.Contains(change.Events, incident.EventOpened) && window > settled {
		t.incidents++
	}
	for n := range h.outages {
		r.held[n] = r.held[n] || change.Incident.Paging() && change.Gained().CountIn(fresh[n].Word) > 0
	}
	if !r.pager.pages(change) || window <= settled {
		return
	}
	t.pages, r.opened[id] = t.pages+1, window
	first := false
	for n, o := range h.outages {
		if r.paged[n] == 0 && window < o.spells[0][1]+h.poll && r.members[id].CountIn(fresh[n].Word) > 0 {
			r.paged[n], first = window, true
		}
	}
	if !first {
		t.repeated++
	}
}

func (r *runner) score(h *hour, fresh []lineset.Bitmap, t *tally, report func(string)) {
	for n, o := range h.outages {
		byPort, due := map[topology.Place]int{}, false
		for _, line := range fresh[n].IDs() {
			byPort[h.epoch.Inventory.Place(line)]++
			due = due || byPort[h.epoch.Inventory.Place(line)] >= incident.DefaultPolicy().PageLines
		}
		if !due {
			continue
		}
		if t.due++; r.paged[n] == 0 {
			if t.missed++; !r.held[n] {
				t.unheld++
			}
			report(fmt.Sprintf("missed %d lines from %d, blind %v, in %v", o.lines.Len(), o.lines.First(), o.blind, o.spells))
		} else {
			t.delay += int(r.paged[n] - o.spells[0][0])
			report(fmt.Sprintf("paged for outage %d after %d windows", n, r.paged[n]-o.spells[0][0]))
		}
	}
	for id, paging := range r.pager {
		if paging && r.opened[id] != 0 {
			t.unending++
			report(fmt.Sprint("never ended the page of incident ", id, ", ", r.titles[id]))
		}
	}
}

func (c *raceCommand) Run(f *fleet) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "poll\tdesign\toutages\tmissed\tunheld\tunending\tpages\tfor nothing new\tincidents\tmean wait")
	for _, poll := range c.Poll {
		tallies := make([]tally, len(designs))
		for n := range c.Hours {
			h := drawHour(rand.New(rand.NewPCG(f.Seed, uint64(n))), poll)
			h.number = n
			for i := range h.outages {
				h.outages[i].weak = c.Weak && !h.outages[i].blind && (n+i)%2 == 0
			}
			if h.traced = c.Trace != nil; !h.traced || *c.Trace == n {
				h.play(tallies, c.Verbose)
			}
		}
		for n, t := range tallies {
			fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d s\n", poll, designs[n].name,
				t.due, t.missed, t.unheld, t.unending, t.pages, t.repeated, t.incidents, 10*t.delay/max(1, t.due-t.missed))
		}
	}
	return table.Flush()
}
