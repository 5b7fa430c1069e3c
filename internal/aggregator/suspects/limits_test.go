package suspects_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/suspects"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Scoring starts just after 170 lines have recovered. One seat polls seldom, and learns of that 20 windows later.
func TestTheLastToSeeARecoveryIsNoFlooderAfterARestart(t *testing.T) {
	b := newBench(t, 0)
	b.Alerted = func(int64) lineset.Bitmap {
		alerted := lineset.NewBitmap(lines)
		alerted.Add(listing(0, 170, certain).Lines...)
		return alerted
	}
	named := b.hear(2*suspects.Span, func(window, seat int) *fdr.Report {
		switch {
		case seat == 0 && window < 20:
			return listing(0, 170, certain)
		case seat == 1:
			return listing(1000, 1170, certain)
		}
		return listing(0, 0, certain)
	})
	if _, flooder := named["1"]; !flooder || len(named) != 1 {
		t.Errorf("named %v, want only the flooder", named)
	}
}

// An honest collector whose path to some healthy lines is cut reports what a flooder would.
func TestLimitACollectorThatIsCutOffFromItsLinesIsNamedAFlooder(t *testing.T) {
	named := newBench(t, 0).hear(2*suspects.Span, func(_, seat int) *fdr.Report {
		return listing(0, 170*(1-min(1, seat)), certain)
	})
	_, is := named["0"]
	if !is {
		t.Errorf("named %v", named)
	}
}

// A liar that hides two faults reports what a collector would that can reach those lines when most cannot.
func TestLimitALiarThatHidesOnlyTwoFaultsIsNotNamed(t *testing.T) {
	named := newBench(t, 0).hear(2*suspects.Span, func(window, seat int) *fdr.Report {
		return listing(window/suspects.Span, window/suspects.Span+min(1, seat), certain)
	})
	if len(named) > 0 {
		t.Errorf("named %v", named)
	}
}

func TestALiarThatReportsAStandingFaultIsNamedForHidingOthers(t *testing.T) {
	for standing := range 2 {
		named := newBench(t, 0).hear(6*suspects.Span, func(window, seat int) *fdr.Report {
			report, hidden := listing(0, standing, certain), listing(1+window/suspects.Span, 1+window/suspects.Span+min(1, seat), certain)
			return &fdr.Report{Lines: append(report.Lines, hidden.Lines...), P: append(report.P, hidden.P...)}
		})
		if _, is := named["0"]; !is || len(named) > 1 {
			t.Errorf("with %d standing faults, named %v", standing, named)
		}
	}
}

// An honest collector sends the same reports if the others' path to ever more lines fails.
func TestLimitALiarThatReportsAStandingFaultIsNotNamedForHidingOthers(t *testing.T) {
	named := newBench(t, 0).hear(6*suspects.Span, func(window, seat int) *fdr.Report {
		return listing(0, 1+(1+window/suspects.Span)*min(1, seat), certain)
	})
	if len(named) > 0 {
		t.Errorf("named %v", named)
	}
}

// Three times, one seat can reach a line that the others cannot. In between, all report a new outage of line 0.
func TestALinesSecondOutageIsANewFaultToReport(t *testing.T) {
	named := newBench(t, 0).hear(12*suspects.Span, func(window, seat int) *fdr.Report {
		switch round, at := window/(4*suspects.Span), window%(4*suspects.Span); {
		case at < 8:
			return listing(0, 1, certain)
		case at >= 3*suspects.Span:
			return listing(1+round, 1+round+min(1, seat), certain)
		}
		return listing(0, 0, certain)
	})
	if len(named) > 0 {
		t.Errorf("named %v", named)
	}
}

// All but seat 0 find three lines dead. In one world seat 0 can reach them and says so. In the other it cannot, and hides that.
func TestLimitACollectorThatAloneReachesItsCommitteesOnlyFaultsIsNamedAHider(t *testing.T) {
	type world struct{ reaches, lies bool }
	report := func(w world, seat int) *fdr.Report {
		if seat == 0 && (w.reaches || w.lies) {
			return listing(0, 0, certain)
		}
		return listing(0, 3, certain)
	}
	for w, want := range map[world]bool{{}: false, {reaches: true}: true, {lies: true}: true} {
		named := newBench(t, 0).hear(2*suspects.Span, func(_, seat int) *fdr.Report { return report(w, seat) })
		if _, is := named["0"]; is != want {
			t.Errorf("in the world %+v, named %v", w, named)
		}
	}
}
