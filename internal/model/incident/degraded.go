package incident

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
)

// A place whose lines are all slightly worse gets a ticket, which never pages. A ticket lists its lines, but does not keep them
// from other incidents: any of them may yet fail. So tickets are kept apart from the Tracker's cases.

// ticketShare is the part of a decisive e-value that opens a ticket. With 48 lines a port, places have that many times fewer
// chances of a false alert than lines do. So Markov's inequality leaves about one false ticket a day.
const ticketShare = 1.0 / 11

// placeDegraded brings the tickets up to date, once a published window's faults have been placed.
func (t *Tracker) placeDegraded(repaired func(Repair) bool) {
	if len(t.tickets) == 0 && len(t.places.runs) == 0 {
		return
	}
	listed := lineset.NewBitmap(t.topology.Len())
	for _, c := range t.tickets {
		t.releaseMended(c, repaired)
		t.joinFault(c)
		listed.Include(LinesOf(c.cohorts))
	}
	var troubles []*degradation
	for _, c := range t.tickets {
		if c.Lines > 0 {
			troubles = append(troubles, &degradation{site: c.site, line: c.cohorts[0].Lines.First(), lines: c.Lines, tickets: []*tracked{c}, old: c.Since <= t.window-young})
		}
	}
	for _, at := range t.newlyDegraded() {
		lines := t.places.lines[at].In(func(at int) uint64 { return ^listed.Word(at) })
		if len(lines) > 0 && !t.isSpokenFor(at) {
			troubles = append(troubles, &degradation{site: at, line: lines.First(), lines: lines.Len(), news: []Cohort{{t.window, lines}}})
		}
	}
	for _, wider := range []tier{tierPort, tierNode, tierRegion, tierNetwork} {
		troubles = t.gather(troubles, wider)
	}
	for _, d := range troubles {
		t.ticket(d)
	}
}

// A degradation is what gets one ticket: some that it has already, and some lines that have none.
type degradation struct {
	site    site
	line    uint32 // any of its lines
	lines   int
	tickets []*tracked
	news    []Cohort
	// old says that it began too long ago to have one cause with what begins elsewhere now.
	old bool
}

// gather joins the degradations within each place of a tier, if they likely have one cause. One of the place itself takes all others.
// Failing that, a node needs two with a quarter of its lines, and any wider place a burst. Those count only young ones.
func (t *Tracker) gather(troubles []*degradation, wider tier) (gathered []*degradation) {
	within := map[site][]*degradation{}
	for _, d := range troubles {
		at := t.topology.from(wider, d.line)
		if at.tier != wider || d.site.tier > wider || d.old && wider > tierNode {
			gathered = append(gathered, d)
		} else {
			within[at] = append(within[at], d)
		}
	}
	for _, at := range slices.SortedFunc(maps.Keys(within), compareSites) {
		pieces, whole, named := within[at], &degradation{site: at, old: true}, false
		for _, d := range pieces {
			whole.line, whole.lines, whole.old = d.line, whole.lines+d.lines, whole.old && d.old
			whole.tickets, whole.news = append(whole.tickets, d.tickets...), append(whole.news, d.news...)
			named = named || d.site == at
		}
		card := wider == tierNode && len(pieces) > 1 && dominant(whole.lines, t.topology.size(at))
		if named || card || len(pieces) >= burst {
			pieces = []*degradation{whole}
		}
		gathered = append(gathered, pieces...)
	}
	return gathered
}

// ticket gives a degradation's lines to its oldest ticket, and merges the others into that.
func (t *Tracker) ticket(d *degradation) {
	news := LinesOf(d.news)
	if len(d.tickets) == 0 {
		d.tickets = []*tracked{t.emptyTicket(d.site, news)}
	}
	host := slices.MinFunc(d.tickets, byID)
	t.settle(host, d.site, d.line)
	if len(news) > 0 {
		t.list(host, Cohort{t.window, news})
	}
	for _, c := range d.tickets {
		if c != host {
			t.list(host, c.cohorts...)
			t.unlist(c, all)
			t.merge(c, host)
		}
	}
}

func byID(a, b *tracked) int { return cmp.Compare(a.ID, b.ID) }

// newlyDegraded returns the places whose alerts in this window are enough for a ticket.
func (t *Tracker) newlyDegraded() (sites []site) {
	for at, run := range t.places.runs {
		if run.last == t.window && float64(run.e.Value()) >= ticketShare*t.decisive {
			sites = append(sites, at)
		}
	}
	slices.SortFunc(sites, compareSites)
	return sites
}

func compareSites(a, b site) int { return cmp.Or(cmp.Compare(a.tier, b.tier), cmp.Compare(a.id, b.id)) }

// isSpokenFor reports whether a degraded place's trouble is already known as something else.
func (t *Tracker) isSpokenFor(at site) bool {
	h, lines := &t.history, t.places.lines[at]
	switch {
	case t.faultOf(at, lines) != nil:
		return true
	case 2*lines.CountIn(h.troubledOfLate) > lines.Len():
		return true
	}
	return t.isBrieflySilenced(at)
}

// troubledOfLate gives the lines whose faults or loss of power may still be in their place's evidence.
func (h *history) troubledOfLate(at int) uint64 {
	return h.alerts.any(at, restless) | h.off.lately.Word(at)
}

