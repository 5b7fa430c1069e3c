package pages

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A rig plays a script to the product's own log, tracker and notifier, in simulated time. No other file knows the product.
type rig struct {
	script
	*incidentstest.Cluster
	t        *testing.T
	pager    *pager
	notifier *notify.Notifier
	stops    []func()
	first    int64                 // the script's first window
	lists    []*topology.Inventory // by window
	seen     [][]page
	taken    []incident.ID // all that have been acknowledged
}

var inventory = sync.OnceValue(func() *topology.Inventory {
	return must.Get(topology.ReadInventory(strings.NewReader(listOf(nil, nil)), nil))
})

// listOf returns the inventory's file, as it is while some lines are seen so.
func listOf(cast []int, sights []sight) string {
	var rows strings.Builder
	rows.WriteString("line,region,node,port,splitter,tier\n")
	for line := range allLines {
		s := sight{at: homeOf(line)}
		if n, found := slices.BinarySearch(cast, line); found {
			s = sights[n]
		}
		if at := placeOfPort[s.at]; s.condition != retired {
			splitter, tier := labelsOf(cast, line)
			fmt.Fprintf(&rows, "L%d,%s,%s,%s,%s,%s\n", line, at.region, at.node, at.port, splitter.Value, tier.Value)
		}
	}
	return rows.String()
}

// perform returns the pages that stand after each window.
func perform(t *testing.T, s script) (seen [][]page) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{script: s, Cluster: incidentstest.NewOf(t, inventory()), t: t, pager: newPager()}
		r.first = r.Head().Last + 1
		r.Runner.Cause, r.Runner.WasOff = r.cause, r.wasOff
		r.notifier = &notify.Notifier{
			Cluster: "judged", Schedule: incidentstest.Schedule, Store: r.Store, Now: time.Now, Barrier: context.Cause, Commit: r.Runner.Commit,
			Transport: r.pager, Logger: slog.New(slog.DiscardHandler), Targets: make([]notify.Target, 1),
		}
		must.Do(r.notifier.Targets[0].UnmarshalText([]byte("http://pager/")))
		r.label()
		r.lead()
		for now := range s.moments {
			r.play(now)
		}
		seen = r.seen
	})
	return seen
}

// labelsOf returns a line's splitter and tier. Only the splitters of the cast have them, which saves time.
func labelsOf(cast []int, line int) (splitter, tier facts.Label) {
	next, _ := slices.BinarySearch(cast, line-line%splitterLines)
	if next == len(cast) || cast[next]/splitterLines != line/splitterLines {
		return splitter, tier
	}
	if isHospital(line) {
		tier = labelOf(hospitalLabel)
	}
	if isSchool(line) {
		tier = labelOf(schoolLabel)
	}
	return labelOf(splitterOf(line)), tier
}

func (r *rig) label() {
	var edits []facts.Edit
	for line := range allLines {
		splitter, tier := labelsOf(r.cast, line)
		if labels := those([]facts.Label{splitter, tier}, func(l facts.Label) bool { return l.Name != "" }); labels != nil {
			edits = append(edits, facts.Edit{Line: uint32(line), Patch: facts.Patch{Labels: labels}})
		}
	}
	if len(edits) > 0 {
		r.Must(r.t, &state.Amend{Edits: facts.EncodeEdits(edits)})
	}
}

func labelOf(text string) facts.Label {
	name, value, _ := strings.Cut(text, "=")
	return facts.Label{Name: name, Value: value}
}

// numberOf returns the line that has an id. One that is put back gets a new id, and keeps its name.
func (r *rig) numberOf(id uint32) int {
	if id < allLines {
		return int(id)
	}
	return must.Get(strconv.Atoi(r.Head().Newest().Inventory.Name(id)[1:]))
}

