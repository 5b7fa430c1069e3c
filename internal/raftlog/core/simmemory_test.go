package core

// mark is a write, by the run that made it and its number.
type mark struct{ run, writes uint64 }

// memory is what a host knows without its disk. Here it outlives even a power cut, which can only tempt a start to trust too much.
type memory struct {
	run  uint64
	mark mark
	// machines are the disk and the memory as earlier runs left them, as on machines that the replica has moved away from.
	machines []machine
	// These outlive everything.
	promisedTerm  uint64
	promisedEntry Point
}

type machine struct {
	disk image
	run  uint64
	mark mark
}

func (h *host) marked(i image, w Write) image {
	if w.Sync {
		i.mark = mark{h.run, i.mark.writes + 1}
	}
	return i
}

func (h *host) previous() uint64 {
	if end := h.disk.current().mark; h.w.remembers && (end == h.mark || end.run == h.run && end.writes >= h.mark.writes) {
		h.disk.put(h.disk.current(), true) // Opening a store syncs it.
		return h.run
	}
	return 0
}

func (h *host) snapshot() {
	if h.node != nil {
		h.machines = append(h.machines, machine{h.disk.current(), h.run, h.mark})
	}
}

// revert may bring back a whole machine, in place of a disk alone.
func (h *host) revert() {
	if n := len(h.machines); h.w.remembers && n > 0 && h.w.chance(0.5) {
		old := pick(h.w.rand, h.machines[max(n-3, 0):]...)
		h.disk.put(old.disk, true)
		h.run, h.mark = old.run, old.mark
	}
}

// receive holds a start that is witnessed to what it has itself promised, in place of what the fence would have given it.
func (h *host) receive(m Message) {
	g := h.node.guard
	if m.Answer != nil && h.w.flaw == noWitnesses {
		m.Answer = new(*m.Answer)
		m.Answer.Previous = h.node.cfg.Previous
	}
	if h.node.Receive(m); g == nil || g.floor != nil || h.node.guard != nil {
		return
	}
	h.w.seen.resumptions++
	if disk := h.disk.current(); disk.Hard.GetTerm() < h.promisedTerm || !disk.holds(h.promisedEntry) {
		h.w.failf("host %d resumes without its promises of term %d and entry %+v", h.id, h.promisedTerm, h.promisedEntry)
	}
	h.fenceOwed, h.mustHold, h.termBefore, h.highestTerm = 0, Point{}, 0, h.promisedTerm
}

// notePromises records the term, and the last committed entry, that a host which takes part holds durably.
func (h *host) notePromises() {
	if durable := h.disk.sinceSync[0]; h.node.guard == nil && durable.mark == h.mark {
		h.promisedTerm = max(h.promisedTerm, durable.Hard.GetTerm())
		if durable.holds(h.w.committed) {
			h.promisedEntry = h.w.committed
		}
	}
}
