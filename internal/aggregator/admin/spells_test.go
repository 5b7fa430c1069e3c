//go:build integration

package admin_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/sim/telemetry"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The feed goes by the clock, so a drill now and then meets a spell of a healthy line's noise.
// That makes the line blind beside members that are warming up, and can just after a move.

// A whole drill may excuse so many lines for the first reason, and for the second.
const mostContested, mostSpelled = 3, 1

// spelledLines are those whose own noise has excused their blindness.
type spelledLines struct{ contested, others []string }

// admit adds a line to a list that has room, and reports whether it is listed.
func admit(list *[]string, line string, most int) bool {
	if len(*list) < most && !slices.Contains(*list, line) {
		*list = append(*list, line)
	}
	return slices.Contains(*list, line)
}

// wronglyBlind returns the blind lines that nothing explains.
func (d *drill) wronglyBlind(w *client.Window) []string {
	return slices.DeleteFunc(d.warmedUp(w, d.unexplained(w)), func(line string) bool {
		_, faulty := d.faults.Load(line)
		_, broken := d.broken.Load(line)
		_, silent := d.silent.Load(line)
		switch {
		case faulty || broken || silent || d.slow.on.Load():
			return false
		case !hasSpell(must.Get(strconv.Atoi(strings.TrimPrefix(line, "line-"))), w.Number):
			return false
		case d.sent.contest(line, d.reportsOn(w), d.perLine):
			return admit(&d.spelled.contested, line, mostContested)
		}
		return unjudged(line, d.reportsOn(w), d.perLine) && admit(&d.spelled.others, line, mostSpelled)
	})
}

// unjudged reports whether a line is blind by fdr's stated rule: some members have no data, and are a majority with those that find it odd.
func unjudged(line string, reports []sentReport, seats int) bool {
	var none, odd int
	for _, r := range reports {
		switch position := slices.Index(r.duty.Lines, line); {
		case position < 0:
		case r.findsOdd(position):
			odd++
		case slices.Contains(r.NoData, uint32(position)):
			none++
		}
	}
	return none > 0 && 2*(none+odd) > seats
}

func (r sentReport) findsOdd(position int) bool {
	at := slices.Index(r.Lines, uint32(position))
	return at >= 0 && r.P[at] >= must.Get(fdr.ParseP(r.duty.Cut))
}

func TestASpellExcusesOnlyWhatTheReportsMakeBlind(t *testing.T) {
	well := sentReport{duty: &wire.Duty{Lines: []string{"line-0"}, Cut: 0.001}}
	none, odd := well, well
	none.NoData, odd.Lines, odd.P = []uint32{0}, []uint32{0}, []fdr.P{fdr.Strong}
	for i, c := range []struct {
		reports []sentReport
		blind   bool
	}{
		{[]sentReport{none, none, none, well, well}, true},
		{[]sentReport{none, odd, odd, well, well}, true},
		{[]sentReport{none, none, well}, false},
		{[]sentReport{odd, odd, odd, odd, odd}, false},
	} {
		if unjudged("line-0", c.reports, 5) != c.blind {
			t.Errorf("case %d: blind is not %v", i, c.blind)
		}
	}
}

// contest reports whether a minority of a line's seats were warming up, and were a majority with those that found it odd.
// No member may lack a verdict for any other reason.
func (s *sentReports) contest(line string, reports []sentReport, seats int) bool {
	var members, warming, odd int
	for _, r := range reports {
		position := slices.Index(r.duty.Lines, line)
		if position < 0 {
			continue
		}
		members++
		switch {
		case r.findsOdd(position):
			odd++
		case !slices.Contains(r.NoData, uint32(position)):
		case s.warmingUp(r, line):
			warming++
		default:
			return false
		}
	}
	return members <= seats && warming > 0 && 2*warming < seats && 2*(warming+odd) > seats
}

// warmingUp reports whether a report's collector has yet to give its first verdict on a line, and has not had the time for one.
func (s *sentReports) warmingUp(latest sentReport, line string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.all {
		if r.collector != latest.collector || r.disk != latest.disk || r.Window > latest.Window {
			continue
		}
		position := slices.Index(r.duty.Lines, line)
		if position >= 0 && (!slices.Contains(r.NoData, uint32(position)) || latest.Window-r.Window > detect.WarmUp+1) {
			return false
		}
	}
	return true
}

func TestOnlyMembersThatAreWarmingUpContestALine(t *testing.T) {
	duty := &wire.Duty{Epoch: 1, Lines: []string{"line-0"}, Cut: 0.001}
	w := new(client.Window)
	w.Epoch = 1
	findings := map[rune]fdr.Report{'.': {}, '?': {NoData: []uint32{0}}, '!': {Lines: []uint32{0}, P: []fdr.P{fdr.Strong}}}
	for _, c := range []struct {
		name      string
		members   []string // each one's findings up to the window, where | is a new disk
		contested bool
	}{
		{"two are new", []string{"??", "..|?", ".!", "..", ".."}, true},
		{"one has had a verdict", []string{"??", ".?", ".!", "..", ".."}, false},
		{"one has had the time for it", []string{"??", strings.Repeat("?", detect.WarmUp+3), ".!", "..", ".."}, false},
		{"nobody finds it odd", []string{"??", "??", "..", "..", ".."}, false},
		{"most are new", []string{"??", "??", "??", ".!", ".!"}, false},
		{"they are most of the reports, and not of the seats", []string{"??", ".!", ".."}, false},
	} {
		var s sentReports
		for member, story := range c.members {
			window, disk := -int64(len(strings.ReplaceAll(story, "|", ""))), 0
			for _, mark := range story {
				if mark == '|' {
					disk++
					continue
				}
				window++
				r := sentReport{Report: wire.Report{Epoch: 1, Window: window, Report: findings[mark]}, collector: fmt.Sprint(member), disk: disk, duty: duty}
				s.all = append(s.all, r, r) // A report that is sent twice has one seat.
			}
		}
		if got := s.contest("line-0", s.of(w, 1), 5); got != c.contested {
			t.Errorf("%s: contested is %v", c.name, got)
		}
	}
}

// hasSpell reports whether a test that is fed only healthy samples finds a line odd, in a window or the one before.
func hasSpell(line int, number int64) (odd bool) {
	const learnt, oddAt = 100, 0.003
	source, reference := telemetry.Source{Seed: 1, Window: window, OneMetric: true}, detect.New(telemetry.Config(), window)
	ids := make([]uint32, max(400, line+1))
	for id := range ids {
		ids[id] = uint32(reference.AddLine(fmt.Sprint("line-", id)))
	}
	for at := number - learnt; at <= number; at++ {
		source.Feed(reference, ids, at, func(uint32) telemetry.Fault { return telemetry.Fault{} })
		if p := reference.Close(at)[line]; at >= number-1 && p <= oddAt {
			odd = true
		}
	}
	return odd
}

func TestOnlyARareLineHasASpell(t *testing.T) {
	const number = 8997806854
	if !hasSpell(248, number) || !hasSpell(39, 8997806394) {
		t.Error("the spells that once blinded two drills' lines are not found")
	}
	for line := range 10 {
		if hasSpell(line, number) {
			t.Errorf("line-%d has a spell", line)
		}
	}
}