// isBrieflySilenced reports whether a place's alerts began under a silence with an UpTo, and have not yet lasted that long.
func (t *Tracker) isBrieflySilenced(at site) bool {
	run, lines := t.places.runs[at], t.places.lines[at]
	return slices.ContainsFunc(t.muting.briefs, func(s Silence) bool {
		_, began := s.at(t.schedule.End(run.first))
		spares := time.Duration(t.window-run.first)*t.schedule.Window < s.UpTo && (s.Lifted == nil || t.now.Before(s.Lifted.At))
		outside := func(line uint32) bool { return !s.HoldsLine(t.topology.Inventory, t.labels, line) }
		return began && spares && (len(lines) == 0 || !outside(lines.First())) && len(lines.Where(outside)) == 0
	})
}

// faultOf returns the fault of a place, or of one around it, that has many of the place's lines. It is nil if there is none.
func (t *Tracker) faultOf(at site, lines lineset.Set) *tracked {
	many := min(t.policy.PageLines, (lines.Len()+1)/2)
	for ; ; at = t.topology.above(at, lines.First()) {
		fault := t.find(at, func(c *tracked) bool {
			held := 0
			for _, cohort := range c.cohorts {
				held += lines.CountIn(cohort.Lines.Word)
			}
			return c.Kind == Fault && !c.Scattered && held >= many
		})
		if fault != nil || at == network {
			return fault
		}
	}
}

// joinFault merges a ticket into the fault of its place, if its lines have come to alert.
func (t *Tracker) joinFault(c *tracked) {
	if c.Lines == 0 {
		return
	}
	if fault := t.faultOf(c.site, LinesOf(c.cohorts)); fault != nil {
		t.unlist(c, all)
		t.merge(c, fault)
	}
}

// releaseMended lets go of the lines whose places have been seen well in the recent windows, and of those that were retired.
func (t *Tracker) releaseMended(c *tracked, repaired func(Repair) bool) {
	t.unlist(c, func(at int) uint64 { return ^t.active.Word(at) })
	var mended []Cohort
	for _, lines := range t.topology.byHolder(LinesOf(c.cohorts)) {
		unseen := t.history.deferred.last(recent) != 0 || 2*lines.CountIn(t.history.unseen.Word) > lines.Len()
		if t.isMended(c, lines.First(), repaired) && !unseen {
			mended = append(mended, Cohort{Lines: lines})
		}
	}
	t.unlist(c, LinesOf(mended).Word)
	if lines := LinesOf(c.cohorts); len(lines) > 0 { // An edit may have moved them.
		t.settle(c, t.topology.widen(t.topology.from(c.site.tier, lines.First()), lines.First(), lines), lines.First())
	}
}

// A Repair is the claim that the port or node with which a line is tested is well again.
type Repair struct {
	Ticket ID
	Line   uint32
	Level  topology.Level
	// Onset is the window in which the line joined the ticket.
	Onset int64
}

// longestUnproved is how long after its onset a place needs its collectors' word. By then they take a lower level for normal themselves.
const longestUnproved = 7 * 24 * time.Hour

// isMended reports whether the place of a ticket's line is well again. That it no longer alerts does not show that:
// a report may be late beside liars, or the committee may have been replaced since the level fell.
func (t *Tracker) isMended(c *tracked, line uint32, repaired func(Repair) bool) bool {
	pool := t.topology.pool(line)
	if t.places.since(pool, t.window-recent+2) { // The question goes out a window early, so that its answer delays nothing.
		return false
	}
	repair := Repair{Ticket: c.ID, Line: line, Level: topology.Port}
	if pool.tier != tierPort {
		repair.Level = topology.Node
	}
	repair.Onset = c.cohorts[slices.IndexFunc(c.cohorts, func(cohort Cohort) bool { return cohort.Lines.Has(line) })].Onset
	lapsed := time.Duration(t.window-repair.Onset)*t.schedule.Window >= longestUnproved
	vouched := repaired == nil || lapsed || repaired(repair)
	return vouched && !t.places.since(pool, t.window-recent+1)
}

// emptyTicket returns the ticket that a place has had before, under this name or another, or else a new one.
func (t *Tracker) emptyTicket(at site, lines lineset.Set) *tracked {
	if own := t.find(at, func(c *tracked) bool { return c.Kind == Degraded && c.Lines == 0 }); own != nil {
		return own
	}
	for _, c := range t.tickets {
		waiting := c.State.Live() && c.Lines == 0 && c.site.tier == at.tier
		if waiting && 2*lines.CountIn(c.ever.Word) > lines.Len() {
			return c
		}
	}
	return t.open(Degraded, t.topology.scope(at, lines.First()))
}

func (t *Tracker) list(c *tracked, cohorts ...Cohort) {
	t.reopen(c)
	for _, cohort := range cohorts {
		c.edit(cohort.Onset, cohort.Lines.Union)
	}
}

func (t *Tracker) unlist(c *tracked, mask lineset.Mask) {
	for _, p := range c.parts(math.MinInt64, mask) {
		c.edit(p.Onset, func(lines lineset.Set) lineset.Set { return lines.Without(p.Lines) })
	}
}

// reviewTicketMutes releases the muted tickets whose places are still degraded once their silences no longer excuse that.
func (t *Tracker) reviewTicketMutes() {
	for _, c := range t.tickets {
		if c.Lines > 0 && (c.isNew || c.pages) {
			t.muteOpened(c)
		}
		if t.awaitsRelease(c) && slices.ContainsFunc(t.excuses(c.parts(math.MinInt64, all)), t.outlasted) {
			t.mark(c, Mute{})
		}
	}
}

func (t *Tracker) outlasted(e excuse) bool {
	return len(e.Lines.Where(func(line uint32) bool { return t.places.since(t.topology.pool(line), e.due) })) > 0
}
