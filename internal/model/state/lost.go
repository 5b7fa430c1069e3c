package state

import (
	"fmt"

	"github.com/quorvet/quorvet/internal/raftlog"
)

// Loadable fails on a stored state from which no aggregator could start.
func Loadable(r raftlog.Reader) error { return NewStore(nil).Load(r) }

var streamContents = map[raftlog.Stream]string{
	streamRecords: "windows", streamBlind: "blind lines of windows", streamEpochs: "epochs", streamUndecided: "undecided lines of windows",
	streamLate: "late lists of windows", streamKept: "sets of windows", streamLateNews: "additions of late alerts", streamEvents: "events",
}

// DescribeLost names, for an operator, some history that no aggregator could read.
func DescribeLost(lost raftlog.LostError) string {
	span := fmt.Sprintf("%d to %d", lost.From, lost.To-1)
	if lost.From == 0 {
		span = fmt.Sprint("up to ", lost.To-1)
	}
	return fmt.Sprintf("%s %s were corrupt on every aggregator, and are lost", streamContents[lost.Stream], span)
}
