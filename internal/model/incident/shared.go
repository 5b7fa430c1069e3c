package incident

import (
	"fmt"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Shared is a label of the inventory, such as a cable, that an incident's lines have far more often than their neighbours do.
type Shared struct {
	Label string `json:"label"`
	Value string `json:"value"`
	// These are the percentages of its lines, and of their neighbours, that have it.
	Lines      int `json:"lines_percent"`
	Neighbours int `json:"neighbours_percent"`
}

// String gives it for people, or "" if there is none.
func (s Shared) String() string {
	if s.Label == "" {
		return ""
	}
	return fmt.Sprintf("%s %s (%d%% of its lines, %d%% of their neighbours)", s.Label, s.Value, s.Lines, s.Neighbours)
}

// Labels are compared on samples, so that the cost does not grow with the network.
const (
	labelSample      = 512
	fewestNeighbours = 16
	furthestSteps    = 4096 // to either side, in the search for neighbours
)

// shared returns the label that best sets an incident's lines apart, or none.
// Two thirds of them must have it, which must be four times their neighbours' share, and no coincidence.
func (t *Tracker) shared(c *tracked, lines lineset.Set) (best Shared) {
	if c.Lines < 3 || len(t.labels.LabelNames()) == 0 {
		return best
	}
	var labels []facts.Label
	counts, sampled, seen, every := map[facts.Label]int{}, 0, 0, c.Lines/labelSample|1
	for line := range lines.All() {
		if seen++; seen < every {
			continue
		}
		sampled, seen = sampled+1, 0
		for _, label := range t.labels.Of(line).Labels {
			if counts[label]++; counts[label] == 1 {
				labels = append(labels, label)
			}
		}
	}
	labels = slices.DeleteFunc(labels, func(label facts.Label) bool { return 3*counts[label] < 2*sampled })
	if len(labels) == 0 {
		return best
	}
	neighbours := t.neighbours(c.site, lines.First())
	for _, label := range labels {
		if len(neighbours) == 0 {
			break
		}
		others := t.countLabelled(neighbours, label)
		s := Shared{label.Name, label.Value, 100 * counts[label] / sampled, percentUp(others, len(neighbours))}
		chance := math.Pow(float64(others+1)/float64(len(neighbours)), float64(counts[label]-1))
		if s.Lines >= 4*s.Neighbours && chance < 0.01 && s.Lines-s.Neighbours > best.Lines-best.Neighbours {
			best = s
		}
	}
	return best
}

func (t *Tracker) countLabelled(lines []uint32, label facts.Label) (n int) {
	for _, line := range lines {
		if t.labels.Label(line, label.Name) == label.Value {
			n++
		}
	}
	return n
}

func percentUp(part, whole int) int { return (100*part + whole - 1) / whole }

// neighbours returns some lines that are in no incident, and not off, from the narrowest site at or above one that has enough.
// An inventory mostly lists a place's lines together, so it looks for them around the id of a line that is there.
func (t *Tracker) neighbours(s site, line uint32) (found []uint32) {
	unseen := t.topology.size(s)
	step := unseen/labelSample | 1
	visit := func(id int) {
		other := uint32(id)
		if id < 0 || !t.active.Has(other) || t.topology.from(s.tier, other) != s {
			return
		}
		unseen--
		if !t.held.Has(other) && !t.history.off.lately.Has(other) {
			found = append(found, other)
		}
	}
	visit(int(line))
	for away := step; away <= furthestSteps*step && unseen > 0; away += step {
		visit(int(line) - away)
		visit(int(line) + away)
	}
	if len(found) < fewestNeighbours && s != network {
		return t.neighbours(t.topology.above(s, line), line)
	}
	return found
}
