package netbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/support/must"
)

// inventory stands in for the cluster's.
type inventory map[string]client.Line

func (v inventory) follow(plan Plan) {
	for _, row := range plan.Put {
		line := v[row.Line]
		for _, label := range row.Labels {
			if label.Name == facts.FormerNameLabel && slices.Contains(plan.Retire, label.Value) {
				line = v[label.Value]
			}
		}
		if line.Labels == nil {
			line.Labels = map[string]string{}
		}
		if line.Line, line.Node = row.Line, row.Placed(placeOf(line)).Node; row.Address != nil {
			line.Address = row.Address.String()
		}
		for _, label := range row.Labels {
			line.Labels[label.Name] = label.Value
		}
		v[row.Line] = line
	}
	for _, name := range plan.Retire {
		delete(v, name)
	}
}

// Each device's line has a node, a cable and an address from elsewhere, which all follow from the device's id.
func TestNoPassEndsAFaultLosesAFactOrTakesAnothersLine(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s, random, faulty := newStandIn(t, 12), rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
		lines := inventory{"foreign": {Line: "foreign", Labels: map[string]string{SourceLabel: "other"}}}
		for id := 1; id <= len(s.devices); id++ {
			lines[fmt.Sprint("L", id)] = client.Line{Line: fmt.Sprint("L", id), Node: fmt.Sprint(id), Address: fmt.Sprint("192.0.2.", id), Labels: map[string]string{"cable": fmt.Sprint(id)}}
		}
		s.sync.Columns = map[string]string{"address": ""}
		s.sync.Faulty = func(yield func(client.Line, error) bool) {
			for name := range faulty {
				yield(lines[name], nil)
			}
		}
		for pass := range 25 {
			lines.follow(must.Get(s.plan(t, slices.Collect(maps.Values(lines)))))
			byNode := map[string]client.Line{}
			for _, line := range lines {
				byNode[line.Node] = line
			}
			for name := range faulty {
				if _, stays := lines[name]; !stays {
					t.Fatalf("seed %d, pass %d retired the faulty %s", seed, pass, name)
				}
			}
			if len(byNode) != len(lines) || len(lines) > len(s.devices)+len(faulty)+1 || len(lines["foreign"].Labels) != 1 || lines["foreign"].Labels[SourceLabel] != "other" {
				t.Fatalf("seed %d, pass %d left %v", seed, pass, lines)
			}
			var next []string
			for _, d := range s.devices {
				id := fmt.Sprint(d["id"])
				line := byNode[id]
				named := line.Line == d["name"] || faulty[line.Line] || d["name"] == nil || d["name"] == "foreign"
				if !named || line.Labels["cable"] != id || line.Address != "192.0.2."+id {
					t.Fatalf("seed %d, pass %d: device %s, named %v, is %+v", seed, pass, id, d["name"], line)
				}
				if random.IntN(3) == 0 {
					next = append(next, line.Line)
				}
			}
			clear(faulty)
			for _, name := range next {
				faulty[name] = true
			}
			at := random.IntN(len(s.devices))
			if s.devices[at]["name"] = []any{nil, "foreign", fmt.Sprint("new-", pass), fmt.Sprint("new-", pass)}[random.IntN(4)]; pass%5 == 4 {
				s.devices = slices.Delete(s.devices, at, at+1)
			}
		}
	}
}

// Devices take each other's names, in chains and in rings. A ring's lines keep their names.
func TestALineStaysWithItsDeviceWhenNamesPassAmongThem(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s, random, lines := newStandIn(t, 6), rand.New(rand.NewPCG(seed, 1)), inventory{}
		s.sync.Columns = map[string]string{"address": ""}
		pass := func() Plan {
			plan := must.Get(s.plan(t, slices.Collect(maps.Values(lines))))
			lines.follow(plan)
			return plan
		}
		pass()
		for _, line := range lines {
			line.Labels["born"] = line.Labels[ObjectLabel]
		}
		dead := lines["L1"]
		s.sync.Faulty = func(yield func(client.Line, error) bool) { yield(dead, nil) }
		for at, name := range random.Perm(9)[:len(s.devices)] {
			s.devices[at]["name"] = fmt.Sprint("L", name+1)
		}
		var last Plan
		for range len(s.devices) + 1 {
			last = pass()
			for _, line := range lines {
				if line.Labels["born"] != line.Labels[ObjectLabel] || len(lines) != len(s.devices) || lines["L1"].Labels["born"] != dead.Labels["born"] {
					t.Fatalf("seed %d: %v", seed, lines)
				}
			}
		}
		misnamed := 0
		for _, d := range s.devices {
			if name := d["name"].(string); !strings.HasSuffix(lines[name].Labels[ObjectLabel], fmt.Sprint("/", d["id"])) {
				if _, taken := lines[name]; !taken && d["id"] != s.devices[0]["id"] {
					t.Errorf("seed %d: device %v has not taken the free name %s", seed, d["id"], name)
				}
				misnamed++
			}
		}
		if len(last.Kept) != misnamed || len(last.Put)+len(last.Retire) > 0 {
			t.Errorf("seed %d: %d lines have old names, and the last pass is %+v", seed, misnamed, last)
		}
	}
}

// NetBox is rebuilt. Where the sync has no addresses to go by, ids in a new order look like names that have passed among devices.
func TestNewIDsChangeNoLineUnlessSomebodyAcceptsThat(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		s, random, lines := newStandIn(t, 12), rand.New(rand.NewPCG(seed, 2)), inventory{}
		addressed, shuffled := seed%3 == 0, seed%3 < 2
		if !addressed {
			s.sync.Columns = map[string]string{"address": ""}
		}
		gone := random.IntN(len(s.devices) - 1)
		s.devices = slices.Delete(s.devices, gone, gone+1)
		lines.follow(must.Get(s.plan(t, nil)))
		if shuffled {
			random.Shuffle(len(s.devices), func(a, b int) { s.devices[a], s.devices[b] = s.devices[b], s.devices[a] })
		}
		for at, d := range s.devices {
			d["id"] = at + 1
		}
		plan := must.Get(s.plan(t, slices.Collect(maps.Values(lines))))
		if shuffled && !addressed && (plan.Risk != nil || len(plan.Kept) == 2) { // Two are taken for a swap.
			continue
		}
		if plan.Risk != nil || len(plan.Retire)+len(plan.Kept) > 0 {
			t.Fatalf("seed %d: %+v", seed, plan)
		}
		for _, row := range plan.Put {
			if row.Address != nil && row.Address.String() != lines[row.Line].Address {
				t.Errorf("seed %d: %s gets the address %v", seed, row.Line, row.Address)
			}
		}
	}
}

func TestAnySyncedColumnShowsThatIDsHaveClosedUpOverADeletedDevice(t *testing.T) {
	t.Parallel()
	for gone := range 10 {
		s, lines := newStandIn(t, 12), inventory{}
		s.sync.Columns = map[string]string{"address": "", "customer": "serial"}
		for at, d := range s.devices {
			d["serial"] = fmt.Sprint("c", at)
		}
		lines.follow(must.Get(s.plan(t, nil)))
		name := s.devices[gone]["name"].(string)
		s.devices = slices.Delete(s.devices, gone, gone+1)
		for at, d := range s.devices {
			d["id"] = at + 1
		}
		plan := must.Get(s.plan(t, slices.Collect(maps.Values(lines))))
		if !slices.Equal(plan.Retire, []string{name}) || len(plan.Kept) > 0 || plan.Risk != nil {
			t.Errorf("without %s: %+v", name, plan)
		}
	}
}
