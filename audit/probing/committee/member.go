package committee

import (
	"cmp"
	"context"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/collector/probe"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

// A member is one collector: its prober's host and transport, and its test.
type member struct {
	c    *Committee
	seat int
	skew time.Duration
	lies bool
	// lossyPath is as in [OwnPath].
	lossyPath bool
	findings  []places.Finding

	prober            *probe.Prober
	detector          *detect.Detector
	success, duration detect.MetricID

	wake    time.Time // when the prober wants its next round
	aimed   bool
	answers []comingAnswer
	tips    []sentTip
	unheard []int // by line, the pings since the last that was answered
	longest []int // the most that there have been
	sent    int   // probes in this window
}

type comingAnswer struct {
	probe.Answer
	at time.Duration
}

func (m *member) report() *fdr.Report {
	c := m.c
	if m.lies && c.Liars.Hide {
		return new(fdr.Report)
	}
	if c.PlacesOnly {
		return &fdr.Report{Places: m.listPlaces()}
	}
	values := m.detector.Close(epoch.Add(c.Now).UnixNano()/int64(Window) - 1)
	if m.lies && c.Liars.Frame {
		values = make([]float64, len(values))
	}
	report := c.jury.Report(values)
	report.Places = m.listPlaces()
	return report
}

func (m *member) Targets() (targets []probe.Target, changed bool) {
	if m.aimed {
		return nil, false
	}
	for line, name := range m.c.names {
		target := probe.Target{Line: name, Address: m.c.address(line, m.c.Now-m.c.Leases.Lag).String(), Seat: m.seat, Seats: m.c.Seats, Coming: m.c.Coming, Pool: m.c.pools[line]}
		target.Accepted = m.c.accepted[line]
		if m.c.StateLimits {
			target.Limit = m.c.Lines[line].StatedLimit()
		}
		if m.c.Measured {
			target.Learnt = probe.Learnt{Rate: m.c.Lines[line].MeasuredLimit(), At: epoch.Unix()}
		}
		targets = append(targets, target)
	}
	m.aimed = true
	return targets, true
}

func (m *member) Now() time.Time { return epoch.Add(m.c.Now + m.skew) }

func (m *member) Take(results []probe.Result) {
	if m.c.PlacesOnly {
		return
	}
	for _, r := range results {
		line, success := m.c.index[r.Line], 1.0
		if r.Lost {
			success = 0
		}
		m.detector.NotePace(r.Line, r.Time, r.Pace)
		if m.detector.Observe(line, m.success, r.Time, success); r.Delay > 0 {
			m.detector.Observe(line, m.duration, r.Time, r.Delay.Seconds())
		}
		if m.c.OnProbe != nil && !m.lies {
			m.c.OnProbe(m.seat, r)
		}
	}
}

func (m *member) Tip(line string) {
	if !m.lies {
		m.c.tip(m.seat, m.c.index[line])
	}
}

func (m *member) Tips() (tips []probe.Tip) {
	for ; len(m.tips) > 0 && m.tips[0].at <= m.c.Now; m.tips = m.tips[1:] {
		tips = append(tips, m.tips[0].Tip)
	}
	return tips
}

func (m *member) Send(number uint64, to netip.AddrPort) error {
	m.sent++
	line := access.LineAt(to.Addr())
	m.unheard[line]++
	m.longest[line] = max(m.longest[line], m.unheard[line])
	if to.Addr() != m.c.address(line, m.c.Now) {
		return nil
	}
	if path := m.c.OwnPath; m.lossyPath && m.c.Now >= path.From && m.c.random.Float64() < path.Loss {
		return nil
	}
	ahead := m.sentJustNow(to.Addr())
	if ahead != nil && m.c.Reordered > 0 && m.c.random.Float64() < m.c.Reordered {
		ahead.Number, number = number, ahead.Number
	}
	if delay, answered := m.c.Lines[line].Ping(m.c.Now); answered {
		if m.unheard[line] = 0; ahead != nil && !m.c.Jittery { // They wait in the same queues.
			delay = ahead.Took
		}
		m.answers = append(m.answers, comingAnswer{probe.Answer{Number: number, From: to.Addr(), Took: delay}, m.c.Now + delay})
	}
	return nil
}

// sentJustNow returns the answer to the last ping that left for an address at this very moment, or nil.
func (m *member) sentJustNow(to netip.Addr) *comingAnswer {
	if n := len(m.answers); n > 0 && m.answers[n-1].From == to && m.answers[n-1].at-m.answers[n-1].Took == m.c.Now {
		return &m.answers[n-1]
	}
	return nil
}

func (m *member) Collect(visit func(probe.Answer)) {
	if m.c.Jittery {
		slices.SortStableFunc(m.answers, func(a, b comingAnswer) int { return cmp.Compare(a.at, b.at) })
	}
	m.answers = slices.DeleteFunc(m.answers, func(a comingAnswer) bool {
		if a.at <= m.c.Now {
			visit(a.Answer)
		}
		return a.at <= m.c.Now
	})
}

func (m *member) Faulty() []string               { return m.c.faulty }
func (*member) Learn(string, probe.Learnt)       {}
func (*member) Reachable(context.Context) bool   { return true }
func (*member) Well(iter.Seq[string]) int        { return 0 }
func (*member) Forget(uint64)                    {}
func (*member) Source(netip.AddrPort) netip.Addr { return netip.IPv6Loopback() }
func (*member) Interface(netip.Addr) string      { return "lo" }
func (*member) Linked(string) bool               { return true }
func (*member) Close()                           {}
