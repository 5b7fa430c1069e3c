package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// judges score each policy on the same windows.
type judges []*judge

func newJudges(s *story, epoch *placement.Epoch, compare bool, lag int64) (all judges) {
	enter := func(name string, t tracker) {
		all = append(all, &judge{
			name: name, story: s, epoch: epoch, lag: lag, troubled: map[incident.ID]int{}, outcomes: make([]outcome, len(s.causes)),
			pager: pager{}, tracker: t,
		})
	}
	add := func(name string, vary func(*incident.Policy)) {
		policy := incident.DefaultPolicy()
		vary(&policy)
		enter(name, incident.NewTracker(policy, schedule))
	}
	for _, d := range designs {
		enter(d.name, d.start())
	}
	if !compare {
		return all
	}
	for _, persist := range []int{1, 2, 3, 4, 5} {
		add(fmt.Sprintf("%d of 6 only", persist), func(p *incident.Policy) { p.Persist, p.Recur = persist, 6 })
	}
	add("2 with pauses", func(p *incident.Policy) { p.Recur, p.FalsePerDay = 2, 1000 })
	add("3 of 6, or with pauses", func(p *incident.Policy) { p.Persist = 3 })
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
	tracker tracker
	lag     int64 // windows by which a poll may trail the truth

	outcomes []outcome // by cause

	pager    pager
	troubled map[incident.ID]int // how many of the lines that joined were truly in trouble

	opened, untrue, chronic, pages, untruePages int
	events, windows, commits                    int
	busy                                        time.Duration
}

// outcome is what became of one cause.
type outcome struct {
	signs     []int64 // the windows in which it alerted or was blind, until it had an incident
	found     int64   // the window that gave it one
	gathered  bool    // the first was the summary
	incidents []incident.ID
}

func (j *judge) see(record *wire.Record) error {
	start := time.Now()
	changes, err := j.tracker.Step(incident.Window{Record: record}, j.epoch)
	j.busy += time.Since(start)
	j.windows++
	j.commits += min(1, len(changes))

	for n, c := range j.story.causes {
		if j.shows(c, record.Window) {
			j.follow(c, &j.outcomes[n], record, changes)
		}
	}
	for _, change := range changes {
		j.count(change, record.Window)
	}
	return err
}

// shows reports whether a cause may be seen in a window.
func (j *judge) shows(c cause, window int64) bool { return c.Start <= window && window < c.End+j.lag }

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
		} else if !slices.Contains(o.incidents, id) && slices.ContainsFunc(change.Gained().IDs(), func(line uint32) bool { return j.own(c, line) }) {
			o.incidents = append(o.incidents, id)
			if o.found == 0 {
				o.found, o.gathered = record.Window, change.Incident.Scope.Level == incident.LevelNetwork
			}
		}
	}
}

// count calls an incident false if it opens on no line that is truly in
// trouble, and a page false if too few of its lines are.
func (j *judge) count(change incident.Change, window int64) {
	i := change.Incident
	j.events += len(change.Events)
	caused, broken := 0, 0
	for _, line := range change.Gained().IDs() {
		if slices.ContainsFunc(j.story.causes, func(c cause) bool { return j.shows(c, window) && c.holds(line) }) {
			caused++
		} else if _, is := j.story.broken.Find(line); is && i.Kind == incident.Fault {
			broken++
		}
	}
	j.troubled[i.ID] += caused + broken
	if slices.Contains(change.Events, incident.EventOpened) {
		j.opened++
		if caused == 0 && broken > 0 {
			j.chronic++
		} else if caused == 0 {
			j.untrue++
		}
	}
	if j.pager.pages(change) {
		j.pages++
		if 2*j.troubled[i.ID] < incident.DefaultPolicy().PageLines {
			j.untruePages++
		}
	}
}

// class sums up the causes of one kind that showed any sign.
type class struct {
	total, found, prompt int   // prompt ones had an incident within a minute of their first sign
	worst                int64 // windows from the first sign to the incident
}

func (c *class) add(o outcome) {
	c.total++
	if o.found == 0 {
		return
	}
	delay := o.found - o.signs[0]
	c.found, c.worst = c.found+1, max(c.worst, delay)
	if delay <= 6 {
		c.prompt++
	}
}

func (c class) String() string {
	return fmt.Sprintf("%d/%d/%d +%ds", c.prompt, c.found, c.total, 10*c.worst)
}

func (all judges) print(w io.Writer) {
	fmt.Fprintln(w, "Causes are counted as: with an incident within a minute / with one at all / that showed, and the longest wait.")
	fmt.Fprintln(w, "policy\tincidents\tfalse\talways broken\tpages\tfalse pages\tclear\tweak, steady\tweak, fitful\tcuts\tin summary\tsplit\tevents\tcommits\tstep")
	for _, j := range all {
		var clear, steady, fitful, cuts class
		gathered, split := 0, 0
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
			if j.outcomes[n].gathered {
				gathered++
			}
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\t%d\t%d\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t%d\t%v\n", j.name, j.opened, j.untrue, j.chronic, j.pages, j.untruePages,
			clear, steady, fitful, cuts, gathered, split, j.events, j.commits, (j.busy / time.Duration(j.windows)).Round(10*time.Microsecond))
	}
}
