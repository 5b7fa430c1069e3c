package detect

const (
	// A pace counts in steps of 1/paceUnit, up to mostPace times the usual.
	paceUnit = 4096
	mostPace = 12
	// paceRate is about the share by which one window changes a pace.
	paceRate = 0.02
	// smooth is how small the steps between scores must be, against the scores, for a pace to rise.
	smooth = 0.8
)

// A pace is how much faster than usual a baseline follows its line. On a steep
// cycle the usual baseline lags, and the lag is then taken for noise. A trend
// would remove it too, but would overshoot wherever the line stops climbing.
type pace uint16

func (p pace) times() float32 { return 1 + float32(p)/paceUnit }

// learn takes two scores in a row. Those of a lagging baseline are much alike.
// Far scores do not count, so that a fault which builds up gains nothing. The scores
// of a line that is not lively, but quantised or cached, are alike for other reasons.
func (p *pace) learn(now, before float32, lively bool) {
	size, step := max(now, -now), max(now-before, before-now)
	if size >= calmScore || step >= calmScore || *p == 0 && step >= smooth*size {
		return
	}
	change := smooth*size - step
	if !lively {
		change = -1
	}
	*p = pace(paceUnit * (max(1, min(p.times()*(1+paceRate*change), mostPace)) - 1))
}
