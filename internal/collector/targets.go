package collector

import (
	"cmp"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// serveTargets tells a poller what to poll: each line, or each node.
func (r lineTable) serveTargets(w http.ResponseWriter, by string, lineLabels []string) {
	switch by {
	case "", "line":
		serveGroups(w, r.targets(lineLabels))
	case "node": // Those of coming lines are included, since they must warm up.
		ServeNodes(w, slices.Sorted(maps.Keys(r.nodes)))
	default:
		http.Error(w, "by must be line or node", http.StatusBadRequest)
	}
}

// A targetGroup is one entry of Prometheus's HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// targets gives each line's address, and labels it so that its samples come back under its name. If no line has ever had an address, the names stand for them.
// Otherwise a line with none is left out: a poller would take its name for a host, and report the line dead.
func (r lineTable) targets(lineLabels []string) []targetGroup {
	groups, addresses := make([]targetGroup, 0, len(r.lines)), r.addresses()
	addressed := r.wasAddressed || hasAddresses(r.assignment)
	for i, line := range r.lines {
		if r.displaced[line] || addressed && addresses[i] == "" {
			continue
		}
		group := targetGroup{Targets: []string{cmp.Or(addresses[i], line)}, Labels: map[string]string{}}
		for part, value := range strings.SplitN(line, "/", len(lineLabels)) {
			group.Labels[lineLabels[part]] = value
		}
		groups = append(groups, group)
	}
	return groups
}

func hasAddresses(a *wire.Assignment) bool {
	for _, duty := range a.Duties() {
		if len(duty.Displaced) > 0 || cmp.Or(duty.Addresses...) != "" {
			return true
		}
	}
	return false
}

// ServeNodes gives each node as a target, for a poller that walks whole devices.
func ServeNodes(w http.ResponseWriter, nodes []string) {
	groups := []targetGroup{}
	for _, node := range nodes {
		groups = append(groups, targetGroup{Targets: []string{node}, Labels: map[string]string{"node": node}})
	}
	serveGroups(w, groups)
}

func serveGroups(w http.ResponseWriter, groups []targetGroup) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(groups)
}
