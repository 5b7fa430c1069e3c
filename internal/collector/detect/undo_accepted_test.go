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
