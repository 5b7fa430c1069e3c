package detect

// A repaired line loses a poll now and then, as any healthy one does. With what is left of its fault's evidence, that would pass for a
// sure fault, and beside liars who frame it one member's word is enough. So the old evidence counts again only once the new losses
// are too many for chance. The line is blind meanwhile, from the second. Two in a row do not wait: that is how an outage
// comes back, and a whole port that went blind first would page as one without data.

// relapseLosses is how many it takes. A healthy line has so many within 15 polls once in 100,000 times, at the most loss that is allowed.
const relapseLosses = 4

// A relapse counts a poller's lost probes since their line's one outage ended.
type relapse struct {
	Awaited bool
	Losses  uint8
}

// follow takes a sample.
func (r *relapse) follow(bad float64, inBurst bool, w *wager) {
	if !r.Awaited || bad < cleanShare {
		return
	}
	r.Losses++
	if severalProbes := !w.single && bad >= burstShare; severalProbes {
		r.Losses++
	}
	if r.Losses >= relapseLosses || inBurst {
		*r = relapse{}
	}
}

// mayRelapse reports whether a line has just lost more polls since its repair than one, and too few for an alert. Quick polls will soon tell.
func (s *series) mayRelapse() bool {
	c := &s.Counts[limit]
	return c.Relapse.Losses > 1 && c.state() != calm && s.Reader.Interval >= float32(slowPoll)
}
