package incidents

import (
	"context"
	"errors"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// handOverWait is ample for a leader that has met a corrupt block to hand over to a sound voter.
const handOverWait = 5 * time.Second

// withoutDamaged drops the error of history that cannot be read, once no other voter has taken over.
// The damage may then be everyone's, and for good. What is missed is like windows that a restore lost.
func (p *pass) withoutDamaged(ctx context.Context, err error) error {
	if errors.Is(err, raftlog.ErrLost) {
		return nil
	}
	if !errors.Is(err, raftlog.ErrDamaged) {
		return err
	}
	if !p.damaged {
		if err := clock.Sleep(ctx, handOverWait); err != nil {
			return err
		}
		p.damaged = true
		p.Logger.Error("incidents go on without history that no voter could be found to read", "error", err)
	}
	return nil
}
