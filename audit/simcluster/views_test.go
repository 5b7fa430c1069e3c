//go:build integration

package simcluster_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A viewed cluster has the test's own record of where each line was.
type viewed struct {
	*simcluster.Cluster
	t      *testing.T
	op     *client.Client
	random *rand.Rand
	stays  []stay
}

// A stay lasts until its line's next. A retired line keeps its last place.
type stay struct {
	place   client.Place
	from    int64
	retired bool
}

const viewedLines = 30

func somePlace(random *rand.Rand, line int) client.Place {
	node := random.IntN(4)
	return client.Place{Region: fmt.Sprint("r", node/2), Node: fmt.Sprint("n", node), Port: fmt.Sprint("p", 1+9*random.IntN(2)), Line: fmt.Sprint("L", line)}
}

// spells has each line well, faulty or blind for some windows at a time. Now and then a collector is late, or hides all.
func spells(seed uint64) simcluster.Test {
	return func(collector string, window int64, lines []string) (report fdr.Report, _ bool) {
		for position, line := range lines {
			id := uint64(must.Get(strconv.Atoi(line[1:])))
			switch rand.New(rand.NewPCG(seed<<16+id, uint64(window)/(1+id%9))).IntN(5) {
			case 0, 1:
				report.Lines, report.P = append(report.Lines, uint32(position)), append(report.P, fdr.Strong)
			case 2:
				report.NoData = append(report.NoData, uint32(position))
			}
		}
		switch rand.New(rand.NewPCG(uint64(collector[len(collector)-1]), uint64(window))).IntN(8) {
		case 0:
			time.Sleep(5 * time.Second)
		case 1:
			report = fdr.Report{}
		}
		return report, true
	}
}

// QUORVET_VIEW_SEEDS runs more seeds.
func TestEveryViewFollowsFromTheWindows(t *testing.T) {
	seeds, _ := strconv.ParseUint(os.Getenv("QUORVET_VIEW_SEEDS"), 10, 64)
	for seed := range max(3, seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			v := &viewed{random: rand.New(rand.NewPCG(seed, 0))}
			config := simcluster.Config{Aggregators: firstMerger, PerLine: 3, Seed: seed, LinesFile: []byte("line,region,node,port\n"), Log: io.Discard}
			config.CollectorsFile = []byte("collector\nc0\nc1\nc2\nc3\nc4\nc5\nc6\nc7\nc8\n")
			for line := range viewedLines - 4 {
				p := somePlace(v.random, line)
				v.stays, config.LinesFile = append(v.stays, stay{place: p}), fmt.Appendf(config.LinesFile, "%s,%s,%s,%s\n", p.Line, p.Region, p.Node, p.Port)
			}
			simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) {
				v.Cluster, v.t, v.op = c, t, c.Operator()
				c.StartCollectors(spells(seed))
				first := c.Schedule.At(time.Now())
				acts := []func(){v.edit, v.edit, v.edit, v.silence, v.silence, v.outage, v.cutOff, v.rotate, v.retain, v.restore}
				for _, i := range v.random.Perm(len(acts)) {
					acts[i]()
					v.pass(5, 30)
					v.check(fmt.Sprint("after act ", i), first)
				}
			})
		})
	}
}

// pass returns in the middle of a window, when that before has had its late reports.
func (v *viewed) pass(least, most int64) {
	time.Sleep(time.Until(v.Schedule.Start(v.Schedule.At(time.Now()) + least + v.random.Int64N(most-least+1)).Add(8 * time.Second)))
}

// edit adds, moves, retires and brings back lines.
func (v *viewed) edit() {
	edit, stays := client.InventoryEdit{AcceptRisks: true}, []stay{}
	for _, line := range v.random.Perm(viewedLines)[:8] {
		p := somePlace(v.random, line)
		if was, known := v.stayOf(p.Line, v.Schedule.At(time.Now())); known && !was.retired && v.random.IntN(3) == 0 {
			edit.Retire, stays = append(edit.Retire, p.Line), append(stays, stay{place: was.place, retired: true})
		} else {
			edit.Put, stays = append(edit.Put, client.LinePut{Line: p.Line, Region: &p.Region, Node: &p.Node, Port: &p.Port}), append(stays, stay{place: p})
		}
	}
	from := must.Get(v.op.EditInventory(v.t.Context(), edit)).FirstWindow
	for _, s := range stays {
		v.stays = append(v.stays, stay{s.place, from, s.retired})
	}
}

