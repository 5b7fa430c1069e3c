package state

import (
	"maps"

	"github.com/quorvet/quorvet/internal/model/placement"
)

var siteCommands = []func() Command{
	func() Command { return new(SetSites) },
}

// SetSites says where some aggregators stand, and leaves the others alone. An empty name takes a site away.
type SetSites struct {
	Sites placement.Sites `json:"sites"`
	// Turn is the latest BeginMemberChange's. The command is refused once a later one has begun.
	Turn uint64 `json:"turn"`
}

// Kind implements Command.
func (*SetSites) Kind() Kind { return 1770 }

// Result returns all the sites after the command, or why they cannot be.
func (s *SetSites) Result(h *Head) (placement.Sites, error) {
	sites := placement.Sites{}
	maps.Copy(sites, h.Sites)
	maps.Copy(sites, s.Sites)
	maps.DeleteFunc(sites, func(_ uint64, site string) bool { return site == "" })
	for _, index := range h.RemovedIndexes() {
		delete(sites, uint64(index)+1)
	}
	return sites, sites.Check()
}

func (s *SetSites) apply(c *change) ([]byte, error) {
	h := c.head
	if s.Turn != h.MemberTurn {
		return nil, ErrOvertaken
	}
	sites, err := s.Result(h)
	if err != nil {
		return refuse("%v", err)
	}
	if !maps.Equal(sites, h.Sites) {
		h.Sites = sites
		h.Revision++
	}
	return c.saveSetup()
}
