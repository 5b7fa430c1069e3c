package places

const (
	// An acceptance ends at these odds of a repair, as a logarithm. It is tested for as long as it lasts, so they are high.
	acceptanceEndsAt = 20
	// The repair is weighed against acceptedShare of the loss, since that was only measured roughly.
	acceptedShare = 2.0 / 3
)

// Accepted is a loss of pings that the operator has called normal for a place. The zero value is none.
// Only a worse loss is then a fault. Once the place is seen well again the acceptance ends, or it would hide a later fault.
type Accepted struct {
	Loss   float64
	healed float64
}

// Law returns that by which the place's loss is tested.
func (a Accepted) Law(stated Law) Law {
	stated.Allowed = max(stated.Allowed, a.Loss)
	return stated
}

// Pair takes one of the place's, and how many of its pings were lost. It reports whether the loss is now seen to be over.
func (a *Accepted) Pair(lost int, stated Law) (over bool) {
	if a.Loss == 0 {
		return false
	}
	a.healed = max(a.healed-likeness(acceptedShare*a.Loss, lost, stated), 0)
	return a.healed > acceptanceEndsAt
}
