package folder

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorvet/quorvet/internal/model/placement"
)

// DefaultVoters is how many of a new cluster's aggregators vote, if it has that many.
const DefaultVoters = 5

// SplitSite reads HOST:PORT, or HOST:PORT@SITE.
func SplitSite(text string) (address, site string, err error) {
	address, site, sited := strings.Cut(text, "@")
	address, site = strings.TrimSpace(address), strings.TrimSpace(site)
	if err = CheckAddress(address); err == nil && sited {
		err = placement.Sites{0: site}.Check()
	}
	return address, site, err
}

// Layout lists a cluster's aggregators.
type Layout []Member

// NewLayout reads a new cluster's aggregators. The sites take turns to give their first ones a vote. The mergers come last.
func NewLayout(aggregators []string, voters int, mergers ...string) (layout Layout, _ error) {
	if voters < 0 || voters > len(aggregators) {
		return nil, fmt.Errorf("the number of voters must be from 1 to %d, the number of aggregators", len(aggregators))
	}
	for index, text := range slices.Concat(aggregators, mergers) {
		address, site, err := SplitSite(text)
		if err != nil {
			return nil, err
		}
		layout = append(layout, Member{Index: index, Address: address, Site: site, Merger: index >= len(aggregators)})
	}
	if member, found := layout.unsited(); found {
		return nil, fmt.Errorf("the aggregator %s has no site: give every aggregator one, as HOST:PORT@SITE, or none", member.Address)
	}
	sites := layout.Sites()
	for _, id := range sites.Spread(layout.Replicas().ids())[:cmp.Or(voters, min(DefaultVoters, len(aggregators)))] {
		layout[id-1].Voter = true
	}
	return layout, sites.Check()
}

func (l Layout) ids() (ids []uint64) {
	for _, member := range l {
		ids = append(ids, uint64(member.Index)+1)
	}
	return ids
}

// Sites returns the sites of those that have one.
func (l Layout) Sites() placement.Sites {
	sites := placement.Sites{}
	for _, member := range l {
		if member.Site != "" {
			sites[uint64(member.Index)+1] = member.Site
		}
	}
	return sites
}

// unsited finds an aggregator that has no site, although others have.
func (l Layout) unsited() (Member, bool) {
	at := slices.IndexFunc(l, func(m Member) bool { return m.Site == "" })
	if at < 0 || len(l.Sites()) == 0 {
		return Member{}, false
	}
	return l[at], true
}

// Replicas returns those that have the log.
func (l Layout) Replicas() Layout {
	return slices.DeleteFunc(slices.Clone(l), func(m Member) bool { return m.Merger })
}

// Mergers returns those that do not.
func (l Layout) Mergers() Layout {
	return slices.DeleteFunc(slices.Clone(l), func(m Member) bool { return !m.Merger })
}

// Voters counts those that vote.
func (l Layout) Voters() int {
	return len(slices.DeleteFunc(slices.Clone(l), func(m Member) bool { return !m.Voter }))
}

// WorstLoss returns the site with the most voters, and how many voters beyond a majority are left without it.
// Below 0, its loss stops the cluster. At 0 the cluster goes on, but a voter that restarts needs a majority of others to answer it.
func (l Layout) WorstLoss() (site string, spare int) {
	voters := map[string]int{}
	for _, member := range l {
		if member.Voter && member.Site != "" {
			if voters[member.Site]++; voters[member.Site] > voters[site] {
				site = member.Site
			}
		}
	}
	return site, l.Voters() - voters[site] - (l.Voters()/2 + 1)
}

// Weakness says in a few sentences why the loss of a site would harm the cluster, or nothing if it would not, or there are no sites.
// It is grave unless it takes a further failure.
func (l Layout) Weakness() (text string, grave bool) {
	if member, found := l.unsited(); found {
		return fmt.Sprintf("Aggregator %d has no site, so it may fail together with others: run `quorvet admin set-site`.", member.Index), true
	}
	switch site, spare := l.WorstLoss(); {
	case site == "" || spare > 0:
		return "", false
	case spare < 0:
		return fmt.Sprintf("Losing the site %s stops the cluster. Use three sites or more, each with under half of the voters.", site), true
	default:
		return fmt.Sprintf("While the site %s is lost, restarting any other voter stops the cluster. Nine voters on three sites survive that.", site), false
	}
}

// SyntheticSites deals addresses to so many sites in turn, and returns them as HOST:PORT@SITE. With no sites they stay as they are.
func SyntheticSites(addresses []string, sites int) (sited []string) {
	for index, address := range addresses {
		if sites > 0 {
			address = fmt.Sprintf("%s@site-%d", address, index%sites)
		}
		sited = append(sited, address)
	}
	return sited
}
