package incidents

import "github.com/quorvet/quorvet/internal/model/incident"

// followPolicy gives the Tracker the rules that an operator has set.
func (p *pass) followPolicy() {
	text := p.Store.Head().Policy.Text
	if text == p.policy {
		return
	}
	rules, err := incident.ParseRules([]byte(text))
	if err != nil {
		p.Logger.Error("cannot read the policy, so the default rules hold: set it again", "error", err)
	}
	p.policy = text
	p.tracker.SetRules(rules)
}
