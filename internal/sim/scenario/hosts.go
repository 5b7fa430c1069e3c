package scenario

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
)

// hostsOf groups an epoch's collectors by host. The hosts of every committee's
// first seat come first, then those of the second seats, and so on, so a run of
// hosts holds few of any one committee.
func hostsOf(epoch *placement.Epoch) (hosts [][]uint32) {
	named, placed := map[string]int{}, make([]bool, len(epoch.Collectors))
	add := func(id uint32) {
		name := epoch.Collectors[id].Host
		switch at, known := named[name]; {
		case placed[id]:
		case known && name != "":
			hosts[at] = append(hosts[at], id)
		default:
			named[name], hosts = len(hosts), append(hosts, []uint32{id})
		}
		placed[id] = true
	}
	for seat := range epoch.Rule.PerLine {
		for _, committee := range epoch.Committees {
			if seat < len(committee.Members) {
				add(committee.Members[seat])
			}
		}
	}
	for id := range epoch.Collectors {
		add(uint32(id))
	}
	return hosts
}

// ByHost returns the ids of an epoch's collectors, host by host.
func ByHost(epoch *placement.Epoch) []uint32 { return slices.Concat(hostsOf(epoch)...) }

// Site splits the hosts into so many sites. It returns where one site's
// collectors begin and end in ByHost, and the number of hosts.
func Site(epoch *placement.Epoch, site, sites int) (first, end, hosts int) {
	all := hostsOf(epoch)
	for host, ids := range all {
		at := place{host, len(all)}.site(sites)
		if at < site {
			first += len(ids)
		}
		if at <= site {
			end += len(ids)
		}
	}
	return first, end, len(all)
}

// A place is a collector's host, out of so many.
type place struct{ host, hosts int }

func (p place) site(sites int) int { return p.host * sites / p.hosts }

func placesOf(epoch *placement.Epoch) []place {
	places, hosts := make([]place, len(epoch.Collectors)), hostsOf(epoch)
	for host, ids := range hosts {
		for _, id := range ids {
			places[id] = place{host, len(hosts)}
		}
	}
	return places
}

// regionsOf groups an epoch's collectors by the region in which they stand.
func regionsOf(epoch *placement.Epoch) (regions [][]uint32) {
	indexOf := map[string]int{}
	for id, collector := range epoch.Collectors {
		if _, known := indexOf[collector.Region]; !known {
			indexOf[collector.Region], regions = len(regions), append(regions, nil)
		}
		regions[indexOf[collector.Region]] = append(regions[indexOf[collector.Region]], uint32(id))
	}
	return regions
}