func (v *viewed) silence() {
	s, _ := v.stayOf(fmt.Sprint("L", v.random.IntN(viewedLines)), v.Schedule.At(time.Now()))
	if s.retired || s.place.Line == "" {
		return
	}
	place := []client.Place{{Region: s.place.Region}, {Region: s.place.Region, Node: s.place.Node, Port: s.place.Port}, {Line: s.place.Line}}[v.random.IntN(3)]
	from := v.Schedule.At(time.Now()) + 2
	must.Get(v.op.AddSilence(v.t.Context(), client.SilenceRequest{Place: place, From: v.Schedule.Start(from), Until: v.Schedule.Start(from + 1 + v.random.Int64N(60)), Reason: "work"}))
}

func (v *viewed) outage() {
	for _, a := range v.Aggregators[1:] {
		a.PowerOff()
	}
	v.pass(2, 20)
	for _, a := range v.Aggregators {
		a.Start()
	}
	v.pass(6, 6)
}

func (v *viewed) cutOff() {
	heal := v.Network.Cut(simnet.Touching(committees(v.t, v.Cluster)[0]...))
	v.pass(2, 6)
	v.edit()
	v.pass(2, 6)
	heal()
	v.pass(6, 6)
}

func (v *viewed) rotate() {
	must.Get(v.op.Change(v.t.Context(), client.ChangeRequest{Rotate: true, Batch: 3, Force: true, AcceptRisks: true}))
}

func (v *viewed) retain() {
	must.Do(v.op.Retain(v.t.Context(), client.Retention{Windows: 100 + v.random.Int64N(60)}))
}

// restore loses an edit, and some windows.
func (v *viewed) restore() {
	restore, stays := backUp(v.t, v.Cluster), slices.Clone(v.stays)
	v.edit()
	v.pass(1, 10)
	restore()
	v.stays = stays
	v.pass(6, 6)
}

// stayOf gives a line that has yet to come its first place.
func (v *viewed) stayOf(line string, window int64) (found stay, known bool) {
	for _, s := range v.stays {
		if s.place.Line == line && s.from <= window {
			found, known = s, true
		} else if s.place.Line == line && !known {
			return stay{place: s.place, retired: true}, true
		}
	}
	return found, known
}

// states reads what a window says of the lines that are not healthy. It returns nil for one that is gone.
func (v *viewed) states(window int64) map[string]string {
	ctx, states := v.t.Context(), map[string]string{}
	w, err := v.op.Window(ctx, window)
	if errors.Is(err, client.ErrGone) {
		return nil
	}
	for _, line := range must.Get(v.op.Blind(ctx, must.Get(w, err).Number)).Lines {
		states[line] = "blind"
	}
	late, _, err := v.op.LateSoFar(ctx, window, 0, 0)
	later, _, laterErr := v.op.Addendum(ctx, window, 0, 0)
	for _, err := range []error{err, laterErr} {
		if err != nil && !errors.Is(err, client.ErrGone) {
			v.t.Fatal(err)
		}
	}
	for _, alert := range slices.Concat(w.Alerts, late, later) {
		states[alert.Line] = "alert"
	}
	return states
}

func (v *viewed) check(when string, first int64) {
	last, windows := must.Get(v.op.Latest(v.t.Context())).Number, map[int64]map[string]string{}
	windows[last] = v.states(last)
	replica := v.Operator(v.random.IntN(firstMerger))
	v.checkNetwork(replica, last, windows[last])
	for window := first; window < last; window++ {
		windows[window] = v.states(window)
	}
	first = max(first, must.Get(v.op.Status(v.t.Context())).FirstWindow+2) // Those may expire meanwhile.
	for _, from := range []int64{first, first + v.random.Int64N(last-first)} {
		v.checkHistories(replica, from, last, windows)
		v.checkReports(replica, from, last, windows)
	}
	if v.t.Failed() {
		v.t.Fatal("that was ", when)
	}
}

