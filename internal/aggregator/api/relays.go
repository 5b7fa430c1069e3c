package api

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/state"
)

func (s *server) relays(*call) (any, error) {
	head := s.Store.Head()
	return publicRelays(head, head.Relays.Table, head.Relays.Mark), nil
}

func publicRelays(head *state.Head, table *relays.Table, mark state.Mark) client.Relays {
	public := client.Relays{Items: []client.RelayStatus{}}
	if mark.By != "" {
		public.Set = &client.Stamp{By: mark.By, At: time.UnixMilli(mark.AtMS).UTC()}
	}
	lines := map[string]int{}
	for place, count := range head.Newest().Inventory.Places() {
		lines[place.Node] += count
	}
	for _, relay := range table.All() {
		status := client.RelayStatus{Relay: client.Relay(relay), State: relayState(head, relay.Name)}
		for _, node := range relay.Nodes {
			status.Lines += lines[node]
			if lines[node] == 0 {
				public.UnknownNodes = append(public.UnknownNodes, node)
			}
		}
		public.Items = append(public.Items, status)
	}
	slices.Sort(public.UnknownNodes)
	public.UnknownNodes = slices.Compact(public.UnknownNodes)
	return public
}

func relayState(head *state.Head, name string) string {
	holder := relays.Identity(name)
	switch {
	case head.IsRevoked(holder):
		return "revoked"
	case head.Pins[holder.Name].Serial == 0:
		return "not_joined"
	}
	return "joined"
}

func (s *server) setRelays(c *call) (any, error) {
	var request struct {
		Relays []relays.Relay `json:"relays"`
	}
	if c.decode(&request, "relays"); c.invalid != nil {
		return nil, c.invalid
	}
	table := &relays.Table{Relays: request.Relays}
	if err := table.Check(); err != nil {
		return nil, refuse(http.StatusBadRequest, "%.2000s", err.Error())
	}
	c.describe(fmt.Sprintf("set the table of relays, which has %d", len(request.Relays)), nil, "")
	mark := s.mark(c, "")
	_, err := s.submit(c, &state.SetRelays{Relays: request.Relays, Term: s.Cluster.Now().UnixMicro(), Mark: mark})
	return publicRelays(s.Store.Head(), table, mark), err
}
