package placement

import "slices"

// A network carries whole units along arcs of limited capacity, to node 0.
type network struct {
	out  [][]int // by node, the arcs that leave it
	arcs []arc   // in pairs: arc a^1 is the way back along a
	// carried logs the arcs that units were sent along, so that a trial can be undone.
	carried []int
}

type arc struct{ to, capacity, flow int }

const sink = 0

func newNetwork() *network { return &network{out: make([][]int, 1)} }

func (n *network) addNode() int {
	n.out = append(n.out, nil)
	return len(n.out) - 1
}

func (n *network) addArc(from, to, capacity int) int {
	a := len(n.arcs)
	n.arcs = append(n.arcs, arc{to: to, capacity: capacity}, arc{to: from})
	n.out[from], n.out[to] = append(n.out[from], a), append(n.out[to], a^1)
	return a
}

func (n *network) free(a int) bool { return n.arcs[a].flow < n.arcs[a].capacity }

// carry sends one unit along each of some arcs.
func (n *network) carry(arcs ...int) {
	for _, a := range arcs {
		n.arcs[a].flow++
		n.arcs[a^1].flow--
	}
	n.carried = append(n.carried, arcs...)
}

// keep makes final what has been carried.
func (n *network) keep() { n.carried = n.carried[:0] }

// undo takes back what has been carried since keep.
func (n *network) undo() {
	for _, a := range n.carried {
		n.arcs[a].flow--
		n.arcs[a^1].flow++
	}
	n.keep()
}

// unreached marks a node that a search did not get to.
const unreached = -1

// search returns, for each node that one more unit could get to from some, the arc by which it would come.
// It stops at the sink.
func (n *network) search(from int) []int {
	by := slices.Repeat([]int{unreached}, len(n.out))
	by[from] = 0
	for queue := append(make([]int, 0, len(n.out)), from); len(queue) > 0; queue = queue[1:] {
		for _, a := range n.out[queue[0]] {
			to := n.arcs[a].to
			if by[to] != unreached || !n.free(a) {
				continue
			}
			if by[to], queue = a, append(queue, to); to == sink {
				return by
			}
		}
	}
	return by
}

// push sends one more unit from a node, and turns others aside to make room if it must.
func (n *network) push(from int) bool {
	by := n.search(from)
	if by[sink] == unreached {
		return false
	}
	for at := sink; at != from; at = n.arcs[by[at]^1].to {
		n.carry(by[at])
	}
	return true
}
