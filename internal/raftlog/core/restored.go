package core

import (
	"errors"
	"slices"
)

// A restore founds a cluster anew, and the voters of the last one may only be cut off. So a restored
// log that has never run waits until too few of those are left with their disks to make a majority.
//
// Who they are is taken from wherever it is latest: the backup, what any replica that answers
// remembers apart from its disk, or the disk of one that still runs in the old lineage.

// ErrOutnumbered says why a restored log does not run, and what to do.
var ErrOutnumbered = errors.New("most voters of the cluster before the restore could go on beside this one: start them with empty data folders; " +
	"if they are gone for good, restore again with --folder-members, on the voter whose members.json is the newest")

// predecessor is what a guard has heard of the cluster before a restore.
type predecessor struct {
	// origin is that of the guard's own lineage.
	origin Origin
	// latest is the latest membership that has been heard of, in any lineage but the guard's own.
	latest Remembered
	// left are the replicas that have answered with an empty disk, or with one of the guard's lineage.
	left []uint64
}

// Stamp names the entry of the membership.
func (r Remembered) Stamp() Stamp { return Stamp{r.Lineage, r.Membership.Index} }

// hear takes an answer to a guard of the given lineage.
func (p *predecessor) hear(m Message, lineage uint64) {
	a := m.Answer
	heard := []Remembered{a.Remembered}
	if a.Last.Term > BootstrapTerm { // Another restore that has never run has no voters to stop.
		heard = append(heard, Remembered{m.Lineage, a.Membership})
	}
	for _, r := range heard {
		if r.Lineage != lineage && p.latest.Stamp().Before(r.Stamp()) {
			p.latest = r
		}
	}
	p.left = slices.DeleteFunc(p.left, func(id uint64) bool { return id == m.From })
	if a.empty() || m.Lineage == lineage {
		p.left = append(p.left, m.From)
	}
	if !a.empty() && m.Lineage == lineage {
		p.origin = a.Origin
	}
}

// standing lists the voters of the last cluster that may still have their disks, if they are a majority of it.
func (p *predecessor) standing() []uint64 {
	if at := p.latest.Stamp(); !p.origin.Before(at) || !p.origin.Overruled.Before(at) {
		return nil
	}
	return p.latest.Membership.MajorityWithout(p.left)
}

// outnumberedBy is standing, for as long as the best log is a restored one that has never run.
func (g *guard) outnumberedBy(best Point) []uint64 {
	if !g.justRestored(best) {
		return nil
	}
	return g.predecessor.standing()
}
