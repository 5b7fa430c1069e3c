package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/incident"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/sim/world"
	"github.com/quorvet/quorvet/internal/wire"
)

// judges score each policy on the same windows.
type judges []*judge

func newJudges(s *story, epoch *placement.Epoch) (all judges) {
	add := func(name string, vary func(*incident.Policy)) {
		policy := incident.DefaultPolicy()
		vary(&policy)
		all = append(all, &judge{
			name: name, story: s, epoch: epoch, outcomes: make([]outcome, len(s.causes)),
			paging: map[incident.ID]bool{}, tracker: incident.NewTracker(policy, wire.Schedule{Window: 10 * time.Second}),
		})
	}
	add("shipped", func(*incident.Policy) {})
	for _, persist := range []int{1, 2, 3, 5} {
		add(fmt.Sprintf("%d of 6", persist), func(p *incident.Policy) { p.Persist = persist })
	}
	add("fitful apart", func(p *incident.Policy) { p.GatherFitful = false })
	return all
}

func (all judges) see(records []*wire.Record) error {
	var group errgroup.Group
	for _, j := range all {
		group.Go(func() error {
			for _, record := range records {
				if err := j.see(record); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

type judge struct {
	name    string
	story   *story
	epoch   *placement.Epoch
	tracker *incident.Tracker

	outcomes []outcome // by cause

	paging    map[incident.ID]bool
	untrueIDs []incident.ID

	opened, chronic, pages, untruePages int
	events, windows, commits            int
	busy                                time.Duration
}

// outcome is what became of one cause.
type outcome struct {
	signs     []int64 // the windows in which it alerted or was blind, until it had an incident
	found     int64   // the window that gave it one
	incidents []incident.ID
}

func (j *judge) see(record *wire.Record) error {
	start := time.Now()
	changes, err := j.tracker.Step(record, j.epoch)
	j.busy += time.Since(start)
	j.windows++
	j.commits += min(1, len(changes))

	for n, c := range j.story.causes {
		if c.active(record.Window) {
			j.follow(c, &j.outcomes[n], record, changes)
		}
	}
	for _, change := range changes {
		j.count(change, record.Window)
	}
	return err
}

// own reports whether a line's trouble can only be this cause's doing.
func (j *judge) own(c cause, line uint32) bool {
	if !c.holds(line) {
		return false
	}
	_, broken := j.story.broken.Find(line)
	return !broken
}

func (j *judge) follow(c cause, o *outcome, record *wire.Record, changes []incident.Change) {
	if o.found == 0 && (c.cut() || slices.ContainsFunc(record.Alerts, func(a wire.Alert) bool { return j.own(c, a.Line) })) {
		o.signs = append(o.signs, record.Window)
	}
	for _, change := range changes {
		id := change.Incident.ID
		if change.Incident.State == incident.Merged {
			o.incidents = slices.DeleteFunc(o.incidents, func(other incident.ID) bool { return other == id })
		} else if !slices.Contains(o.incidents, id) && slices.ContainsFunc(change.Joined, func(line uint32) bool { return j.own(c, line) }) {
			o.incidents = append(o.incidents, id)
			if o.found == 0 {
				o.found = record.Window
			}
		}
	}
}

// count calls an incident false if it opens on no line that is truly in trouble.
func (j *judge) count(change incident.Change, window int64) {
	i := change.Incident
	j.events += len(change.Events)
	opens := slices.Contains(change.Events, incident.EventOpened)
	if opens {
		j.opened++
		caused := slices.ContainsFunc(j.story.causes, func(c cause) bool {
			return c.active(window) && slices.ContainsFunc(change.Joined, c.holds)
		})
		broken := i.Kind == incident.Fault && slices.ContainsFunc(change.Joined, func(line uint32) bool {
			_, broken := j.story.broken.Find(line)
			return broken
		})
		if !caused && broken {
			j.chronic++
		} else if !caused {
			j.untrueIDs = append(j.untrueIDs, i.ID)
		}
	}
	paged := j.paging[i.ID]
	if j.paging[i.ID] = i.Paging(); i.Paging() && !paged {
		j.pages++
		if slices.Contains(j.untrueIDs, i.ID) {
			j.untruePages++
		}
	}
}

// class sums up the causes of one kind that showed any sign.
type class struct {
	total, found int
	worst        int64 // windows from the first sign to the incident
}

func (c *class) add(o outcome) {
	c.total++
	if o.found != 0 {
		c.found++
		c.worst = max(c.worst, o.found-o.signs[0])
	}
}

func (c class) String() string { return fmt.Sprintf("%d/%d +%ds", c.found, c.total, 10*c.worst) }

func (all judges) print(w io.Writer) {
	fmt.Fprintln(w, "policy\tincidents\tfalse\talways broken\tpages\tfalse pages\tclear\tweak, steady\tweak, fitful\tcuts\tsplit\tevents\tcommits\tstep")
	for _, j := range all {
		var clear, steady, fitful, cuts class
		split := 0
		for n, c := range j.story.causes {
			switch o := j.outcomes[n]; {
			case len(o.signs) == 0:
			case c.cut():
				cuts.add(o)
			case c.Shift == world.ClearShift:
				clear.add(o)
			case o.signs[len(o.signs)-1]-o.signs[0] == int64(len(o.signs)-1) && (o.found != 0 || len(o.signs) >= 6):
				steady.add(o)
			default:
				fitful.add(o)
			}
			if len(j.outcomes[n].incidents) > 1 {
				split++
			}
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t%v\n", j.name, j.opened, len(j.untrueIDs), j.chronic, j.pages, j.untruePages,
			clear, steady, fitful, cuts, split, j.events, j.commits, (j.busy / time.Duration(j.windows)).Round(10*time.Microsecond))
	}
}
