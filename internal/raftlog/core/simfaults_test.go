package core

import (
	"encoding/binary"
	"math"
	"slices"
)

// storm is one tick of clients' and operators' work, and of bad luck.
func (w *world) storm() {
	if w.chance(w.writeRate) {
		w.propose()
	}
	if h := pick(w.rand, w.hosts...); h.awake() && w.chance(0.05) {
		h.owed[h.node.Barrier()] = w.lastApplied
	}
	if h := pick(w.rand, w.hosts...); w.chance(0.1) {
		h.disk.backups = append(h.disk.backups, h.disk.current())
	}
	if h := w.leading(); h != nil && w.chance(0.05) {
		h.node.SetBusy(w.chance(0.2))
		h.node.SetThrifty(!h.node.busy && h.node.cfg.ID%2 == 0)
	}
	if w.chance(w.changeRate) {
		w.changeMembers()
	}
	if w.chance(w.faultRate) {
		w.fault()
	}
}

func (w *world) propose() {
	if h := w.leading(); h != nil {
		id := uint64(len(w.commands) + 1)
		w.commands[id] = append(binary.BigEndian.AppendUint64(nil, id), make([]byte, pick(w.rand, 0, 0, 24, 80))...)
		_ = h.node.Propose(h.node.Prepare(id, w.commands[id]))
	}
}

func (w *world) changeMembers() {
	h, target := w.leading(), pick(w.rand, w.hosts...)
	if h == nil {
		return
	}
	membership := h.node.log.head.Membership
	member, known := membership.Member(target.id)
	switch remaining := len(membership.Voters()) - 1; {
	case !known:
		_ = h.node.Add(0, target.id, "")
	case !member.Voter && w.chance(0.8):
		_ = h.node.Promote(0, target.id)
	case !member.Voter:
		_ = h.node.Remove(0, target.id)
	case remaining >= 3 && w.forgetful() <= (remaining-1)/2:
		if h.node.Remove(0, target.id) == nil {
			w.fewestVoters = min(w.fewestVoters, remaining)
		}
	}
}

func (w *world) fault() {
	h := pick(w.rand, w.hosts...)
	if leader := w.leading(); leader != nil && w.chance(0.4) {
		h = leader
	}
	ticks := 1 + w.rand.IntN(pick(w.rand, 10, 80, 200))
	switch w.rand.IntN(12) {
	case 0:
		h.crash(ticks)
	case 1, 2, 3:
		w.loseDisk(h)
	case 4:
		w.tracef("host %d pauses for %d", h.id, ticks)
		h.wakeAt = max(h.wakeAt, w.now+ticks)
	case 5:
		h.diskAt = w.now + ticks
	case 6:
		if h.awake() && ticks%2 == 0 {
			h.node.HandOver()
		} else if h.awake() {
			h.node.StandAside()
		}
	case 7:
		share := pick(w.rand, 0.3, 1)
		for _, h := range w.hosts {
			if w.chance(share) {
				h.crash(1 + w.rand.IntN(20))
			}
		}
	default:
		w.partition(h, ticks)
	}
}

// partition cuts a host, and some others, off from the rest: both ways or one.
func (w *world) partition(h *host, ticks int) {
	side := slices.DeleteFunc(slices.Clone(w.hosts), func(other *host) bool { return other != h && w.chance(0.75) })
	ways := pick(w.rand, 1, 2, 3, 3, 3)
	for _, a := range side {
		for _, b := range w.hosts {
			if ways&1 != 0 && !slices.Contains(side, b) {
				w.blocked[[2]uint64{a.id, b.id}] = w.now + ticks
			}
			if ways&2 != 0 && !slices.Contains(side, b) {
				w.blocked[[2]uint64{b.id, a.id}] = w.now + ticks
			}
		}
	}
}

func (w *world) forgetful() (count int) {
	for _, h := range w.hosts {
		if h.forgetful {
			count++
		}
	}
	return count
}

// loseDisk brings back an old or empty disk, if those stay a minority. A
// world without sync loses none, so that its failures are for that reason alone.
func (w *world) loseDisk(h *host) {
	if w.flaw == noSync || !h.forgetful && w.forgetful() >= (w.fewestVoters-1)/2 {
		return
	}
	h.crash(1 + w.rand.IntN(pick(w.rand, 3, 40)))
	backups := h.disk.backups
	h.disk.put(pick(w.rand, backups[0], pick(w.rand, backups...), backups[len(backups)-1]), true)
	h.revert()
	w.tracef("host %d is back at %+v", h.id, h.disk.current().Applied)
	h.forgetful = true
	w.seen.lostDisks++
}

// settle ends all faults, and holds that every member then serves a new command, unattended.
func (w *world) settle() {
	w.calm, w.blocked, w.applyRate = true, nil, 0.9
	for _, h := range w.hosts {
		h.diskAt = 0
	}
	goal := w.lastApplied + 1
	const patience = 3000
	for range patience {
		if w.tick(); w.now%20 != 0 {
			continue
		}
		w.propose()
		if !slices.ContainsFunc(w.membership.Members, func(m Member) bool {
			h := w.hosts[m.ID-1]
			return h.wakeAt != never && (h.node == nil || !h.node.Status().Current || h.node.Status().Applied < goal)
		}) {
			return
		}
	}
	for _, h := range w.hosts {
		if h.node != nil {
			w.tracef("host %d: last %v, %+v, guard %+v", h.id, h.node.log.last(), h.node.Status(), h.node.guard)
		}
	}
	panic("the cluster does not recover")
}

const never = math.MaxInt / 2

// blackout cuts all the power, and one voter never returns. An operator vouches
// once, at the first moment at which some replica hears all the others.
func (w *world) blackout() {
	w.propose()
	w.tick()
	for _, h := range w.hosts {
		h.crash(1 + w.rand.IntN(20))
	}
	voters := w.membership.Voters()
	w.hosts[pick(w.rand, voters...)-1].wakeAt = never
	for {
		w.tick()
		h := w.hosts[pick(w.rand, voters...)-1]
		if h.node != nil && (h.node.guard == nil || len(h.node.guard.present()) == len(voters)-1) && h.node.Vouch() == nil {
			break
		}
	}
	// A learner is not named by the voucher, but needs none once the voters have recovered.
	w.settle()
}
