package state

import (
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
)

// EpochBefore is a [placement.Past] of the epochs whose windows may still take reports.
func (h *Head) EpochBefore(number uint64) *placement.Epoch {
	if h.Current.Number < number {
		return h.Current.Epoch
	}
	for _, earlier := range slices.Backward(h.Earlier) {
		if earlier.Epoch < number {
			return h.EpochFor(max(earlier.First, h.Final+1)).Epoch
		}
	}
	return nil
}
