package detect

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
)

// The stated null, unless the config says otherwise.
const (
	defaultAllowed = 0.01
	defaultBurst   = 250 * time.Millisecond
	// looseShare takes the place of defaultAllowed where no tolerance is stated.
	looseShare = 0.15
	// congestion is how long a loss ratio may harmlessly stay off its baseline.
	congestion = 5 * time.Second
	// linkAllowed makes one reading of a link that is down a clear fault.
	linkAllowed = 1e-15
)

// The checks that a series may have: its baseline on either side, and a limit.
const (
	high = iota
	low
	limit
	checks
)

// signs mirror the low side, so that larger is always worse.
var signs = [...]float64{high: 1, low: -1}

// A metric holds the series of all the lines, and the noise that they have in common.
type metric struct {
	name      string
	named     bool   // by a profile or exactly by the config: it takes no place
	companion string // the metric whose 0 voids a sample of this one, if any
	config    profile.Meaning
	role      role
	// sides are those on which the baseline is tested. A metric that is only up or down has none.
	sides               []int
	counterName, status bool
	likelyGauge         bool
	physical            bool // its name is that of a measurement, and not of a count
	quantity            quantity
	liveness            liveness
	declared, settled   bool // as its config says, which is too large to ask in every test
	plain               bool // see series_plain.go
	due                 bool // see verdict_due.go
	revised             bool // see revise
	worded              bool // it has come as words
	openScale           bool // it is a loss, and nothing has settled whether it runs to 1 or to 100
	result              bool // it is a probe's result code
	volume              bool // its name is that of traffic
	aimsAtZero          bool // 0 is a good level, as it is for a cable's power in dBmV
	probeTime           bool // it is the time that a probe took
	setup               bool // it is the time that a ping took to set up, or 0 if that failed

	vocabulary vocabulary // by its config, so a metric that is defined anew has none

	total int // which of a prober's totals it is, or -1

	// By slot: see series_index.go.
	series        table
	bindings      []binding
	rank          int  // only while baselines of version 6 are read: see joinRanks
	several       bool // some line has more than one
	anyQuestioned bool // some binding was, in the last window

	shelf      shelf
	undo       undo
	savedUnder *terms // only while baselines are read, from version 8 on

	tails  [2]tails
	scaled [2]tails // see weigh_scale.go
	common
	reorderedIn                               int64 // the last window to get a sample that was older than its series' newest
	doubled, warnedOfDoubles                  bool  // see read_doubled.go
	warned, warnedOfKind, warnedOfStop, shown bool
}

func (d *Detector) newMetric(name string) *metric { return d.defineMetric(name, false) }

func (d *Detector) defineMetric(fullName string, revised bool) *metric {
	config := d.meaning(fullName)
	if revised && config.Stated.Scale == 0 {
		config = config.Revised()
	}
	m := &metric{name: fullName, config: config, named: config.Key == fullName || config.Profile != "", role: roleOf(config)}
	m.companion, m.setup = companionOf(fullName, config.Stem), strings.Contains(config.Stem, probeSetup)
	m.probeTime, m.volume = strings.Contains(fullName, probeDuration), volumeName.MatchString(fullName)
	m.aimsAtZero = config.Signed || config.Bad == Low && strings.Contains(profile.Fold(fullName), "dbmv")
	m.revised, m.openScale = revised, !revised && config.Measures == profile.Loss && config.Stated.Scale == 0
	m.due = config.Due()
	m.counterName, m.likelyGauge, m.physical = config.LikelyCounter, config.LikelyGauge, config.Physical
	m.quantity, m.status = quantities[config.Measures], config.Measures == profile.Code
	m.liveness, m.result = livenessOf(m.role, m.quantity), config.Measures == profile.Result || config.Measures == profile.PollError
	switch m.total = totalOf(fullName); {
	case m.setup, m.total == pings, config.Measures == profile.Cause: // These say nothing of a line by themselves.
		m.config.Kind, m.config.Limit = Gauge, nil
	case m.role == success || m.role == linkState:
	case m.config.Bad == High, m.config.Bad == "" && m.result: // A code of 0 is never a fault.
		m.sides = []int{high}
	case m.overloads():
		m.sides = []int{low, high}
	case m.config.Bad == Low:
		m.sides = []int{low}
	default:
		m.sides = []int{high, low}
	}
	m.declared, m.settled = m.config.Declared(), m.config.Settled()
	m.plain = m.takesPlain()
	m.advance()
	return m
}

// overloads reports whether a signal is the better for being stronger, but only up to a level.
func (m *metric) overloads() bool {
	return m.config.Overload != 0 && m.config.Bad == Low && m.quantity == decibels
}

// twoSided reports whether neither direction is an improvement.
func (m *metric) twoSided() bool { return len(m.sides) == 2 && !m.overloads() }

func (m *metric) limited() bool { return m.role != noRole || m.config.Limit != nil }

// pastLimit returns how much of a sample is past the limit, from 0 to 1.
func (m *metric) pastLimit(v float64) float64 {
	if m.role != noRole {
		return m.failure(v)
	}
	return oneIf(signs[m.sides[0]]*(v-*m.config.Limit) > 0 || noReading(v))
}

// oneProbe is the loss of one probe in twenty, in the metric's units.
func (m *metric) oneProbe() float64 { return 0.05 / m.failure(1) }

// allowed returns the share of a healthy line's samples that may be bad.
func (m *metric) allowed() float64 {
	if m.config.Allowed == 0 && m.role == linkState {
		return linkAllowed
	}
	return cmp.Or(float64(m.config.Allowed), defaultAllowed)
}

func (m *metric) burst() time.Duration { return cmp.Or(m.config.Burst, defaultBurst) }

// law returns the null of a check, for a series with a share of bad samples and so many nanoseconds between them.
func (m *metric) law(check int, share float64, interval float32) law {
	if check == limit && m.pooled() { // The share is of spans, and a slow poll holds several.
		share = max(share, min(share*float64(interval)/float64(m.config.Span), defaultAllowed))
	}
	lasts := 0.0
	burst := float64(m.burst())
	if check != limit && m.role != noRole {
		burst = max(burst, float64(congestion))
	}
	if float64(interval) < 40*burst {
		lasts = math.Exp(-float64(interval) / burst)
	}
	habits := &m.habits[check]
	null := law{calm: share, near: max(share, habits.near), bursting: min(max(share+(1-share)*lasts, habits.stay), 0.999)}
	if check != limit && !m.stated() { // Nothing says that scattered samples outside the bound do harm.
		null[calm], null[near] = max(null[calm], looseShare), max(null[near], 2*looseShare)
	}
	return null
}

// Once its tails have seen enoughSamples, a metric's series take turns of
// turnLength windows to teach them, about teachers at a time. The rest cost much less.
const (
	enoughSamples = 1e6
	teachers      = 400
	turnLength    = 64
)

func (m *metric) turns() int64 {
	if max(m.tails[high].Samples, m.tails[low].Samples) < enoughSamples {
		return 1
	}
	return int64(1 + m.series.len()/teachers)
}
