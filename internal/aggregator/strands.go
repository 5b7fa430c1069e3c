package aggregator

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// isolationShows is how soon after a close the heartbeats show a cut, even in one direction.
const isolationShows = 300 * time.Millisecond

// strands implements ingest.Config.Strands.
//
// A JSON report goes to the first three aggregators that take it. If a majority of the voters can
// do without three, those could all be cut off. Each then makes sure of the leader before it answers.
func (s *node) strands(ctx context.Context) bool {
	if len(s.store.Head().Aggregators)-(len(s.windows.Voters())/2+1) < wire.Owners {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, isolationShows)
	defer cancel()
	return s.windows.Isolated() || s.Barrier(ctx) != nil && s.windows.Isolated()
}
