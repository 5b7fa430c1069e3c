package kafka

import (
	"maps"
	"slices"
)

// A scope says since when the consumer has kept each line's records, and each node's. It passes over all others.
// So whenever the scope widens, the past is read afresh: see past_deeper.go. All its numbers are generations of the duty.
type scope struct {
	generation int32 // of the last duty
	// widened is when it last gained anything. renewed is when it last began again for every line, as when metrics got other meanings.
	widened, renewed int32
	// A reading of the past that began before a line's number may have passed over its later states, so it tells nothing of that line.
	lines map[string]int32
	// nodes is empty unless records are picked by their keys. Those that have been kept since before this run have 0.
	nodes map[string]int32
}

// followDutyLocked brings the scope up to a duty. It must come before any record is read for that duty, and before any line is vouched for.
func (c *Consumer) followDutyLocked(duty *Duty) {
	s := &c.scope
	if duty.Generation <= s.generation {
		return
	}
	// In a duty that was not seen, a line may have left and come back.
	if duty.Generation != s.generation+1 || duty.Configured > s.generation {
		s.renewed = duty.Generation
	}
	s.followNodes(duty, c.chooser.byKey(duty))
	c.pruneLines(duty)
	lines, moved := make(map[string]int32, len(duty.Lines)), map[string]bool{}
	for line := range duty.Lines {
		h, node := c.lines[line], duty.NodeOf[line]
		since, had := s.lines[line]
		if h != nil && s.hasMoved(h, node) {
			moved[line] = true
			h.MovedTo, h.knownIn = node, duty.Generation
			h.Sought, h.Found, h.SoughtFor = true, noState, 0
		}
		if !had || moved[line] || s.nodes[node] > since {
			since = duty.Generation
		}
		lines[line] = max(since, s.renewed)
		s.widened = max(s.widened, lines[line])
	}
	s.lines, s.generation = lines, duty.Generation
	c.forgetMovedLocked(moved)
}

func (s *scope) followNodes(duty *Duty, byKey bool) {
	keptAll := len(s.nodes) == 0
	if !byKey {
		if s.nodes = nil; !keptAll {
			s.widened = duty.Generation
		}
		return
	}
	nodes := make(map[string]int32, len(duty.Nodes))
	for node := range duty.Nodes {
		since, had := s.nodes[node]
		if !had && !keptAll {
			since, s.widened = duty.Generation, duty.Generation
		}
		nodes[node] = since
	}
	s.nodes = nodes
}

// hasMoved reports whether a line is now on a node whose records may have had a change of its states that was passed over.
func (s *scope) hasMoved(h *hearing, node string) bool {
	movedAgain := h.MovedTo != "" && h.MovedTo != node
	return movedAgain || s.nodes[node] > h.knownIn
}

// forgetMovedLocked makes the states of lines that have moved unknown, until they are read back or come again.
func (c *Consumer) forgetMovedLocked(moved map[string]bool) {
	if len(moved) == 0 {
		return
	}
	stated := map[string]bool{}
	for _, p := range c.partitions {
		p.waiting.drop(moved)
		for line, here := range p.Lines {
			if moved[line] && here.States {
				stated[line] = true
			}
		}
	}
	c.host.ForgetStates(slices.Collect(maps.Keys(stated)))
}

// mayHoldNode reports whether a partition may have the records of a node. Any may, unless the operator has said where they are.
func (c *Consumer) mayHoldNode(number int32, node string) bool {
	_, picked := c.scope.nodes[node]
	l := c.layout.Load()
	return !picked || l == nil || slices.Contains(c.chooser.placesOf(node, len(l.leaders)), number)
}
