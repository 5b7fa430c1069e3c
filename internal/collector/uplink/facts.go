package uplink

import "github.com/quorvet/quorvet/internal/model/wire"

// onFacts amends the assignment. A collector that has missed a change fetches it whole instead.
func (u *Uplink) onFacts(l *link, kind wire.Kind, body []byte) error {
	facts, err := wire.DecodeFacts(kind, body, !u.config.NoFacts)
	if err != nil {
		return err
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
