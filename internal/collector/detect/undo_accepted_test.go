package detect

import (
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnUndoneConfigDoesNotTakeBackWhatAcceptAfterHasAccepted(t *testing.T) {
	t.Parallel()
	config := func(more string) Config {
		return must.Get(ParseConfig([]byte("accept_after: 5m\nmetrics: {snr_margin_db: {" + more + "}}")))
	}
	b := newBench(t, 10, config("tolerance: 2"))
	b.metric = "snr_margin_db"
	b.quiet(60, b.around(20))
	b.Reconfigure(config("tolerance: 2, limit: 1"))
	lower, lowest := with(b.around(12), b.around(20)), with(b.around(5), b.around(20))
	b.within(5, lower)
	b.alertsOf(80, lower)
	b.quiet(10, lower)
	b.Reconfigure(config("tolerance: 2"))
	b.quiet(20, lower)

	b.Reconfigure(config("tolerance: 15"))
	b.quiet(80, lowest)
	b.Reconfigure(config("tolerance: 2"))
	b.within(5, lowest)
}

func TestAnUndoneToleranceFindsAFallFromTheLevelThatAcceptAfterTook(t *testing.T) {
	t.Parallel()
	config := func(tolerance string) Config {
		return must.Get(ParseConfig([]byte("accept_after: 5m\nmetrics: {snr_margin_db: {tolerance: " + tolerance + "}}")))
	}
	for _, fallsAgain := range []bool{false, true} {
		b := newBench(t, 10, config("2"))
		b.metric = "snr_margin_db"
		b.quiet(60, b.around(30))
		b.Reconfigure(config("6"))
		lower, lowest := with(b.around(22), b.around(30)), with(b.around(18.5), b.around(30))
		b.within(5, lower)
		b.alertsOf(80, lower)
		if fallsAgain {
			b.quiet(600, lowest)
		}
		if b.Reconfigure(config("2")); fallsAgain {
			b.within(5, lowest)
			b.alertsOf(10, lower)
		}
		b.quiet(10, lower)
	}
}

func TestATighterToleranceHoldsErrorsToTheLevelThatAcceptAfterTook(t *testing.T) {
	config := func(tolerance string) Config {
		return must.Get(ParseConfig([]byte("accept_after: 5m\nmetrics: {crc_errors: {kind: gauge, tolerance: " + tolerance + "}}")))
	}
	for _, risesAgain := range []bool{false, true} {
		b := newBench(t, 10, config("20"))
		b.metric = "crc_errors"
		b.quiet(60, b.around(30))
		b.Reconfigure(config("100"))
		higher := with(b.around(1000), b.around(30))
		highest := with(plus(higher, 80), higher)
		b.within(20, higher)
		b.alertsOf(80, higher)
		b.quiet(10, higher)
		if risesAgain {
			b.quiet(600, highest)
		}
		if b.Reconfigure(config("20")); risesAgain {
			b.within(20, highest)
			b.alertsOf(10, higher)
		}
		b.sighted(100, higher)
	}
}
