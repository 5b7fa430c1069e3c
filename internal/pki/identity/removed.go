package identity

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// removedPrefix begins a line of ca.pem that names an aggregator by its index. Other programs skip such text (RFC 7468, section 2).
const removedPrefix = "Removed aggregator:"

// Removed lists aggregators whose certificates no longer count, by index. No index is used twice.
type Removed []int

// RemovedIn returns the aggregators that the text of a ca.pem names.
func RemovedIn(ca []byte) (removed Removed) {
	for line := range strings.Lines(string(ca)) {
		text, found := strings.CutPrefix(strings.TrimSpace(line), removedPrefix)
		if index, err := strconv.Atoi(strings.TrimSpace(text)); found && err == nil {
			removed = append(removed, index)
		}
	}
	return removed
}

// WithRemoved returns the text of a ca.pem that names one more aggregator.
func WithRemoved(ca []byte, index int) []byte {
	if slices.Contains(RemovedIn(ca), index) {
		return ca
	}
	return fmt.Appendf(nil, "%s %d\n%s", removedPrefix, index, ca)
}

// Check refuses a server that is one of them. source says where the list is from.
func (r Removed) Check(who Identity, source string) error {
	if index, err := strconv.Atoi(who.Name); err == nil && who.Role == Aggregator && slices.Contains(r, index) {
		return fmt.Errorf("the server is aggregator %d, which %s lists as removed", index, source)
	}
	return nil
}
