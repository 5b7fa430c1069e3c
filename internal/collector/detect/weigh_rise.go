package detect

const (
	// A rise has begun while there is any sign of risenTimes the usual errors, against calmTimes.
	risenTimes, calmTimes = 3.5, 1.5
	// Its size is averaged over the time of riseMemory usual errors.
	riseMemory = 100
)

// A rise follows rare errors that come more often than healthy ones may, but perhaps never often enough for an alert, since their usual
// rate is only an estimate. That rate may come to learn them. So a rise keeps the one from before it, and its line is blind while it lasts.
type rise struct {
	From     float32 // errors a second
	Evidence float32
	// Times is how many times the errors of that rate have come, of which Due were, up to riseMemory.
	Times, Due float32
}

// follow takes the errors of a sample that covers some seconds, and the healthy rate.
func (r *rise) follow(count, seconds float64, usual float32) {
	if r.Evidence == 0 {
		*r = rise{From: usual}
	}
	due := float64(r.From) * seconds
	count = min(count, mostOneByOne(due))
	r.Evidence = min(r.Evidence+float32(min(timesLog(count, risenTimes/calmTimes)-(risenTimes-calmTimes)*due, badSample)), keptEvidence)
	if r.Evidence <= 0 || due == 0 {
		*r = rise{}
		return
	}
	r.Due = max(min(r.Due+float32(due), riseMemory), float32(due))
	r.Times += (float32(count) - r.Times*float32(due)) / r.Due
}

func (r *rise) unhealthy() bool {
	return r.Evidence > keptEvidence/2 && r.Due >= steadyErrors && r.Times > healthyTimes
}
