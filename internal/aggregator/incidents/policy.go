package incidents

import (
	"context"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// followPolicy gives the Tracker the rules that an operator has set.
func (p *pass) followPolicy() {
	policy := p.Store.Head().Policy
	text := policy.Text
	if text == p.policy {
		return
	}
	rules, err := incident.ParseRules([]byte(text))
	if err != nil {
		p.Logger.Error("cannot read the policy, so the default rules hold: set it again", "error", err)
	}
	p.policy = text
	p.tracker.SetRules(rules)
	p.tracker.DateRules(time.UnixMilli(policy.AtMS))
}

// closePolicy commits the windows that were judged by a policy that has since been replaced. A new leader would judge them again by the new one.
func (p *pass) closePolicy(ctx context.Context) error {
	if p.Store.Head().Policy.Text == p.policy || p.tracker.Last() <= p.committed {
		return nil
	}
	return p.commit(ctx, p.lateSeq, nil)
}
