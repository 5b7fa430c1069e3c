// Package check holds a record against Quorvet's promises. It is written from
// the documents, and imports nothing of the product: not its merge, its state
// or its digest.
package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/audit/record"
)

// Rule is one thing that a record must satisfy. Its number is the promise's.
type Rule string

// The rules. audit/README.md explains each.
const (
	SameBytes    Rule = "1 same-bytes"
	Chain        Rule = "1 chain"
	Kept         Rule = "1 kept"
	Majority     Rule = "2 majority"
	InOrder      Rule = "2 in-order"
	Latest       Rule = "2 latest"
	FalseAlerts  Rule = "3 false-alerts"
	Admitted     Rule = "3 admitted"
	Decided      Rule = "4 decided"
	NotEarly     Rule = "4 not-early"
	TrueLabel    Rule = "4 true-label"
	Readable     Rule = "4 readable"
	NotDeferred  Rule = "4 not-deferred"
	NotInvented  Rule = "4 not-invented"
	NotHidden    Rule = "5 not-hidden"
	LateNamed    Rule = "5 late-named"
	WeakFound    Rule = "5 weak-found"
	BlindNamed   Rule = "6 blind-named"
	NotBlinded   Rule = "6 not-blinded"
	NotHeld      Rule = "7 not-held"
	NotUndone    Rule = "not-undone"
	Finishes     Rule = "finishes"
	Paged        Rule = "paged"
	Explained    Rule = "explained"
	NotFramed    Rule = "not-framed"
	SameEvents   Rule = "same-events"
	Confirmed    Rule = "confirmed"
	Withdrawn    Rule = "withdrawn"
	Seated       Rule = "seated"
	Reached      Rule = "reached"
	Spread       Rule = "spread"
	WholePorts   Rule = "whole-ports"
	SitesApart   Rule = "sites-apart"
	SafeToStop   Rule = "safe-to-stop"
	NoElection   Rule = "no-election"
	EditTaken    Rule = "edit-taken"
	EditKept     Rule = "edit-kept"
	Atomic       Rule = "atomic"
	InForce      Rule = "in-force"
	Addressed    Rule = "addressed"
	Rekeyed      Rule = "rekeyed"
	StaysLost    Rule = "stays-lost"
	ClockNamed   Rule = "clock-named"
	Recovers     Rule = "recovers"
	WholeRecord  Rule = "whole-record"
	ProcessLives Rule = "process-lives"
)

// The promises' numbers.
const (
	deadline   = 15 * time.Second
	cutoff     = 10 * time.Second
	clearP     = 1e-12
	alpha      = 0.05
	fdpWindows = 200
	// labelling is the time allowed between the commit of a set and that of its label.
	labelling = time.Second
	// patience is how long an aggregator may take to serve.
	patience = 20 * time.Second
)

// Violation is one breach of a rule.
type Violation struct {
	Rule   Rule
	Window int64
	Detail string
}

type checker struct {
	*record.Record
	// slack is how far the clocks of the record and the cluster may differ.
	slack     time.Duration
	timeline  timeline
	windows   map[int64]*window
	sightings map[int64]*[stages]sighting
	// missed has the windows whose late lists an outage may have taken out of turn.
	missed map[int64]bool
	// comingBack has those at whose close some collectors may have been away.
	comingBack map[int64]bool
	// founded has the first inventory, and edits those that may have been made since, by line.
	founded map[string]record.Row
	edits   map[string][]*edit
	result  Result
}

