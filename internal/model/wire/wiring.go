package wire

import (
	"fmt"
	"iter"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// Wiring says which of a duty's lines hang on one port, or directly on one node if it names no port.
type Wiring struct {
	Region string `json:"region,omitempty"`
	Node   string `json:"node,omitempty"`
	Port   string `json:"port,omitempty"`
	// Runs are stretches of the duty's Lines, ascending: each is a first position and a count.
	Runs [][2]int `json:"runs"`
}

// WiringOf groups the positions of a list of lines by their places, in the order of their first lines.
func WiringOf(lines int, placeOf func(position int) (region, node, port string)) (all []Wiring) {
	entries := map[[3]string]int{}
	for position := range lines {
		region, node, port := placeOf(position)
		if node == "" && port == "" {
			continue
		}
		entry, known := entries[[3]string{region, node, port}]
		if !known {
			entry, entries[[3]string{region, node, port}] = len(all), len(all)
			all = append(all, Wiring{Region: region, Node: node, Port: port})
		}
		all[entry].add(position)
	}
	return all
}

// WiringDigest sums up a duty's Wiring.
func WiringDigest(all []Wiring) uint64 {
	var numbers []float64
	var names []string
	for _, w := range all {
		numbers, names = append(numbers, float64(len(w.Runs))), append(names, w.Region, w.Node, w.Port)
		for _, run := range w.Runs {
			numbers = append(numbers, float64(run[0]), float64(run[1]))
		}
	}
	return listsDigest(numbers, names)
}

// rewire returns the wiring of the changed list, from the old duty's and that of the added lines.
func (c *ListChange) rewire(old *Duty, added []Wiring, lines int) []Wiring {
	byPosition := func(all []Wiring, lines int) []Wiring {
		places := make([]Wiring, lines)
		for _, w := range all {
			for position := range w.Positions(lines) {
				places[position] = w
			}
		}
		return places
	}
	places := append(without(byPosition(old.Wiring, len(old.Lines)), c.Retired), byPosition(added, len(c.Added))...)
	return WiringOf(lines, func(at int) (_, _, _ string) { return places[at].Region, places[at].Node, places[at].Port })
}

// add enters a position, which must be after all the others.
func (w *Wiring) add(position int) {
	if last := len(w.Runs) - 1; last >= 0 && w.Runs[last][0]+w.Runs[last][1] == position {
		w.Runs[last][1]++
		return
	}
	w.Runs = append(w.Runs, [2]int{position, 1})
}

// Positions yields those that are in a list of so many lines.
func (w Wiring) Positions(lines int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, run := range w.Runs {
			for position := max(run[0], 0); position < min(run[0]+run[1], lines); position++ {
				if !yield(position) {
					return
				}
			}
		}
	}
}

// Keys returns those of the port and of the node. One that is not named is 0.
func (w Wiring) Keys() (port, node fdr.PlaceKey) {
	if w.Port != "" {
		port = fdr.KeyOf(w.Region, w.Node, w.Port)
	}
	if w.Node != "" {
		node = fdr.KeyOf(w.Region, w.Node, "")
	}
	return port, node
}

// PlaceSubject stands for a place where a question names a line. No line's name has a control character.
func PlaceSubject(key fdr.PlaceKey) string { return fmt.Sprintf("\x01%016x", uint64(key)) }

// RepairSubject goes before a PlaceSubject in a question whether the place is well again, after a ticket that opened in some window.
// The answer is Repaired, or no reason. A question about the window Now needs no knowledge of the place's past.
const RepairSubject, Repaired = "\x03", "repaired"

// LossMetric is the metric of a place's reason whose value is the share of pings that its lines lose, from 0 to 1.
const LossMetric = "probe_loss"
