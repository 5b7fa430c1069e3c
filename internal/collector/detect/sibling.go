package detect

import (
	"cmp"
	"strconv"
	"strings"
)

const (
	// siblingMark comes between a metric's name and the number of a further series under it.
	siblingMark = " (series "
	// maxSiblings is the most series that are tested under one name.
	maxSiblings = 4
)

// Sibling registers the metric for one more series under a metric's name. It has the same settings, and baselines of its own.
func (d *Detector) Sibling(name string) (id MetricID, next string, ok bool) {
	base, suffix, _ := strings.Cut(name, siblingMark)
	n, err := strconv.Atoi(cmp.Or(strings.TrimSuffix(suffix, ")"), "1"))
	if err != nil || n >= maxSiblings {
		return 0, "", false
	}
	next = base + siblingMark + strconv.Itoa(n+1) + ")"
	id, ok = d.Metric(next)
	return id, next, ok
}

// Family returns the name of the metric whose sibling this is, or else the name itself.
func Family(name string) string {
	family, _, _ := strings.Cut(name, siblingMark)
	return family
}
