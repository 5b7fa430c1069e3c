package core

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// tally sums up the voters' answers to one round.
type tally struct {
	answered, suspect, empty int
	// last ends the most up-to-date log.
	last Point
}

func (g *guard) tally() tally {
	var t tally
	for _, id := range g.membership.Voters() {
		a, ok := g.answers[id]
		if !ok {
			continue
		}
		t.answered++
		if a.Suspect {
			t.suspect++
		}
		if a.empty() {
			t.empty++
		}
		if t.last.Before(a.Last) {
			t.last = a.Last
		}
	}
	return t
}

// quorate says that a majority of the voters has answered from disks that lack
// nothing, whichever minority of the suspects are in fact old or empty.
func (g *guard) quorate() bool {
	t, majority := g.tally(), g.membership.majority()
	_, member := g.membership.Member(g.n.cfg.ID)
	if _, stored := g.answers[g.n.cfg.ID]; !stored || !member || t.last.Index == 0 {
		return false
	}
	// A cluster restored on one disk, and never run, has nothing to lose.
	restored := g.n.log.head.Lineage > 0 && t.last.Term == BootstrapTerm
	switch {
	case t.answered >= majority+min(t.suspect, g.membership.minority()) && t.answered-t.empty >= majority:
		return true
	case restored && t.answered == len(g.membership.Voters()):
		return true
	}
	return t.answered >= majority && slices.ContainsFunc(g.vouchers, g.heardAll)
}

func (g *guard) heardAll(v Voucher) bool {
	for id, start := range v {
		if m, _ := g.membership.Member(id); m.Voter && g.answers[id].Start != start {
			return false
		}
	}
	return true
}

func (g *guard) accept(v Voucher) {
	known := slices.ContainsFunc(g.vouchers, func(other Voucher) bool { return maps.Equal(v, other) })
	if v[g.n.cfg.ID] == g.n.start && !known {
		g.vouchers = append(g.vouchers, v)
	}
}

// sightingTicks is how long a replica that has answered counts as present.
const sightingTicks = 200

// present lists the voters that have answered lately.
func (g *guard) present() []uint64 {
	return slices.DeleteFunc(g.membership.Voters(), func(id uint64) bool {
		seen, ok := g.peers[id]
		return !ok || g.n.now-seen.at > sightingTicks
	})
}

// waitingFor lists the voters that have not answered an unfinished round.
func (g *guard) waitingFor() []uint64 {
	if g.stage == rest {
		return nil
	}
	voters := g.membership.Voters()
	if len(voters) == 0 {
		voters = slices.Clone(g.n.cfg.Seeds)
	}
	return slices.DeleteFunc(voters, func(id uint64) bool {
		_, answered := g.answers[id]
		return answered
	})
}

// Vouch takes an operator's word that the voters which answer now hold, between
// them, all that was ever committed. It lets them recover without the others,
// and is passed on to them. It does nothing if this node has recovered.
func (n *Node) Vouch() error {
	g := n.guard
	if g == nil {
		return nil
	}
	if len(g.membership.Members) == 0 {
		return errors.New("no replica that holds the log has answered, so there is no disk to vouch for")
	}
	if g.superseded() {
		return errors.New("the cluster has been restored from a backup since this disk was written: empty its data folder")
	}
	present := g.present()
	if len(present) < g.membership.majority() {
		return fmt.Errorf("only %d of %d voters answer, and the log needs %d: start more of them, with empty disks if need be",
			len(present), len(g.membership.Voters()), g.membership.majority())
	}
	v := Voucher{n.cfg.ID: n.start}
	for _, id := range present {
		v[id] = g.peers[id].start
	}
	g.accept(v)
	return nil
}
