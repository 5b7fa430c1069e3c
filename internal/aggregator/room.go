package aggregator

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/aggregator/room"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Once no majority of the voters has room beyond its reserve, the leader adds no more windows or edits. The cluster
// stays up, and the reserve is left for the operator's way out. Collectors keep their reports, as in an outage.

// remindEvery separates the log's warnings about a disk.
const remindEvery = time.Hour

// diskWatch has the latest outlook for this aggregator's disk.
type diskWatch struct{ latest atomic.Pointer[room.Outlook] }

func (w *diskWatch) outlook() room.Outlook {
	if latest := w.latest.Load(); latest != nil {
		return *latest
	}
	return room.Outlook{}
}

func (s *Server) wireRoom() {
	s.chores = append(s.chores, s.watchDisk)
	s.duties = append(s.duties, duty{"making room", s.makeRoom})
	s.metrics.gauge("disk_free_bytes", "Free space on the data folder's disk, with the reserve.", func() float64 { return float64(s.raftLog.Room().Free) })
	s.metrics.gauge("disk_filling", "1 while the disk needs attention, 2 if that is urgent, and 3 once only the reserve is left.", func() float64 {
		return float64(s.disk.outlook().Level)
	})
}

func (s *Server) watchDisk(ctx context.Context) {
	var forecast room.Forecast
	var logged time.Time
	for clock.Tick(ctx, pulse) == nil {
		measured, before := s.raftLog.Room(), s.disk.outlook()
		outlook := forecast.Observe(time.Now(), measured.Free, measured.Reserve)
		if !measured.Full() {
			outlook.Level = min(outlook.Level, room.Urgent)
		}
		s.disk.latest.Store(&outlook)
		switch {
		case outlook.Level == room.Ample && before.Level != room.Ample:
			s.Logger.Info("the disk has room again", "free_mib", measured.Free>>20)
		case outlook.Level > before.Level, outlook.Level != room.Ample && time.Since(logged) >= remindEvery:
			s.Logger.Warn("the disk " + outlook.String())
			logged = time.Now()
		}
	}
}

// diskTrouble returns no description while there is ample room.
func (s *Server) diskTrouble() (description string, urgent bool) {
	if outlook := s.disk.outlook(); outlook.Level != room.Ample {
		return diskWarning(s.Folder.Index, outlook), outlook.Level >= room.Urgent
	}
	return "", false
}

func diskWarning(index int, outlook room.Outlook) string {
	return fmt.Sprintf("The disk of aggregator %d %v.", index, outlook)
}

// makeRoom is a leader's duty. It applies a retention that no new window will.
func (s *Server) makeRoom(leading context.Context) error {
	var tried *state.Head
	for held := false; clock.Tick(leading, pulse) == nil; {
		full := s.raftLog.Status().Full
		if full && !held {
			s.Logger.Error("deciding no more windows", "reason", admin.ErrNoRoom)
		}
		held = full
		// Open lists and incidents can keep old windows, so it tries once for each retention and each window.
		head := s.store.Head()
		triedAlready := tried != nil && tried.Retention == head.Retention && tried.Latest == head.Latest && tried.Final == head.Final
		if !full || !head.HasExpired() || triedAlready {
			continue
		}
		if _, err := s.commit(leading, new(state.Expire)); err != nil {
			return err
		}
		tried = head
	}
	return nil
}

// forgoIfFull takes the outcome of setting the retention. Giving up the wait for reports can lose faults, so only that act of an operator's does it.
func (s *Server) forgoIfFull(ctx context.Context, retained []byte) (err error) {
	if _, refusal := state.Outcome(retained); refusal == nil && s.raftLog.Status().Full {
		_, err = s.commit(ctx, new(state.Forgo))
	}
	return err
}

// needsRoom reports whether a command is large, or comes without end.
func needsRoom(command state.Command) bool {
	switch command.(type) {
	case *state.Amend, *state.Stage, *state.StageWithFaults, *state.ChangeEpoch, *state.Piece, *state.Assemble, *state.BeginEdit, *state.StepEdit,
		*state.ClaimEdit, *state.KeepAnchors:
		return true
	}
	return false
}
