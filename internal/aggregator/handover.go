package aggregator

import (
	"context"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// Mergers have no vote, so the log would keep a leader that they cannot reach. Their lines would be blind
// until their collectors had all moved to the voters, which are too few for them.

// unreachedCall asks a voter for how many committees it has not just been in touch with an owner.
const unreachedCall peer.Method[keeping, int] = "unreached"

func (s *Server) wireHandOver() {
	unreachedCall.Serve(s.mesh, atOnce(func(keeping) (int, error) { return s.windows.Unreached(window.Outage / 2), nil }))
	s.duties = append(s.duties, duty{"watching the mergers", s.giveWay}, duty{"judging its own sets", s.standAsideIfOverdue})
}

// giveWay hands the lead to a voter that reaches more committees. That must have lasted as long as
// a dial can, since mergers that come back do not reach all voters at once.
func (s *Server) giveWay(leading context.Context) error {
	for since := time.Now(); clock.Tick(leading, pulse) == nil; {
		if rivals := s.betterPlaced(leading); rivals == nil {
			since = time.Now()
		} else if time.Since(since) > dialTimeout+pulse/2 {
			s.Logger.Warn("handing over the lead, since other voters reach mergers that this one cannot")
			s.raftLog.HandOver(leading, rivals)
		}
	}
	return nil
}

func (s *Server) betterPlaced(ctx context.Context) (voters []uint64) {
	own := s.windows.Unreached(window.Outage)
	if own == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pulse/2)
	defer cancel()
	heard := slices.DeleteFunc(s.windows.Voters(), func(id uint64) bool { return id == s.id || !s.windows.Hears(id) })
	for _, answer := range unreachedCall.CallAll(ctx, s.mesh, heard, keeping{}) {
		if answer.Err == nil && answer.Reply < own {
			voters = append(voters, answer.ID)
		}
	}
	return voters
}
