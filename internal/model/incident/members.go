package incident

import (
	"cmp"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// tracked is an incident with its lines. Lines always counts the cohorts, and no cohort is empty.
type tracked struct {
	Incident
	site    site
	cohorts []Cohort    // oldest first
	ever    lineset.Set // it misses the lines that joined in this window
	// silenced says that its lines are. An incident without lines takes silenced ones or others.
	silenced bool
	survey   surveying
	muted    Mute
	pending
}

// pending is what the present window has done to an incident so far.
type pending struct {
	isNew     bool
	back      bool                  // it has been reopened
	pages     bool                  // it was resolved, and is live again
	widened   bool                  // its page stands for a wider place from now on
	moved     bool                  // its scope has changed
	whole     bool                  // its place was found to have one cause
	ample     bool                  // with enough lines for a page
	paused    bool                  // its lines were found to be blind because they work again
	again     bool                  // its trouble has another cause, or has shown for the first time since a restore or a long outage
	learnt    bool                  // its Causes have grown
	reason    wire.Reason           // its new one, if its lines have shifted to another cause
	confirmed bool                  // its Confirmed has changed
	before    map[int64]lineset.Set // the cohorts that changed, as they were
	heirs     lineset.Set           // the lines that are no news to it, such as those that it has taken back under new ids
	lent      []part                // the lines of rules' pages that count for it (lent.go)
	redated   []int64               // the onsets that have proved to be too late (onsets.go)
	events    []EventType
}

func (c *tracked) note(event EventType) {
	if !slices.Contains(c.events, event) {
		c.events = append(c.events, event)
	}
}

// part is some lines of one incident, or of none, with one onset.
type part struct {
	from *tracked
	Cohort
}

func (p part) with(lines lineset.Set) part { return part{p.from, Cohort{p.Onset, lines}} }

// parts returns those of an incident's lines that a mask has, and whose onset is after a window.
func (c *tracked) parts(after int64, mask lineset.Mask) (parts []part) {
	for _, cohort := range c.cohorts {
		if cohort.Onset <= after {
			continue
		}
		if lines := cohort.Lines.In(mask); len(lines) > 0 {
			parts = append(parts, part{c, Cohort{cohort.Onset, lines}})
		}
	}
	return parts
}

func all(int) uint64 { return ^uint64(0) }

// count returns how many of its lines a mask has.
func (c *tracked) count(mask lineset.Mask) (n int) {
	for _, cohort := range c.cohorts {
		n += cohort.Lines.CountIn(mask)
	}
	return n
}

// move gives some lines to an incident, or to none.
func (t *Tracker) move(to *tracked, parts ...part) {
	var joining []Cohort
	for _, p := range parts {
		if p.from == to || len(p.Lines) == 0 {
			continue
		}
		if p.from != nil {
			p.from.edit(p.Onset, func(lines lineset.Set) lineset.Set { return lines.Without(p.Lines) })
		}
		if to == nil {
			t.held.Exclude(p.Lines)
			continue
		}
		if to.site != to.Scope.site() { // Its lines were moved while it was recovering.
			t.relocate(to, to.site, p.Lines.First())
		}
		t.reopen(to)
		t.held.Include(p.Lines)
		to.unlend(p.Lines)
		to.silenced = t.silenced.Has(p.Lines.First())
		joining = append(joining, p.Cohort)
	}
	// Each edit copies a cohort, and a storm can take in thousands of parts.
	slices.SortFunc(joining, func(a, b Cohort) int { return cmp.Compare(a.Onset, b.Onset) })
	for len(joining) > 0 {
		same := 1
		for same < len(joining) && joining[same].Onset == joining[0].Onset {
			same++
		}
		to.edit(joining[0].Onset, LinesOf(joining[:same]).Union)
		joining = joining[same:]
	}
}

// edit changes the lines of one cohort.
func (c *tracked) edit(onset int64, change func(lineset.Set) lineset.Set) {
	at, found := slices.BinarySearchFunc(c.cohorts, onset, func(c Cohort, onset int64) int { return cmp.Compare(c.Onset, onset) })
	if !found {
		c.cohorts = slices.Insert(c.cohorts, at, Cohort{Onset: onset})
	}
	was := c.cohorts[at].Lines
	if c.before == nil {
		c.before = map[int64]lineset.Set{}
	}
	if _, edited := c.before[onset]; !edited {
		c.before[onset] = was
	}
	c.cohorts[at].Lines = change(was)
	if c.Lines += c.cohorts[at].Lines.Len() - was.Len(); len(c.cohorts[at].Lines) == 0 {
		c.cohorts = slices.Delete(c.cohorts, at, at+1)
	}
}

// difference returns what the present window has done to the incident's lines.
func (c *tracked) difference() (change Change) {
	if c.before == nil {
		return change
	}
	var left []Cohort
	cohorts := c.cohorts
	for _, onset := range slices.Sorted(maps.Keys(c.before)) {
		for len(cohorts) > 0 && cohorts[0].Onset < onset {
			cohorts = cohorts[1:]
		}
		var now lineset.Set
		if len(cohorts) > 0 && cohorts[0].Onset == onset {
			now = cohorts[0].Lines
		} else if c.gathers() || slices.Contains(c.redated, onset) {
			change.Forget = append(change.Forget, onset)
		}
		if joined := now.Without(c.before[onset]); len(joined) > 0 {
			change.Joined = append(change.Joined, Cohort{onset, joined})
		}
		left = append(left, Cohort{onset, c.before[onset].Without(now)})
	}
	change.Left = LinesOf(left).Without(change.Gained())
	return change
}
