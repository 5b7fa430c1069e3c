package detect

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A Tolerance is the largest change in a metric that does no harm. It takes the
// place of what shifts.go guesses. The zero value is no statement either way.
type Tolerance struct {
	Stated bool
	// Size is in the metric's units, or in percent of the line's level.
	Size    float64
	Percent bool
}

// UnmarshalYAML reads a number or a percentage.
func (t *Tolerance) UnmarshalYAML(node *yaml.Node) error {
	number, percent := strings.CutSuffix(node.Value, "%")
	size, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || !(size >= 0 && size <= MaxValue) {
		return fmt.Errorf("line %d: tolerance is %q: use a size of 0 or more with no unit, such as 0.5 or 10%%", node.Line, node.Value)
	}
	*t = Tolerance{Stated: true, Size: size, Percent: percent}
	return nil
}

// allows reports whether a move from a level is within the tolerance.
func (t Tolerance) allows(move, level float64) bool {
	if t.Percent {
		return move <= t.Size/100*math.Abs(level)
	}
	return t.Stated && move <= t.Size
}
