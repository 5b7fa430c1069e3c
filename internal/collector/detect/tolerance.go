package detect

import (
	"fmt"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A Tolerance is the largest change in a metric that does no harm. The zero value is no statement.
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

// A Share is written as a percentage.
type Share float64

// UnmarshalYAML reads a percentage.
func (s *Share) UnmarshalYAML(node *yaml.Node) error {
	var t Tolerance
	if t.UnmarshalYAML(node) != nil || !t.Percent || t.Size < 1e-13 || t.Size > 50 {
		return fmt.Errorf("line %d: allowed is %q: use a percentage above 0 and up to 50%%, such as 0.1%%", node.Line, node.Value)
	}
	*s = Share(t.Size / 100)
	return nil
}
