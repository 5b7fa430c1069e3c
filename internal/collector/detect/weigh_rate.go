package detect

import "math"

const (
	// A line's errors are steady once it has had steadyErrors in at least steadyFor seconds, at
	// steadyRate a second or more, with a variance of at most steadySpread times that of chance.
	steadyErrors = 10
	steadyFor    = 600
	steadyRate   = 0.01
	steadySpread = 2
	// Steady errors may come healthyTimes as often as usual. A fault is taken to bring faultTimes as many.
	healthyTimes = 3
	faultTimes   = 9
	// A slight fault brings slightTimes as many. Its evidence counts for slightCost less, so that it takes little of the risk.
	slightTimes = 5
	slightCost  = 3
	// Learning waits while there is any sign of slightTimes as many, against learntTimes. So a rate well over healthyTimes is never learnt.
	learntTimes = 2
	// From signEvidence of a fault nothing is learnt, and from as much of a repair nothing is reported.
	// From repairEvidence the fault is forgotten.
	signEvidence   = 3
	repairEvidence = 7
	// But one that has alerted needs backEvidence against heldTimes the usual rate, or half its own rate if that is more.
	// Until then a lull may be chance, so its line is not healthy.
	backEvidence = 14
	heldTimes    = 7
)

// An errorRate tests errors that come one by one, too seldom for one window
// to show that their rate has risen. It runs Page's CUSUM on a Poisson law.
type errorRate struct {
	Errors, Seconds     float32    // of healthy windows, over about anchorMemory
	Spread              float32    // sum of their squared distances from the usual count
	Fault, Repair, Back float32    // evidence
	Waiting             errorTally // of the windows since Risen was last 0
	Slight, Risen       float32    // evidence of a slight fault, against healthyTimes and learntTimes
	// Seen and Expected are the errors of a fault that has alerted, and what a healthy line would have had. Expected is 0 if there is none.
	Seen, Expected float32
	Rise           rise
	Vouched        bool // another collector found it steady
}

func (m *metric) testsRate() bool { return m.quantity == impulses && !m.config.Tolerance.Stated }

func (r *errorRate) known() bool {
	return r.Seconds >= steadyFor && r.Errors >= max(steadyErrors, steadyRate*r.Seconds)
}

func (r *errorRate) even() bool { return r.Spread <= steadySpread*r.Errors }

// steady needs the other lines' word too, since among many whose errors come in bursts, a few look even by luck.
func (r *errorRate) steady(m *metric) bool {
	return r.held() || (m.even || r.Vouched) && r.known() && r.even()
}

// burst reports whether a value has more errors than even faultTimes the usual rate would bring one by one.
func (r *errorRate) burst(s *series, v float64) bool {
	interval := float64(s.Reader.Interval) / 1e9
	if s.Reader.Counter {
		v *= interval
	}
	return v > mostOneByOne(float64(r.Errors/max(r.Seconds, 1))*interval)
}

func mostOneByOne(usual float64) float64 {
	return faultTimes*usual + 3*math.Sqrt(faultTimes*usual) + 1.5
}

// suspect reports whether the errors show a sign of a fault.
func (r *errorRate) suspect() bool { return r.Fault >= signEvidence }

// held reports whether the rate has alerted, and has not been found back.
func (r *errorRate) held() bool { return r.Expected > 0 }

// perSecond returns the healthy rate, or 0 if it is not steady.
func (r *errorRate) perSecond(m *metric) float64 {
	if !r.steady(m) {
		return 0
	}
	return float64(r.Errors / r.Seconds)
}

// inheritedRate is one that another collector found steady.
func inheritedRate(perSecond float64, alerting bool) errorRate {
	seconds := float32(anchorMemory.Seconds())
	errors := float32(min(perSecond, math.MaxUint32)) * seconds
	r := errorRate{Errors: errors, Seconds: seconds, Spread: errors, Vouched: true}
	if alerting {
		r.Fault, r.Expected = mostEvidence, 1
	}
	return r
}

// hold takes a sample's errors into the search for a repair, once a fault has alerted.
func (r *errorRate) hold(count, usual float64) {
	if !r.held() && (r.evidence() < shortOfAlert || r.chance() > alertAt) {
		return
	}
	if r.Back == 0 { // A burst says nothing of how soon the next error is due.
		r.Seen, r.Expected = r.Seen+float32(min(count, mostOneByOne(usual))), r.Expected+float32(usual)
	}
	times := max(heldTimes, float64(r.Seen/(r.Expected+1))/2)
	if r.Back = max(r.Back+float32((times-1)*usual-timesLog(count, times)), 0); r.Back >= backEvidence {
		r.Fault, r.Slight, r.Back, r.Seen, r.Expected = 0, 0, 0, 0, 0
	}
}