// idsOf returns the ascending ids of those of some lines that are in an inventory.
func idsOf(lines []int, in *topology.Inventory) (ids []uint32) {
	for _, line := range lines {
		if id, listed := in.Lookup("L" + strconv.Itoa(line)); listed {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (r *rig) sightOf(window int64, id uint32) sight {
	n, found := slices.BinarySearch(r.cast, r.numberOf(id))
	if !found || window < r.first {
		return sight{}
	}
	return r.moments[min(int(window-r.first), len(r.moments)-1)].lines[n]
}

func (r *rig) cause(_ context.Context, window int64, line uint32) (wire.Cause, wire.Reason) {
	causes := map[condition]wire.Cause{faulty: wire.SignalLost, gaspLost: wire.SignalLost, awaited: wire.CauseAwaited, off: wire.PowerLost}
	return causes[r.sightOf(window, line).condition], wire.Reason{}
}

func (r *rig) wasOff(_ context.Context, window int64, line uint32) bool {
	return r.sightOf(window, line).unpowered
}

func (r *rig) lead() { r.stops = []func(){r.Lead(), r.Go(r.notifier.Lead)} }

func (r *rig) resign() {
	for _, stop := range r.stops {
		stop()
	}
	r.stops = nil
}

func (r *rig) play(now int) {
	m, window := &r.moments[now], r.first+int64(now)
	r.lists = append(r.lists, r.Head().EpochFor(window).Inventory)
	for _, a := range m.deeds {
		r.do(a, m)
		synctest.Wait()
	}
	if m.nextList {
		r.Must(r.t, statetest.ChangeLines(r.Head(), listOf(r.cast, r.moments[now+1].lines))...)
	}
	time.Sleep(time.Until(incidentstest.Schedule.Close(window)))
	switch {
	case m.delivery != missed:
		r.decide(now)
	case r.moments[now+1].delivery != missed:
		r.Must(r.t, &state.Defer{Through: window, NowMS: time.Now().UnixMilli()})
		r.lead()
	}
	time.Sleep(time.Second)
	for _, earlier := range m.lateAlerts {
		if alerts := r.alertsOf(earlier); len(alerts) > 0 || r.moments[earlier].delivery == missed {
			list := state.NewLate(r.first+int64(earlier), alerts, true, true)
			list.NowMS = time.Now().UnixMilli()
			r.Must(r.t, list)
		}
	}
	time.Sleep(2 * time.Second)
	synctest.Wait()
	r.seen = append(r.seen, r.pages())
}

func (r *rig) linesOf(window int, is func(condition) bool) []uint32 {
	var lines []int
	for n, s := range r.moments[window].lines {
		if is(s.condition) {
			lines = append(lines, r.cast[n])
		}
	}
	return idsOf(lines, r.lists[window])
}

func (r *rig) alertsOf(window int) (alerts []wire.Alert) {
	strong := wire.StrengthOf(1e10)
	for _, line := range r.linesOf(window, condition.alerts) {
		alerts = append(alerts, wire.Alert{Line: line, E: strong})
	}
	return alerts
}

func (r *rig) decide(now int) {
	window, alerts, open := r.first+int64(now), r.alertsOf(now), []uint32(nil)
	if r.moments[now].delivery != onTime {
		alerts, open = nil, r.linesOf(now, condition.alerts)
	}
	dark := r.linesOf(now, func(c condition) bool { return c == blind })
	annex := wire.Annex{Off: r.linesOf(now, func(c condition) bool { return c == off })}
	set := state.NewDecide(window, r.Head().EpochFor(window).Number, alerts, dark, open, 0).With(annex)
	r.Must(r.t, set, &state.AppendRecord{Window: window, NowMS: time.Now().UnixMilli()})
}

func (r *rig) do(a act, m *moment) {
	stamp := incident.Stamp{By: "ada", At: time.Now()}
	switch a.verb {
	case ack:
		for _, p := range r.seen[len(r.seen)-1] {
			if id := incident.ID(p.incident); p.firing() {
				if !slices.Contains(r.taken, id) {
					r.taken = append(r.taken, id)
				}
				_, _ = r.Commit(&state.Acknowledge{Incident: id, Stamp: stamp}) // One that has just ended is refused.
			}
		}
	case silence, spare:
		r.Must(r.t, &state.AddSilence{Silence: r.silenceOf(a, stamp)})
	case lift:
		for _, s := range must.Get(r.Silences()) {
			if s.UpTo == 0 && s.From.Before(stamp.At) && !s.Over(stamp.At) {
				r.Must(r.t, &state.LiftSilence{ID: s.ID, Stamp: stamp})
			}
		}
	case hospitals, schools, splitters, hold, norules:
		r.Must(r.t, &state.SetPolicy{Text: m.policy.text(), Mark: state.Mark{AtMS: stamp.At.UnixMilli()}})
	case failover:
		r.resign()
		r.lead()
	case outage:
		r.resign()
	}
}

func lasting(windows int) time.Duration {
	return time.Duration(windows) * incidentstest.Schedule.Window
}

func (r *rig) silenceOf(a act, stamp incident.Stamp) incident.Silence {
	s := incident.Silence{From: stamp.At, Until: stamp.At.Add(lasting(a.n[0])), Created: stamp, Plan: incident.Plan{UpTo: lasting(a.n[1])}}
	p, isPlace := a.on.place()
	switch lines := a.on.all(); {
	case isPlace:
		s.Place = incident.Place{Region: p.region, Node: p.node, Port: p.port}
	case a.on.isSplitter():
		s.Label = labelOf(splitterOf(lines[0]))
	default:
		s.Listed = incident.ListOf(idsOf(lines, r.Head().Newest().Inventory)...)
	}
	return s
}

func (p policy) text() string {
	var rules []string
	if p.hospitals {
		rules = append(rules, "{label: "+hospitalLabel+"}")
	}
	if p.schools {
		rules = append(rules, "{label: "+schoolLabel+", lines: 3}")
	}
	if p.splitters {
		rules = append(rules, "{by: "+splitterName+", share: 75%, lines: 4}")
	}
	return fmt.Sprintf("{page: [%s], ticket_after: %v}", strings.Join(rules, ", "), lasting(p.ticketAfter))
}

// pages returns what the pager has had since the last call, and the critical incidents that somebody has taken.
func (r *rig) pages() (pages []page) {
	for _, a := range r.pager.drain() {
		p := r.pageOf(must.Get(r.Incident(r.idOf(a), time.Now())))
		p.alert, p.rings, p.over = a.key, a.rings, a.over
		pages = append(pages, p)
	}
	for _, id := range r.taken {
		if slices.ContainsFunc(pages, func(p page) bool { return p.incident == int(id) && p.firing() }) {
			continue
		}
		if i := must.Get(r.Incident(id, time.Now())); i.Paging() && i.Acknowledged != nil && i.Muted.By == 0 {
			pages = append(pages, r.pageOf(i))
		}
	}
	return pages
}

// idOf finds an alert's incident. That of an outage of the cluster is not among its labels.
func (r *rig) idOf(a heard) incident.ID {
	id := incident.ID(a.incident)
	if id == 0 {
		outages := those(must.Get(r.Current(time.Time{})), func(i incident.Incident) bool { return i.Kind == incident.Outage })
		id = outages[len(outages)-1].ID
	}
	return id
}

func (r *rig) pageOf(i *incident.Incident) page {
	now, ever, err := r.IncidentLines(i.ID)
	must.Do(err)
	if i.Past {
		now = ever
	}
	return page{
		incident: int(i.ID), kind: kind(i.Kind), place: place{i.Scope.Region, i.Scope.Node, i.Scope.Port}, rule: i.PagedFor,
		lines: r.numbersOf(now), past: i.Past, flapping: i.Flaps > 0,
	}
}

func (r *rig) numbersOf(lines lineset.Set) (numbers []int) {
	for line := range lines.All() {
		numbers = append(numbers, r.numberOf(line))
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
