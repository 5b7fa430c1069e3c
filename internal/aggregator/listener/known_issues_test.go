package listener

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// Until its handshake has ended, a caller with no ticket is known only by its address.
func TestKnownIssueALiarDelaysTheFirstConnectionsFromItsAddress(t *testing.T) {
	admitted := 0
	onSite(t, func(s site) {
		admitted = admittedInFlood(s.collector("liar"), func() bool { return s.collector("new")() })
	})
	knownbug.Shows(t, admitted < 5, "a collector that has just started at a liar's address got in %d times of 10", admitted)
}

// The lightest user goes first. 1,200 liars can fill the shared budget, although each uses less than one assignment costs at full size.
func TestKnownIssueLiarsThatEachUseLittleKeepOutAJSONReporterThatFetches(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const request, assignment = 250 * time.Microsecond, 3 * time.Millisecond
	var refused error
	synctest.Test(t, func(t *testing.T) {
		shared := newBudget(10 * time.Second)
		caller := func() *meter {
			m := new(meter)
			m.tariff.Store(&tariff{budget: shared, account: new(account), allowance: func() time.Duration { return baseAllowance }})
			return m
		}
		var liars sync.WaitGroup
		end := time.Now().Add(20 * time.Second)
		for range 1200 {
			liars.Go(func() {
				for m := caller(); time.Now().Before(end); time.Sleep(time.Second / 6) {
					_ = m.spend(request)
				}
			})
		}
		time.Sleep(5 * time.Second)
		honest := caller()
		honest.adjust(assignment)
		refused = honest.spend(request)
		liars.Wait()
	})
	knownbug.Shows(t, refused != nil, "an honest program's report, just after its assignment, got: %v", refused)
}
