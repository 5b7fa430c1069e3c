// Package committee runs one committee on a made-up access network, in simulated time.
// The members' probers and tests, and the rule that turns their reports into alerts, are the product's own.
package committee

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/audit/trial/jury"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Window is the time between closes.
const Window = 10 * time.Second

const (
	step = 20 * time.Millisecond
	// trip is a tip's way to its owner, or back.
	trip = 30 * time.Millisecond
	// skew is the most that a member's idea of the cluster's time is wrong by.
	skew = 50 * time.Millisecond
)

// epoch is when a run begins.
var epoch = time.Unix(1_800_000_000, 0)

// Liars says what the largest minority does. The zero value is to be honest.
type Liars struct {
	// Hide has them send no probe, and call every line healthy. Frame has them call every line a clear fault.
	Hide, Frame bool
	// Tip has them tip every line as often as is heeded. With Timed, they wait for a harmless burst to begin.
	Tip, Timed bool
	// Ping is how many pings a second one of them sends to each limited modem.
	Ping float64
	// Snatch has one of them ping each limited modem at the moment that it earns an answer, and at no other.
	Snatch bool
	// From is when they begin to tip and ping.
	From time.Duration
}

// Config describes a run.
type Config struct {
	Lines []access.Line
	Seats int
	// Inventory is how many lines the rule allows for, if not just these.
	Inventory int
	Seed      uint64
	Liars     Liars
	Leases    Leases
	NoTips    bool
	// Reordered is the chance that a ping overtakes one that left just before it.
	Reordered float64
	// Jittery gives each ping a delay of its own, so the answers to those that leave together come in any order.
	Jittery bool
	// Every is the members' fixed time between probes, if any. StateLimits has the inventory give each modem's limit.
	Every       time.Duration
	StateLimits bool
	// Measured has the members begin with each modem's limit, as after a restart.
	Measured bool
	// Budgeted is how many members keep to the budget in spite of Every.
	Budgeted int
	// Coming has the members warm up on the lines, as newcomers do before a move.
	Coming bool
	Test   detect.Config
	// Topology has the members test places too. With PlacesOnly they test no lines, which is far quicker.
	Topology   Topology
	PlacesOnly bool
	OwnPath    OwnPath
	// OnFindings, if set, sees those of each honest member at each close.
	OnFindings func([]places.Finding)
	// OnProbe, if set, sees each result of an honest member.
	OnProbe func(seat int, result probe.Result)
}

// A Verdict is what a window says of a line.
type Verdict = jury.Verdict

// The verdicts.
const Healthy, Blind, Alert = jury.Healthy, jury.Blind, jury.Alert

// A Committee is a run in progress.
type Committee struct {
	Config
	// Now is the time since it began.
	Now time.Duration
	// Busiest is the most probes that one member has sent in a window.
	Busiest int
	// Snatched counts the pings of [Liars.Snatch].
	Snatched int
	// Places has the merged e-values of the last window.
	Places []fdr.PlaceCandidate

	names    []string
	index    map[string]int
	members  []*member
	jury     *jury.Jury
	faulty   []string
	unsent   []sentTip     // at the owner
	passAt   time.Duration // when it may next pass them on
	liedAt   [][]time.Duration
	bursting []bool
	pingAt   []time.Duration // the liar's next, by line
	random   *rand.Rand
	pools    []*places.Pool // by line
	tipped   []tippedPool
	accepted []int64 // by line, how often it has been
}

type sentTip struct {
	probe.Tip
	at time.Duration
}

// New returns a committee at its start.
func New(config Config) *Committee {
	c := &Committee{Config: config, index: map[string]int{}, bursting: make([]bool, len(config.Lines)), pingAt: make([]time.Duration, len(config.Lines))}
	for line := range c.Lines {
		c.names = append(c.names, fmt.Sprintf("L%d-%d", c.Seed, line))
		c.index[c.names[line]] = line
		c.liedAt = append(c.liedAt, make([]time.Duration, c.Seats))
	}
	c.accepted = make([]int64, len(c.Lines))
	c.wire()
	c.jury = jury.New(len(c.Lines), c.Seats, cmp.Or(c.Inventory, len(c.Lines)), 0)
	c.random = rand.New(rand.NewPCG(c.Seed, math.MaxUint64))
	for i, seat := range c.random.Perm(c.Seats) {
		m := &member{c: c, seat: seat, skew: time.Duration((2*c.random.Float64() - 1) * float64(skew)), detector: detect.New(c.Test, Window)}
		m.lies = i < (c.Seats-1)/2 && c.Liars != Liars{}
		m.lossyPath = i >= c.Seats-c.OwnPath.Members
		m.unheard, m.longest = make([]int, len(c.Lines)), make([]int, len(c.Lines))
		m.detector.SetLines(c.names)
		m.success, _ = m.detector.Metric(probe.SuccessMetric)
		m.duration, _ = m.detector.Metric(probe.DurationMetric)
		every := c.Every
		if i < c.Budgeted {
			every = 0
		}
		m.prober = must.Get(probe.New(probe.Config{
			Method: probe.ICMP, Every: every, Probing: detect.ProbingOf(c.Test), Host: m, Places: m, Transport: m,
			Logger: slog.New(slog.DiscardHandler), Go: func(f func()) { f() },
		}))
		c.members = append(c.members, m)
	}
	return c
}

