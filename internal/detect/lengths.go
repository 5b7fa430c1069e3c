package detect

import "math"

const (
	// longestFew is how many of the longest episodes say how likely one is to go on.
	longestFew = 8
	// Until a pool has seen episodes end, it supposes priorEpisodes that went on with a chance within these limits.
	priorEpisodes         = 4
	leastPrior, mostPrior = 0.15, 0.75
	// leastStay is the least chance of going on that any number of brief episodes can show.
	leastStay = 0.05
	// An episode lingers if it gets to lingerAt windows without alerting, and
	// moves the metric by under modestShare of its level, as a new route does.
	lingerAt    = 8
	modestShare = 1.0 / 3
	// unseenLingerers is how many a pool supposes besides those that it has seen.
	unseenLingerers = 0.01
)

func modest(move, level float64) bool { return math.Abs(move) < modestShare*math.Abs(level) }

// lengths is how long a pool's harmless episodes lasted.
type lengths struct {
	Seen histogram // of lengthScore
	// Lingered counts those that lingered. It does not wait for their ends, which may never come.
	Lingered float64

	reached *table // by bin, the share that lasted so long
	// Beyond the length from, the longest few went on for stays windows, and ended ends times.
	from        float64
	stays, ends float64
	fitted      float64 // the number of episodes behind those
}

// lengthScore spreads lengths over a histogram's bins.
func lengthScore(length float64) float32 { return 2 * float32(math.Sqrt(length)) }

func lengthOf(bin int) float64 { return math.Round(middleOf(bin) * middleOf(bin) / 4) }

func (l *lengths) learn(length uint16) { l.Seen.add(binOf(lengthScore(float64(length)))) }

func (l *lengths) refresh() {
	if l.reached != nil && l.fitted == l.Seen.Total {
		return
	}
	above := l.Seen.atLeast()
	first := max(startOfTop(&above, longestFew), binOf(lengthScore(1)))
	l.reached, l.from, l.stays, l.ends, l.fitted = &table{}, lengthOf(first), 0, above[first], l.Seen.Total
	for bin := range bins {
		l.reached[bin] = float32((above[bin] + 1) / (l.Seen.Total + 1))
		if bin > first {
			l.stays += l.Seen.Counts[bin] * (lengthOf(bin) - l.from)
		}
	}
}

// chance returns the chance that an episode reaches a length. Past the longest few, each
// window is as likely to follow as it was for them. Prior is that chance as the noise suggests it.
func (l *lengths) chance(length, prior float64) float64 {
	if length <= l.from {
		return l.reached.at(lengthScore(length))
	}
	prior = max(leastPrior, min(prior, mostPrior))
	stays := l.stays + 2*math.Sqrt(l.stays) + priorEpisodes*prior
	stay := stays / (stays + l.ends + priorEpisodes*(1-prior))
	return l.reached.at(lengthScore(l.from)) * math.Pow(max(stay, leastStay), length-l.from)
}

// lingering returns the chance that a modest episode reaches a length by being one that lingers.
//
// Those that it only supposes fade faster. Without them a collector that had seen none
// would call a fault clear while its peers heard nothing, and that holds a window to its cutoff.
func (l *lengths) lingering(length float64) float64 {
	left := min(1, lingerAt/length)
	return (l.Lingered + unseenLingerers*left*left) * left / (l.Seen.Total + l.Lingered + 1)
}
