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
	if _, stored := g.answers[g.n.cfg.ID]; !stored || !member || t.last.Index < g.membership.Index || t.last.Index == 0 || g.superseded() {
		return false
	}
	proved := t.answered-t.suspect >= majority
	switch {
	case !proved && (t.last.Term > BootstrapTerm || g.justRestored(t.last)) && g.n.now < callTicks, g.outnumberedBy(t.last) != nil:
		return false
	case !g.tooYoungToVouchFor(t) && g.vouchedFor(t):
		return true
	case g.justRestored(t.last):
		return t.answered >= majority && len(g.silent(g.membership.Voters())) == 0 || t.answered-t.empty >= majority && g.outnumbersSuspects(t)
	}
	return (proved || len(g.unheard()) == 0) && t.answered-t.empty >= majority && g.outnumbersSuspects(t)
}

func (g *guard) vouchedFor(t tally) bool {
	return slices.ContainsFunc(g.vouchers, func(v Voucher) bool { return g.covers(v, t.last) })
}

func (g *guard) vouchPending() bool {
	t := g.tally()
	return g.vouchedFor(t) && g.tooYoungToVouchFor(t)
}

func (g *guard) outnumbersSuspects(t tally) bool {
	return t.answered >= g.membership.majority()+min(t.suspect, g.membership.minority())
}

// justRestored says that the best log is a restored one that has never run, so that an empty disk has lost nothing.
func (g *guard) justRestored(best Point) bool {
	return g.n.log.head.Lineage > 0 && best.Term == BootstrapTerm
}

// covers says that all the voters in a voucher have answered, and that a majority of the voters did so
// from the disks vouched for. An empty disk is not one: it may have held what only the silent voters hold now.
func (g *guard) covers(v Voucher, best Point) bool {
	disks := 0
	for _, id := range g.membership.Voters() {
		start, named := v[id]
		if a := g.answers[id]; named && a.Start != start {
			return false
		} else if named && (!a.empty() || g.justRestored(best)) {
			disks++
		}
	}
	return disks >= g.membership.majority()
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

// best returns the end of the most up-to-date log among the voters that are present.
func (g *guard) best() (best Point) {
	for _, id := range g.present() {
		if last := g.peers[id].last; best.Before(last) {
			best = last
		}
	}
	return best
}

// lacking says that the voters which are present hold logs, and that none reaches the latest membership.
func (g *guard) lacking() bool {
	best := g.best()
	return best.Index > 0 && best.Index < g.membership.Index
}

// disks counts the voters that are present with all that they should hold.
func (g *guard) disks() int {
	restored := g.justRestored(g.best())
	return len(slices.DeleteFunc(g.present(), func(id uint64) bool { return g.peers[id].last.Index == 0 && !restored }))
}

// hopeless says that nobody is left to wait for, and that only a restore can help.
func (g *guard) hopeless() bool {
	voters := g.membership.Voters()
	return len(voters) > 0 && g.stage == listen && len(g.silent(voters)) == 0 && (g.lacking() || g.disks() < g.membership.majority())
}

// waitingFor lists the voters, and the replicas that may be voters by now, that have not answered an unfinished round.
func (g *guard) waitingFor() []uint64 {
	if g.stage == rest {
		return nil
	}
	voters := g.membership.Voters()
	if len(voters) == 0 {
		return g.silent(slices.Clone(g.n.cfg.Seeds))
	}
	silent := g.silent(slices.Compact(slices.Sorted(slices.Values(slices.Concat(voters, g.awaited())))))
	if len(silent) > 0 || g.justRestored(g.best()) || g.hopeless() {
		return silent
	}
	// A log that has run needs even a voter that is known to be removed, until that is committed or an operator vouches.
	return slices.DeleteFunc(voters, g.answered)
}

func (g *guard) answered(id uint64) bool {
	_, ok := g.answers[id]
	return ok
}

// silent keeps those of some replicas that have not answered this round, and yet may.
func (g *guard) silent(ids []uint64) []uint64 {
	return slices.DeleteFunc(ids, func(id uint64) bool { return g.answered(id) || g.n.cfg.Removed(id) })
}

// Vouch takes an operator's word that the voters which answer now hold, between
// them, all that was ever committed. It lets them recover without the others,
// and is passed on to them. It does nothing if this node has recovered.
func (n *Node) Vouch() error {
	g := n.guard
	if g == nil {
		return nil
	}
	if g.best().Index == 0 {
		return errors.New("no replica that holds the log has answered, so there is no disk to vouch for")
	}
	if g.superseded() {
		return errors.New("the cluster has been restored from a backup since this disk was written: empty its data folder")
	}
	if disks := g.disks(); disks < g.membership.majority() {
		return fmt.Errorf("only %d of %d voters answer with their data, and the log needs %d: start more of them on the disks that they last ran on, or restore a backup if those are gone",
			disks, len(g.membership.Voters()), g.membership.majority())
	}
	if g.lacking() {
		return errors.New("the voters that answer all have disks from before the members last changed: start the others, or restore a backup")
	}
	if g.outnumberedBy(g.best()) != nil {
		return ErrOutnumbered
	}
	v := Voucher{n.cfg.ID: n.start}
	for _, id := range g.present() {
		v[id] = g.peers[id].start
	}
	g.accept(v)
	return nil
}
