package aggregator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

// foundingSites returns a command that gives the sites in this folder to the aggregators which the state has
// never listed, or nil if that is done. Those are a new cluster's, and the ones that a restore brings in.
func foundingSites(home *folder.Aggregator, head *state.Head, isMember func(id uint64) bool) state.Command {
	sites := placement.Sites{}
	for id, site := range home.Aggregators.Sites() {
		if member, _ := home.Member(int(id) - 1); (member.Merger || isMember(id)) && head.Address(id) != member.Address {
			sites[id] = site
		}
	}
	set := &state.SetSites{Sites: sites, Turn: head.MemberTurn}
	if after, err := set.Result(head); err != nil || maps.Equal(after, head.Sites) { // A misspelt site must not hold up a restore. The status names its aggregator.
		return nil
	}
	return set
}

// setSite runs on the leader.
func (s *Server) setSite(ctx context.Context, change memberChange) error {
	_, err := s.commit(ctx, &state.SetSites{Sites: placement.Sites{uint64(change.Step.Index) + 1: change.Step.Site}, Turn: change.Turn})
	return err
}

// splitSite moves a site that follows a step's address into its own field.
func splitSite(step *client.Membership) error {
	if step.Address == "" {
		return nil
	}
	address, site, err := folder.SplitSite(step.Address)
	switch {
	case site != "" && step.Site != "" && site != step.Site:
		return errors.New("the address names one site, and the field site another")
	case site != "":
		step.Site = site
	}
	step.Address = address
	return err
}

// describeSites adds each aggregator's site to a status, and warns if the loss of one would stop the cluster.
func describeSites(status *client.Status, sites placement.Sites) {
	var layout folder.Layout
	for i := range status.Aggregators {
		a := &status.Aggregators[i]
		a.Site = sites[uint64(a.Index)+1]
		layout = append(layout, folder.Member{Index: a.Index, Voter: a.Voter, Site: a.Site})
	}
	if weakness, grave := layout.Weakness(); grave {
		status.Warnings = append(status.Warnings, weakness)
	}
}

// judgeStops says of each aggregator whether it alone may be stopped now. working has the indexes of those that do all their work,
// and unheard the ids that each does not hear. A voter may if the others can elect a leader, and enough of them can answer it when it starts again.
func judgeStops(aggregators []client.AggregatorStatus, working map[int]bool, unheard map[int][]uint64) {
	var up, down []int
	for _, a := range aggregators {
		if a.Voter && working[a.Index] {
			up = append(up, a.Index)
		} else if a.Voter {
			down = append(down, a.Index)
		}
	}
	voters := len(up) + len(down)
	majority := voters/2 + 1
	for i := range aggregators {
		a := &aggregators[i]
		isSelf := func(index int) bool { return index == a.Index }
		others, awaited := slices.DeleteFunc(slices.Clone(up), isSelf), slices.DeleteFunc(slices.Clone(down), isSelf)
		reachesMost := func(from int) bool {
			return len(slices.DeleteFunc(slices.Clone(others), func(to int) bool {
				return slices.Contains(unheard[from], uint64(to)+1) || slices.Contains(unheard[to], uint64(from)+1)
			})) >= majority
		}
		switch {
		case !a.Voter:
		case len(others) < majority:
			a.UnsafeBecause = fmt.Sprintf("a majority is %d of %d voters, and it would leave %d at work", majority, voters, len(others))
			if len(awaited) > 0 {
				a.UnsafeBecause += fmt.Sprintf("; wait for voters %v", awaited)
			}
		case !slices.ContainsFunc(others, reachesMost):
			a.UnsafeBecause = "too few of the other voters reach each other to elect a leader"
		case working[a.Index] && !reachesMost(a.Index):
			a.UnsafeBecause = "it reaches too few of the other voters to start again"
		}
		a.SafeToStop = a.UnsafeBecause == ""
	}
}
