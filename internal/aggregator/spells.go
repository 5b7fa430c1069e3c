package aggregator

import (
	"context"

	"github.com/quorvet/quorvet/internal/aggregator/reason"
	"github.com/quorvet/quorvet/internal/aggregator/spells"
)

func (s *Server) wireSpells() {
	ledger := spells.Ledger{Store: s.store, Yield: s.yield}
	reasons := reason.Keeper{Store: s.store, Commit: s.commit, Why: s.whyBegan, Yield: s.yield}
	s.duties = append(s.duties, duty{"keeping reasons", reasons.Run},
		duty{"keeping spells", func(ctx context.Context) error { return ledger.Keep(ctx, s.commit) }})
}
