package simulate

import "slices"

// everyone returns the members, and then the mergers.
func (r *run) everyone() []int { return slices.Concat(r.members, r.mergers) }

// failMergers fails one or two, each in its own way, and half the time a member as well.
func (r *run) failMergers() {
	var nodes []int
	for _, at := range r.random.Perm(len(r.mergers))[:1+r.random.IntN(2)] {
		nodes = append(nodes, r.mergers[at])
	}
	var undos []func()
	r.aim()
	for _, node := range append(nodes, r.order()[:r.random.IntN(2)]...) {
		undos = append(undos, r.anyFault([]int{node}))
	}
	r.hold()
	r.undo(undos...)
}