// Next runs to the next close, and returns each line's verdict.
func (c *Committee) Next() []Verdict {
	for end := c.Now + Window; c.Now < end; {
		c.Now += step
		c.announce()
		c.lie()
		c.passTips()
		for _, m := range c.members {
			if now := epoch.Add(c.Now); (!m.lies || !c.Liars.Hide) && !m.wake.After(now) {
				m.wake = m.prober.Round(context.Background(), now)
			}
		}
	}
	reports := make([]*fdr.Report, c.Seats)
	for _, m := range c.members {
		c.Busiest, m.sent, reports[m.seat] = max(c.Busiest, m.sent), 0, m.report()
	}
	if len(c.tipped) > 0 {
		c.Places = c.jury.Places(reports)
	}
	verdicts := c.jury.Decide(reports)
	c.faulty = nil
	for line, verdict := range verdicts {
		if verdict == Alert {
			c.faulty = append(c.faulty, c.names[line])
		}
	}
	return verdicts
}

// Accept tells the members' probers that the operator has accepted the first so many lines.
func (c *Committee) Accept(lines int) {
	for line := range lines {
		c.accepted[line]++
	}
	for _, m := range c.members {
		m.aimed = false
	}
}

// Warm returns the share of the lines that answer whose delay the first member has learnt.
func (c *Committee) Warm() float64 {
	warm, answering := 0.0, 0.0
	for line := range c.Lines {
		if !c.Lines[line].Mute {
			answering++
		}
		for _, s := range c.members[0].detector.Survey(line) {
			if s.Name == probe.DurationMetric && !s.Learning() {
				warm++
			}
		}
	}
	return warm / answering
}

// passTips is the owner's part.
func (c *Committee) passTips() {
	if len(c.unsent) == 0 || c.Now < c.passAt || c.Now < c.unsent[0].at {
		return
	}
	for _, tip := range c.unsent {
		for _, m := range c.members {
			if !m.lies || !c.Liars.Hide {
				m.tips = append(m.tips, sentTip{tip.Tip, c.Now + trip})
			}
		}
	}
	c.unsent, c.passAt = nil, c.Now+wire.TipsEvery
}

func (c *Committee) tip(seat, line int) {
	if !c.NoTips {
		c.unsent = append(c.unsent, sentTip{probe.Tip{Line: c.names[line], Seat: seat}, c.Now + trip})
	}
}

// lie has the liars tip and ping. They know how often a tip is heeded, and leave time for each to have its full effect.
func (c *Committee) lie() {
	if c.Now < c.Liars.From || !c.Liars.Tip && c.Liars.Ping == 0 && !c.Liars.Snatch {
		return
	}
	if c.Liars.Tip {
		c.tipPlaces()
	}
	for line := range c.Lines {
		l := &c.Lines[line]
		for next := &c.pingAt[line]; c.Liars.Ping > 0 && l.Modem.Rate > 0 && *next < c.Now; {
			l.Ping(max(*next, c.Now-step))
			*next = max(*next, c.Now-step) + time.Duration(c.random.ExpFloat64()/c.Liars.Ping*float64(time.Second))
			l.Pings--
		}
		if c.Liars.Snatch {
			c.Snatched += l.Drain(c.Now)
		}
		began := l.Bursting(c.Now) && !c.bursting[line]
		c.bursting[line] = l.Bursting(c.Now)
		if !c.Liars.Tip || c.Liars.Timed && !began || !c.Liars.Timed && (c.Now/step+time.Duration(line))%(2*Window/step) != 0 {
			continue
		}
		for _, m := range c.members {
			if next := &c.liedAt[line][m.seat]; m.lies && c.Now >= *next {
				*next = c.Now + probe.TipEvery(c.Seats)
				c.tip(m.seat, line)
				break
			}
		}
	}
}
