package api

import (
	"net/http"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func (s *server) policy(*call) (any, error) { return s.publicPolicy(s.Store.Head().Policy), nil }

func (s *server) publicPolicy(policy state.Policy) client.Policy {
	public := client.Policy{Text: policy.Text}
	if policy.By != "" {
		public.Set = &client.Stamp{By: policy.By, At: time.UnixMilli(policy.AtMS).UTC()}
	}
	rules, _ := incident.ParseRules([]byte(policy.Text)) // It was checked when it was set.
	public.UnknownLabels = rules.UnknownLabels(s.Store.Head().Facts)
	return public
}

func (s *server) setPolicy(c *call) (any, error) {
	var request struct {
		Text string `json:"text"`
	}
	if c.decode(&request, "text"); c.invalid != nil {
		return nil, c.invalid
	}
	if _, err := incident.ParseRules([]byte(request.Text)); err != nil {
		return nil, refuse(http.StatusBadRequest, "%.2000s", err.Error())
	}
	act := "set the policy to " + wire.ConfigID(request.Text)
	if request.Text == "" {
		act = "removed the policy"
	}
	c.describe(act, nil, "")
	policy := state.Policy{Text: request.Text, Mark: s.mark(c, "")}
	_, err := s.submit(c, (*state.SetPolicy)(&policy))
	return s.publicPolicy(policy), err
}
