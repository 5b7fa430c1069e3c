package aggregator

import (
	"context"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// A final late list's digest follows that of the list which ended before it. Live lists and missed ones end in commits of their own, so
// one could slip in while the other is hashed. Every replica would then hash the large one again, and apply no set meanwhile.
// So a large list is proposed only with a seal that holds, and no other list ends until it is applied.

const (
	// listLanes is how many commits may end lists at once, unless one is large.
	listLanes = 2
	// politeTries is how often a missed window's seal gives way to other lists, before they must wait for it.
	politeTries = 3
)

// commitWindows waits for room, as it would for disks that stall.
func (s *Server) commitWindows(ctx context.Context, commands []state.Command) error {
	if s.raftLog.Status().Full {
		ended := s.windows.Proposing()
		defer ended(false) // The commit itself tells of its progress, and so ends the stall.
	}
	for s.raftLog.Status().Full {
		if err := clock.Sleep(ctx, pulse/4); err != nil {
			return err
		}
	}
	if label, ok := commands[0].(*state.AppendRecord); ok {
		commands = append([]state.Command{s.store.Seal(label)}, commands[1:]...)
	}
	lanes, err := s.sealLists(ctx, s.store.Ending(commands))
	if err != nil {
		return err
	}
	defer s.listLanes.Release(lanes)
	_, err = s.commitAll(ctx, commands)
	return err
}

// sealLists returns once the lists may be proposed. The caller must give back the lanes that it has taken.
func (s *Server) sealLists(ctx context.Context, ending state.Ending) (lanes int64, err error) {
	switch {
	case ending.None():
		return 0, nil
	case !ending.Large:
		return 1, s.listLanes.Acquire(ctx, 1)
	}
	for try := 0; ending.Missed && try < politeTries; try++ {
		if err := s.yield(ctx); err != nil {
			return 0, err
		}
		if !ending.Seal(func() bool { return s.yield(ctx) == nil }) {
			continue
		}
		if err := s.listLanes.Acquire(ctx, listLanes); err != nil || ending.Sealed() {
			return listLanes, err
		}
		s.listLanes.Release(listLanes)
	}
	if err := s.listLanes.Acquire(ctx, listLanes); err != nil {
		return 0, err
	}
	// If that fails, the leadership is over, or the commands are applied without seals and give the same refusal or need no read here.
	ending.Seal(func() bool { return ctx.Err() == nil })
	return listLanes, nil
}
