package places

const (
	// An acceptance ends at these odds of a repair, as a logarithm. It is tested for as long as it lasts, so they are high.
	acceptanceEndsAt = 20
	// The repair is weighed against acceptedShare of the loss, since that was only measured roughly.
	acceptedShare = 2.0 / 3
	// A place that still loses stillLossy times what the law allows is only better. That smaller loss stays accepted.
	stillLossy = 2
)

// Accepted is a loss of pings that the operator has called normal for a place. The zero value is none.
// Only a worse loss is then a fault. Once the place is seen well again the acceptance ends, or it would hide a later fault.
type Accepted struct {
	Loss   float64
	healed float64
	// These count since it began to look better.
	lost, pings int
}

// Law returns that by which the place's loss is tested.
func (a Accepted) Law(stated Law) Law {
	stated.Allowed = max(stated.Allowed, a.Loss)
	return stated
}

// Pair takes one of the place's, and how many of its pings were lost. It reports whether the loss is now seen to have eased, and what is left of it.
func (a *Accepted) Pair(lost int, stated Law) (left float64, eased bool) {
	if a.Loss == 0 {
		return 0, false
	}
	a.healed = max(a.healed-likeness(acceptedShare*a.Loss, lost, stated), 0)
	if a.healed == 0 {
		a.lost, a.pings = 0, 0
		return 0, false
	}
	a.lost, a.pings = a.lost+lost, a.pings+2
	if measured := float64(a.lost) / float64(a.pings); measured > stillLossy*stated.Allowed {
		left = min(measured/acceptedShare, a.Loss) // It was measured over few pings, and those were lucky ones.
	}
	return left, a.healed > acceptanceEndsAt
}
