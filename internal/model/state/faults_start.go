package state

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var faultCommands = []func() Command{
	func() Command { return new(TrackFaults) },
	func() Command { return new(StageWithFaults) },
	func() Command { return new(KeepAnchors) },
	func() Command { return new(MigrateBaselines) },
	func() Command { return new(EndSharedOutage) },
	// Nothing proposes the rest any more.
	func() Command { return new(keepExpected) },
	func() Command { return new(replaceExpected) },
	func() Command { return new(keepReserves) },
	func() Command { return new(keepReservesApart) },
	func() Command { return new(acceptCrowding) },
}

// TrackFaults starts the active faults. A cluster that has run without them gets
// them from its recent windows and live incidents. That is a command, so
// that every replica does it at the same place in the log.
type TrackFaults struct{}

// Kind implements Command.
func (*TrackFaults) Kind() Kind { return 544 }

func (*TrackFaults) apply(c *change) ([]byte, error) {
	if c.head.Faults != nil {
		return nil, nil
	}
	faults, err := replayFaults(c.tx, c.head)
	if err != nil {
		return nil, err
	}
	c.setFaults(faults, unchanged)
	return nil, nil
}

// replayedWindows is how far TrackFaults reads back.
const replayedWindows = 360

// replayFaults observes the recent windows again. What happened before them is
// not read: a line that is blind in the first, and in a fault incident, is taken to have alerted.
func replayFaults(r raftlog.Reader, head *Head) (*ActiveFaults, error) {
	faults := new(ActiveFaults)
	if head.Current == nil {
		return faults, nil
	}
	lines, from := head.Current.Inventory.Len(), max(head.Oldest, head.Latest-replayedWindows+1)
	unread := from > head.First
	for window := from; window <= head.Latest; window++ {
		if head.Absent(window) != nil {
			continue
		}
		record, err := readRecord(r, window, lines)
		if err != nil {
			return nil, err
		}
		if faults = faults.after(record, head.Current.Inventory, faults); unread {
			members, err := faultIncidentLines(r, lines)
			if err != nil {
				return nil, err
			}
			faults, unread = faults.with(lines, func(i int, w *word) { w.alert(members[i] & w.blind) }), false
		}
	}
	return faults, nil
}

func faultIncidentLines(r raftlog.Reader, lines int) (lineset.Bitmap, error) {
	members := lineset.NewBitmap(lines)
	live, err := readIndexed(r, tableLive, 0, math.MaxUint64, math.MaxInt)
	for _, i := range live {
		if i.Kind != incident.Fault {
			continue
		}
		ids, err := readLines(r, tableMembers, i.ID)
		if err != nil {
			return nil, err
		}
		members.Include(ids)
	}
	return members, err
}