func (v *viewed) checkNetwork(replica *client.Client, window int64, states map[string]string) {
	want, got := map[string][3]int{}, map[string][3]int{}
	for line := range viewedLines {
		if s, known := v.stayOf(fmt.Sprint("L", line), window); known && !s.retired {
			counts := want[s.place.Region]
			counts[slices.Index([]string{"", "alert", "blind"}, states[s.place.Line])]++
			want[s.place.Region] = counts
		}
	}
	for a, err := range replica.Network(v.t.Context(), "", "") {
		got[must.Get(a, err).Place.Region] = [3]int{a.TotalLines - a.FaultyLines - a.BlindLines, a.FaultyLines, a.BlindLines}
	}
	if !maps.Equal(got, want) {
		v.t.Errorf("the network has %v, and its window %v", got, want)
	}
}

func (v *viewed) period(from, through int64) client.Period {
	return client.Period{From: v.Schedule.Start(from), To: v.Schedule.End(through)}
}

func (v *viewed) checkHistories(replica *client.Client, from, through int64, windows map[int64]map[string]string) {
	for i := range viewedLines {
		line, got := fmt.Sprint("L", i), map[int64]string{}
		if _, known := v.stayOf(line, through); !known {
			continue
		}
		for spell, err := range replica.Spells(v.t.Context(), line, v.period(from, through)) {
			for window := must.Get(spell, err).From; window <= spell.Through; window++ {
				got[window] += spell.State
			}
		}
		for window := from; window <= through; window++ {
			want := []string{windows[window][line]}
			if s, _ := v.stayOf(line, window); windows[window] == nil {
				want = []string{"unknown", "unwatched", "blind"}
			} else if s.retired {
				want = []string{"unwatched"}
			}
			if !slices.Contains(want, got[window]) {
				v.t.Errorf("the history of %s has %q in window %d, which has %q", line, got[window], window, want)
				break
			}
		}
	}
}

func covers(silenced, place client.Place) bool {
	in := func(part, name string) bool { return part == "" || part == name }
	if silenced.Line != "" {
		return silenced.Line == place.Line
	}
	return in(silenced.Region, place.Region) && in(silenced.Node, place.Node) && in(silenced.Port, place.Port)
}

func (v *viewed) checkReports(replica *client.Client, from, through int64, windows map[int64]map[string]string) {
	var silences []client.Silence
	for s, err := range v.op.Silences(v.t.Context(), true) {
		silences = append(silences, must.Get(s, err))
	}
	for _, by := range []string{"line", "node"} {
		want := map[client.Place]client.ReportRow{}
		for line := range viewedLines {
			v.addUp(want, by, fmt.Sprint("L", line), from, through, windows, silences)
		}
		for row, err := range replica.Report(v.t.Context(), client.ReportQuery{Period: v.period(from, through), By: by}) {
			if must.Get(row, err) != want[row.Place] {
				v.t.Errorf("windows %d to %d: the report has %+v, and they have %+v", from, through, row, want[row.Place])
			}
			delete(want, row.Place)
		}
		if len(want) > 0 {
			v.t.Errorf("windows %d to %d: the report lacks %+v", from, through, want)
		}
	}
}

// addUp adds a line's time to some rows, if it was watched at all.
func (v *viewed) addUp(rows map[client.Place]client.ReportRow, by, line string, from, through int64, windows map[int64]map[string]string, silences []client.Silence) {
	var place client.Place
	for window := through; window >= from; window-- {
		if s, known := v.stayOf(line, window); known && !s.retired {
			place = s.place
		}
	}
	for window := from; window <= through && place.Line != ""; window++ {
		s, _ := v.stayOf(line, window)
		if !s.retired {
			place = s.place
		}
		key := place
		if by == "node" {
			key.Port, key.Line = "", ""
		}
		row, at := rows[key], v.Schedule.Start(window)
		seconds := &row.HealthySeconds
		switch state := windows[window][line]; {
		case slices.ContainsFunc(silences, func(s client.Silence) bool { return covers(s.Place, place) && !at.Before(s.From) && at.Before(s.Until) }):
			seconds = &row.SilencedSeconds
		case state == "alert":
			seconds = &row.FaultySeconds
		case state == "blind" || s.retired || windows[window] == nil:
			seconds = &row.UnmeasuredSeconds
		}
		*seconds += v.Schedule.Window.Seconds()
		row.Place = key
		rows[key] = row
	}
}
