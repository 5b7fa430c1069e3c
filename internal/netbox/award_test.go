package netbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Devices are renamed and added, and NetBox is rebuilt, between any two passes. One column tells the devices apart.
func TestALineKeepsItsDeviceThroughRenamesNewDevicesAndNewIDs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s, random, lines := newStandIn(t, 6), rand.New(rand.NewPCG(seed, 3)), inventory{}
		s.sync.Columns = map[string]string{"address": "", "customer": "primary_ip.address"}
		if seed%2 == 0 {
			s.sync.Columns = nil
		}
		deviceOf := func(line client.Line) string { return line.Address + line.Labels["customer"] }
		pass := func() Plan {
			plan := must.Get(s.plan(t, slices.Collect(maps.Values(lines))))
			lines.follow(plan)
			return plan
		}
		pass()
		dead, lastID := lines[fmt.Sprint("L", 1+random.IntN(6))], len(s.devices)
		s.sync.Faulty = func(yield func(client.Line, error) bool) { yield(dead, nil) }
		for round := range 6 {
			for _, line := range lines {
				line.Labels["was"] = deviceOf(line)
			}
			act := random.IntN(4)
			switch act {
			case 0, 3: // The ids are dealt anew, unless a line awaits its name: then nothing would lead to its device.
				if slices.ContainsFunc(s.devices, func(d object) bool { return !hasItsName(lines, d) }) {
					break
				}
				random.Shuffle(len(s.devices), func(a, b int) {
					s.devices[a]["id"], s.devices[b]["id"] = s.devices[b]["id"], s.devices[a]["id"]
					s.devices[a], s.devices[b] = s.devices[b], s.devices[a]
				})
			case 1:
				lastID++
				s.devices = append(s.devices, device(lastID, "", fmt.Sprintf("192.0.2.%d/24", lastID)))
				fallthrough
			case 2:
				for at, name := range random.Perm(len(s.devices) + 2)[:len(s.devices)] {
					s.devices[at]["name"] = fmt.Sprint("L", name+1)
				}
			}
			if act == 1 && s.sync.Columns != nil { // With no addresses, a new device that takes a line's name passes for a replacement.
				s.devices[len(s.devices)-1]["name"] = fmt.Sprint("N", lastID)
			}
			before := len(lines)
			plan, put := pass(), map[string]bool{}
			for _, row := range plan.Put {
				if put[row.Line] || slices.Contains(plan.Retire, row.Line) {
					t.Fatalf("seed %d, round %d names %s twice", seed, round, row.Line)
				}
				put[row.Line] = true
			}
			kept := 0
			for _, line := range lines {
				if line.Labels["was"] == deviceOf(line) {
					kept++
				}
			}
			if kept != before || len(lines) > len(s.devices) || len(lines)+len(plan.Kept) < len(s.devices) || lines[dead.Line].Line == "" {
				t.Fatalf("seed %d, round %d: %d of %d lines kept their devices: %v", seed, round, kept, before, lines)
			}
		}
	}
}

func hasItsName(lines inventory, d object) bool {
	line, address := lines[d["name"].(string)], d["primary_ip"].(object)["address"]
	return line.Address+"/24" == address || line.Labels["customer"] == address
}

func TestAChainOfRenamesEndsWithALineForTheNewDevice(t *testing.T) {
	t.Parallel()
	s, lines := newStandIn(t, 5), inventory{}
	lines.follow(must.Get(s.plan(t, nil)))
	for at, d := range s.devices {
		d["name"] = fmt.Sprint("L", at+2)
	}
	s.devices = append(s.devices, device(6, "L1", "192.0.2.6/24"))
	for pass := range 6 {
		plan := must.Get(s.plan(t, slices.Collect(maps.Values(lines))))
		if pass == 0 && plan.Risk == nil {
			t.Error("it is no risk that all names have passed on")
		}
		lines.follow(plan)
	}
	for _, d := range s.devices {
		if !hasItsName(lines, d) {
			t.Errorf("device %v lacks its line: %v", d["id"], lines)
		}
	}
}

func TestKnownIssueANewDeviceShiftsAChainOfRenamesIfNoAddressesAreSynced(t *testing.T) {
	t.Parallel()
	s, lines := newStandIn(t, 3), inventory{}
	s.sync.Columns = map[string]string{"address": "", "customer": "primary_ip.address"}
	lines.follow(must.Get(s.plan(t, nil)))
	before := lines["L2"].Labels["customer"]
	for at, d := range s.devices {
		d["name"] = fmt.Sprint("L", at+2)
	}
	s.devices = append(s.devices, device(4, "L1", "192.0.2.4/24"))
	lines.follow(must.Get(s.plan(t, slices.Collect(maps.Values(lines)))))
	now := lines["L2"].Labels["customer"]
	knownbug.Shows(t, now != before && now != "", "L2 had the customer %s, and has %s", before, now)
}

// The old device stays on the list under another name, with the serial that the line has.
func TestAReplacementTakesOverTheLineWhateverTheOldDevicesOtherColumns(t *testing.T) {
	t.Parallel()
	for _, columns := range []map[string]string{{"serial": "serial"}, {"serial": "serial", "address": ""}} {
		s, lines := newStandIn(t, 1), inventory{}
		s.sync.Columns, s.devices[0]["serial"] = columns, "old"
		lines.follow(must.Get(s.plan(t, nil)))
		s.devices = []object{device(1, "L1-old", nil), device(2, "L1", "192.0.2.2/24")}
		s.devices[0]["serial"], s.devices[1]["serial"] = "old", "new"
		lines.follow(must.Get(s.plan(t, slices.Collect(maps.Values(lines)))))
		if lines["L1"].Labels["serial"] != "new" || lines["L1-old"].Labels["former_name"] != "" {
			t.Errorf("with the columns %v, the lines are %v", columns, lines)
		}
	}
}

func TestAReplacementTakesOverTheLineUnlessTheOldDeviceStillHasItsAddress(t *testing.T) {
	t.Parallel()
	for fate, c := range map[string]struct {
		old       []object
		takesOver bool
	}{
		"deleted":                 {nil, true},
		"listed with no name":     {[]object{device(1, nil, nil)}, true},
		"listed with no address":  {[]object{device(1, "spare", nil)}, true},
		"listed with its address": {[]object{device(1, "L2", "192.0.2.1/24")}, false},
	} {
		s, lines := newStandIn(t, 1), inventory{}
		lines.follow(must.Get(s.plan(t, nil)))
		s.devices = append(c.old, device(2, "L1", "192.0.2.2/24"))
		lines.follow(must.Get(s.plan(t, slices.Collect(maps.Values(lines)))))
		if (lines["L1"].Address == "192.0.2.2") != c.takesOver {
			t.Errorf("if the old device is %s, the lines are %v", fate, lines)
		}
	}
}
