package uplink

import (
	"encoding/json"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// onFacts amends the assignment. A collector that has missed a change fetches it whole instead.
func (u *Uplink) onFacts(l *link, body []byte) error {
	var facts wire.Facts
	if err := json.Unmarshal(body, &facts); err != nil {
		return err
	}
	if u.config.NoFacts {
		facts.Lines = nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if amended := u.fetched().Amended(facts); amended != nil {
		u.assignment.Store(amended)
		u.followDuty()
		u.nudge()
	}
	l.revision = max(l.revision, facts.To)
	u.fetchIfStale(l)
	return nil
}