// Check judges a record. slack is how far apart the clocks of the recorders,
// the list of faults and the cluster may be.
func Check(r *record.Record, slack time.Duration) Result {
	c := &checker{
		Record: r, slack: slack, timeline: newTimeline(r),
		windows: map[int64]*window{}, sightings: map[int64]*[stages]sighting{},
	}
	c.collectWindows(c.checkBytes())
	c.checkRestores()
	c.collectKept()
	c.collectAddenda()
	c.collectEdits()
	epochs, reports := c.epochs(), map[int64][]record.Report{}
	for _, report := range c.Reports {
		reports[report.Window] = append(reports[report.Window], report)
	}
	c.findMissed(epochs, reports)
	c.checkRegions(epochs)
	c.checkSites()
	c.checkExports()
	c.checkAddresses(epochs)
	c.checkOrder()
	c.checkLateChain()
	c.checkSweep()
	c.checkEvents()
	c.checkChanges()
	c.checkSettings()
	c.checkTasks()
	c.checkWithdrawals()
	c.checkPagers()
	c.checkOutagePages()
	c.checkExplanations()
	c.checkRecovery()
	for number := c.First; number <= c.Last; number++ {
		w := c.windows[number]
		if c.lost(number, recordStage) {
			c.result.Lost++
		}
		if c.lost(number, recordStage) && (w == nil || w.blind == nil) {
			continue
		} else if w == nil {
			c.fail(Decided, number, "no replica ever showed it")
			continue
		}
		c.checkChain(w)
		c.checkSet(w)
		c.checkAnnex(w)
		c.checkLate(w)
		c.checkTiming(w)
		c.checkBacklog(w)
		c.checkInForce(w, epochs[w.Epoch], reports[number])
		if c.probed() {
			c.checkOutages(w)
		} else {
			c.checkHeld(w, epochs[w.Epoch], reports[number])
			c.checkEvidence(w, epochs[w.Epoch], reports[number])
		}
	}
	c.count(len(epochs))
	if c.result.Windows == 0 {
		c.fail(WholeRecord, 0, "the record has no window")
	} else if c.result.Windows >= fdpWindows && c.result.MeanFDP() > alpha {
		c.fail(FalseAlerts, 0, "the mean FDP is %.4f", c.result.MeanFDP())
	}
	return c.result
}

func (c *checker) fail(rule Rule, window int64, format string, args ...any) {
	detail := fmt.Sprintf(format, args...)
	if window != 0 {
		detail = fmt.Sprintf("window %d (closed %v): %s", window, c.Close(window), detail)
	}
	c.result.Violations = append(c.result.Violations, Violation{rule, window, detail})
}

// failOnce is fail for a breach that would be found again in each window.
func (c *checker) failOnce(rule Rule, window int64, format string, args ...any) {
	if !c.result.Broke(rule) {
		c.fail(rule, window, format, args...)
	}
}

// count notes how much was put to the test.
func (c *checker) count(epochs int) {
	r := &c.result
	r.Reports, r.Reads, r.Epochs, r.Faults = len(c.Reports), len(c.Reads), epochs, map[string]int{}
	for _, f := range c.Faults {
		if f.Name != record.Stopping && !strings.HasPrefix(f.Name, record.CutOff) {
			r.Faults[f.Name]++
		}
		if f.Leader && f.Separates() && c.inFlight(f.Start) {
			r.LeaderInFlight++
		}
	}
}

// inFlight reports whether the last window to close before t was not yet committed then.
func (c *checker) inFlight(t record.Time) bool {
	w := c.windows[c.LastClosed(t)]
	return w != nil && w.decided() > t
}

// checkRecovery wants every aggregator to serve soon after the last fault is
// undone. Otherwise a cluster could excuse its deferrals by never recovering.
func (c *checker) checkRecovery() {
	ends := []record.Time{c.Close(c.First)}
	for _, f := range c.Faults {
		ends = append(ends, f.End)
	}
	for _, from := range ends {
		to := from.Add(patience)
		disturbed := slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
			// An aggregator that is yet to be added, or has gone for good, disturbs nothing.
			return f.Start > ends[0] && f.End != record.Never && f.Start < to && f.End > from && (f.Separates() || f.Effect == record.Slow) && !c.losesSite(f)
		})
		if disturbed || to > c.Close(c.Last) {
			continue
		}
		for replica := range c.Aggregators {
			if !c.timeline.down(replica, to) && !c.timeline.leaves(replica, to) && !c.atLostSite(replica, from, to) && !c.timeline.recoveredWithin(replica, from, to) {
				c.fail(Recovers, 0, "aggregator %d did not serve within %v of %v", replica, patience, from)
			}
		}
	}
}
