package api

import (
	_ "embed"
	"net/http"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
)

func (s *server) status(c *call) (any, error) {
	status := s.Cluster.Status(c.Context())
	if head := s.Store.Head(); head.Current != nil {
		describe(&status, head)
	}
	return status, nil
}

// describe adds to a status what the state holds.
func describe(status *client.Status, head *state.Head) {
	epoch := head.Current
	status.Cluster = head.Cluster
	status.WindowMS, status.LagMS = head.Schedule.Window.Milliseconds(), head.Schedule.Lag.Milliseconds()
	if head.Latest != 0 {
		status.FirstWindow, status.LastWindow = nextHeld(head, 0), head.Latest
	}
	status.Epoch, status.Lines = epoch.Number, epoch.Inventory.Count()
	status.Committees, status.PerLine = len(epoch.Committees), epoch.Rule.PerLine
	status.Collectors, status.Quarantined = 0, len(head.Quarantined)
	for _, committee := range epoch.Committees {
		for _, id := range committee.Members {
			if !epoch.Collectors[id].Retired {
				status.Collectors++
			}
		}
	}
	status.Compromised = placement.DefaultCompromised
	if size, err := placement.FleetOf(epoch.Collectors, status.Lines).Size(status.PerLine, status.Compromised); err == nil {
		status.CaptureProbability = size.Capture
	} else {
		status.CaptureProbability = 1 // Too few collectors are left to fill one committee.
	}
}

func me(c *call) (any, error) {
	return client.Identity{Name: c.who.Name, Role: string(c.who.Role)}, nil
}

func (s *server) vouch(c *call) (any, error) {
	if err := s.Cluster.Vouch(); err != nil {
		return nil, refuse(http.StatusConflict, "%v", err)
	}
	s.Logger.Warn("an operator vouched for this disk", "operator", c.who.Name)
	return struct{}{}, nil
}

//go:embed openapi.yaml
var specification yamlFile

type yamlFile []byte

func (f yamlFile) send(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(f) // It fails only if the caller has gone.
}

func openAPI(*call) (any, error) { return specification, nil }