// test returns the p-value of a window's values, and learns from them if the series is healthy and its line has no outage.
func (r *errorRate) test(m *metric, s *series, values []float64, outage bool) float64 {
	interval, scale := float64(s.Reader.Interval)/1e9, 1.0
	if s.Reader.Counter {
		scale = interval
	} else if s.Baseline.Fractional { // It is a ratio, not a count.
		*r = errorRate{}
		return 1
	}
	usual, steady, errors := float64(r.Errors/max(r.Seconds, 1))*interval, r.steady(m), 0.0
	r.Risen *= float32(oneIf(steady))
	for _, v := range values {
		count := min(max(v*scale, 0), math.MaxUint32)
		if steady || r.Rise.Evidence > 0 {
			r.Rise.follow(count, interval, r.Errors/max(r.Seconds, 1))
		}
		if errors += count; !steady {
			continue
		}
		// An impulse may cause any number of errors, so a sample counts for no more than any bad one.
		weigh := func(evidence float32, fault, healthy float64) float32 {
			if count == 0 && evidence == 0 {
				return 0
			}
			return min(max(evidence+float32(min(timesLog(count, fault/healthy)-(fault-healthy)*usual, badSample)), 0), mostEvidence)
		}
		r.Fault, r.Slight, r.Risen = weigh(r.Fault, faultTimes, healthyTimes), weigh(r.Slight, slightTimes, healthyTimes), min(weigh(r.Risen, slightTimes, learntTimes), keptEvidence)
		times := float64(faultTimes)
		if r.Expected > steadyErrors { // The fault has shown its own rate.
			times = min(max(float64(r.Seen/r.Expected), slightTimes), faultTimes)
		}
		repair := (times-1)*usual - timesLog(count, times)
		r.Repair = min(max(r.Repair+float32(repair), 0), repairEvidence)
		if r.hold(count, usual); r.Repair == repairEvidence {
			kept := keptEvidence * float32(oneIf(r.held()))
			r.Fault, r.Slight = min(r.Fault, kept), min(r.Slight, kept)
		}
	}
	if seconds := interval * float64(len(values)); s.faulty() || s.HeldSince != 0 || r.Fault >= signEvidence || r.Risen >= repairEvidence {
		r.Waiting = errorTally{}
	} else if seconds > 0 && !outage {
		r.learn(errors, errors-usual*float64(len(values)), seconds, r.Risen > 0)
	}
	if r.Repair >= signEvidence {
		return 1
	}
	return r.chance()
}

// An errorTally is what some windows would add to a rate.
type errorTally struct{ Errors, Seconds, Spread float32 }

// learn takes a window's errors, and by how many they passed the usual count. Wait says that they may be a fault's first.
func (r *errorRate) learn(errors, surprise, seconds float64, wait bool) {
	w := &r.Waiting
	w.Errors, w.Seconds, w.Spread = w.Errors+float32(errors), w.Seconds+float32(seconds), w.Spread+float32(surprise*surprise)
	if wait {
		return
	}
	kept := max(0.9, 1-w.Seconds/float32(anchorMemory.Seconds()))
	r.Spread = r.Spread*kept + w.Spread*(r.Seconds/(r.Seconds+w.Seconds))
	r.Errors, r.Seconds, *w = r.Errors*kept+w.Errors, r.Seconds*kept+w.Seconds, errorTally{}
}

// chance returns the p-value of the evidence of either fault.
func (r *errorRate) chance() float64 {
	if r.evidence() == 0 {
		return 1
	}
	return min(1, bothFaults*math.Exp(-float64(r.evidence())))
}

func (r *errorRate) evidence() float32 { return max(r.Fault, r.Slight-slightCost) }

// These are the most evidence that one sample gives, the price of testing for two faults, and less evidence than any alert has.
var badSample, bothFaults, shortOfAlert = -math.Log(defaultAllowed), 1 + math.Exp(-slightCost), float32(-math.Log(alertAt))

// timesLog saves the logarithm for the usual count of 0.
func timesLog(count, of float64) float64 {
	if count == 0 {
		return 0
	}
	return count * math.Log(of)
}
