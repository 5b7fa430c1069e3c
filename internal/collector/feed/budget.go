package feed

import "fmt"

// A short write can ask for much work, since each field of a point repeats its tags, and remote write 2.0 refers to long labels
// in a byte. So a series is charged for its labels before they are hashed or copied.
const (
	// writeBudget is what one write may be charged: some two million series with ten labels each.
	writeBudget = 1 << 30
	// labelCost is the charge for a label, besides its bytes.
	labelCost = 32
	// newLabelCost is added for each label of a new series, which must be sorted.
	newLabelCost = 512
	// rereadCost is the charge for a byte that is read in search of a closing quote, and may be read again.
	rereadCost = 16
	// maxFields bounds the memory that one point can take.
	maxFields = 4096
	// longestName bounds that of a line or a metric, which is written once and may be hashed for each of a million samples.
	longestName = 4096
)

var (
	errOverBudget    = fmt.Errorf("the labels or tags, repeated for each series, come to over %d MiB in a point or %d MiB in a write: send fewer or shorter ones", MaxBody>>20, writeBudget>>20)
	errTooManyFields = fmt.Errorf("more than %d fields", maxFields)
)

func (ls labels) cost() (cost int) {
	for _, l := range ls {
		cost += labelCost + len(l.name) + len(l.value)
	}
	return cost
}

// charge takes the cost of so many series from what is left to the write, unless it is too much.
func (b *batch) charge(series, each int) error {
	if each > MaxBody/max(1, series) || series*each > writeBudget-b.spent-newLabelCost*b.sorted {
		return errOverBudget
	}
	b.spent += series * each
	return nil
}
