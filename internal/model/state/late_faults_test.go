package state_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
)

func extend(window int64, listed int, lines ...uint32) *state.Extend {
	return &state.Extend{Late: *state.NewLate(window, alertsOn(lines), false, false), Listed: listed}
}

func TestLateAlertsThatWereRankedAgainstAnotherListAreRefused(t *testing.T) {
	r := newChain(t, 100)
	window := leaveOpen(t, r, 1, 2, 3)
	r.Must(t, extend(window, 0, 1))
	mustRefuse(t, r, extend(window, 0, 2), extend(window, 2, 2))
	r.Must(t, extend(window, 1, 2))
}

func TestACollectorKeepsOnlyTheReportsThatAListWaitsFor(t *testing.T) {
	r := faultsReplica(t, 1024, 6, 3)
	window, committees := r.Head().Last+1, r.Head().Current.Committees
	r.Must(t, deferThrough(window+1), state.NewNarrow(window, []uint32{1}))
	for _, r := range []*statetest.Replica{r, r.Restarted(t)} {
		if done, awaited := r.Head().FinalFor(committees[0].Members[0]), r.Head().FinalFor(committees[1].Members[0]); done != window || awaited != window-1 {
			t.Errorf("they are told %d and %d of window %d", done, awaited, window)
		}
	}
}

func TestMergersAreToldOfAFaultThatALateAlertBegins(t *testing.T) {
	r, teller := faultsReplica(t, 1024, 3, 3), state.NewTeller(nil)
	r.Must(t, deferThrough(r.Head().Last+1))
	teller.Tell(r.Head(), []bool{true}, time.Time{})
	r.Must(t, extend(r.Head().Last, 0, 5))
	if news := teller.Tell(r.Head(), []bool{true}, time.Time{}); len(news.Bulletins) != 1 {
		t.Errorf("%+v", news)
	}
}

func TestALineThatIsBackGetsTheFaultOfALateAlertOnItsOldID(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	window := r.Head().Last + 1
	r.Must(t, deferThrough(window))
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5())...)
	play(t, r, 3, nil, nil)
	r.Must(t, statetest.ChangeLines(r.Head(), withoutLine5("line-5"))...)
	r.Must(t, extend(window, 0, 5))
	play(t, r, 3, nil, nil)
	if !r.Head().Faults.Has(1024) || !r.Restarted(t).Head().Faults.Has(1024) {
		t.Error("it has no active fault")
	}
}

func TestAReplicaThatStartsAmidBlindWindowsStoresTheSameFaults(t *testing.T) {
	r := faultsReplica(t, 1024, 3, 3)
	play(t, r, 1, []uint32{5}, nil)
	r.Must(t, deferThrough(r.Head().Last+2*state.RecoveryWindows))
	var stored [2][]byte
	for i, r := range []*statetest.Replica{r, r.Restarted(t)} {
		r.Must(t, deferThrough(r.Head().Last+5))
		r.AlterKey("faults", func(value []byte) []byte { stored[i] = value; return value })
	}
	if !bytes.Equal(stored[0], stored[1]) {
		t.Errorf("%x", stored)
	}
}
