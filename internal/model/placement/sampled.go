package placement

import "math/rand/v2"

const (
	// sampledDeals has a standard error of one point at most, and sampledMargin is three of those.
	sampledDeals, sampledMargin = 2500, 0.03
	// rareCapture is the chance below which a kind is added on, and not dealt.
	rareCapture = 1e-4
)

// closeCapture is capture, made closer by trial deals. That bound is loose where one committee can seat most of a region's liars.
func (t *seating) closeCapture(th threat) float64 {
	worst := takeover{}
	for origin, u := range th.collectors {
		worst[origin] = urn{u.size, max(u.liars, th.hosts[origin].liars)}
	}
	var likely []kind
	var rare, independent float64
	for _, k := range t.kinds {
		one := worst.captureOfOne(k)
		independent += (1 - independent) * anyOf(k.count, one)
		if all := one * float64(k.count); all < rareCapture {
			rare += all
		} else {
			likely = append(likely, k)
		}
	}
	bound := t.capture(th)
	if bound <= independent+sampledMargin { // The deals would give no less.
		return bound
	}
	return min(bound, worst.sampledCapture(likely)+rare+sampledMargin)
}

// sampledCapture is the share of trial deals in which any committee of some kinds is captured. The deals are the same each time.
func (t takeover) sampledCapture(kinds []kind) float64 {
	random, left, captured := rand.New(rand.NewPCG(1, 2)), map[string]*urn{}, 0
	urns := make([][]*urn, len(kinds)) // by kind, that of each seat
	for i, k := range kinds {
		for _, s := range k.mix {
			if left[s.origin] == nil {
				left[s.origin] = new(urn)
			}
			for range s.count {
				urns[i] = append(urns[i], left[s.origin])
			}
		}
	}
deals:
	for range sampledDeals {
		for origin, u := range left {
			*u = t[origin]
		}
		for i, k := range kinds {
			for range k.count {
				if drawLiars(random, urns[i]) >= k.need {
					captured++
					continue deals
				}
			}
		}
	}
	return float64(captured) / sampledDeals
}

// drawLiars takes one collector out of each urn, and counts the liars.
func drawLiars(random *rand.Rand, urns []*urn) (liars int) {
	for _, u := range urns {
		if u.liars > 0 && random.IntN(u.size) < u.liars {
			u.liars--
			liars++
		}
		u.size--
	}
	return liars
}
