package api

import (
	"cmp"
	_ "embed"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

func (s *server) status(c *call) (any, error) {
	status := s.Cluster.Status(c.Context())
	if err := s.mayDescribe(c, status); err != nil {
		return nil, err
	}
	if head := s.Store.Head(); head.Current != nil {
		describe(&status, head)
	}
	return status, nil
}

// mayDescribe ends the status too for a token whose revocation this replica may have missed. But the status is how an
// outage is ended. So the bound also counts from a start, and voters that cannot elect a leader can still tell of revocations.
func (s *server) mayDescribe(c *call, status client.Status) error {
	if s.InContact == nil || s.InContact(RevocationBound) || time.Since(s.Started) < RevocationBound {
		return nil
	}
	failed := s.Cluster.SaveRevocations(c.Context()) != nil || identity.IsSession(c.token) // Only the log tells of a session's end.
	if err := s.unrevoked(c); err != nil || !failed {
		return err
	}
	var missing []int
	for _, a := range status.Aggregators {
		if a.Voter && !a.Reachable {
			missing = append(missing, a.Index)
		}
	}
	return unavailable(fmt.Sprintf("voters %v do not answer, and %s", missing, cutOff))
}

// describe adds to a status what the state holds.
func describe(status *client.Status, head *state.Head) {
	epoch := head.Current
	status.Cluster = head.Cluster
	status.Removed = slices.DeleteFunc(head.RemovedIndexes(), func(index int) bool { _, member := status.Aggregator(index); return member })
	status.WindowMS, status.LagMS = head.Schedule.Window.Milliseconds(), head.Schedule.Lag.Milliseconds()
	if head.Latest != 0 {
		status.FirstWindow, status.LastWindow = nextHeld(head, 0), head.Latest
	}
	status.Epoch, status.Lines = epoch.Number, epoch.Inventory.Count()
	status.PerLine, status.Quarantined = epoch.Rule.PerLine, 0
	for id := range head.Quarantined {
		if !epoch.Collectors[id].Retired {
			status.Quarantined++
		}
	}
	status.Committees, status.Collectors = 0, 0
	for _, committee := range epoch.Committees {
		if len(committee.Lines) > 0 {
			status.Committees++
			status.Collectors += len(committee.Members)
		}
	}
	status.Compromised, status.CaptureProbability = epoch.Compromised, epoch.Capture()
	if admin.Stuck(head) {
		status.Warnings = append(status.Warnings, "A change is waiting for collectors that are not ready: see quorvet changes.")
	}
}

func me(c *call) (any, error) {
	return client.Identity{Name: c.who.Name, Role: string(c.who.Role), Expires: identity.Expiry(c.token)}, nil
}

func (s *server) vouch(c *call) (any, error) {
	if c.decodeNothing(); c.invalid != nil {
		return nil, c.invalid
	}
	if identity.IsSession(c.token) {
		return nil, refuse(http.StatusForbidden, "a recovering aggregator cannot know whether a session has ended: use an operator's token, with --token-file")
	}
	// Most voters have each revocation, and a vouch needs most voters. So either this brings the news, or the vouch is refused.
	_ = s.Cluster.SaveRevocations(c.Context())
	if err := cmp.Or(s.unrevoked(c), c.stillWanted()); err != nil {
		return nil, err
	}
	if err := s.Cluster.Vouch(); err != nil {
		return nil, refuse(http.StatusConflict, "%v", err)
	}
	s.Logger.Warn("an operator vouched for the surviving disks", "operator", c.who.Name)
	s.Cluster.Record(c.Context(), s.act(c, incident.EventChanged, "vouched for the surviving disks"))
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
