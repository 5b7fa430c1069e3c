package story

import "math"

var probeStories = []Story{
	failing("rtt", "rtt_ms", detoured(queuedDelay)),
	failing("rtt-spikes", "rtt_ms", detoured(slowPathDelay)),
	failing("rtt-downloads", "rtt_ms", detoured(downloadDelay)),
	failing("rtt-evening", "rtt_ms", detoured(eveningDelay)),
	failing("rtt-mixed", "rtt_ms", detoured(oneIn(10, mobileDelay, flatDelay))),
	healthy("rtt-one-odd", "rtt_ms", oneIn(200, downloadDelay, flatDelay)),
	failing("rtt-two-routes", "rtt_ms", detoured(twoRouteDelay)),
	failing("rtt-whole-ms", "rtt_ms", wholeMilliseconds),
	failing("rtt-lost-as-0", "probe_duration", lostAs(0)),
	failing("rtt-lost-as-5000", "probe_duration", lostAs(5000)),
	failing("loss", "loss_percent", lossPercent),
	failing("loss-bursts", "loss_ratio", burstyLoss),
	failing("ping-dead", "probe_success", answers(0)),
	failing("ping-mostly-lost", "probe_success", answers(.2)),
	failing("availability", "availability", failsTo(0, availability)),
	failing("voice-mos", "mos", voiceScore),
	{Name: "probe", HasFault: true, Metrics: []Metric{{"rtt_ms", slowPathDelay}, {"loss_percent", lossPercent}}},
	// With no reply, there is no round trip to report.
	{Name: "probe-unanswered", HasFault: true, Metrics: []Metric{
		{"average_response_ms", failsTo(math.NaN(), slowPathDelay)},
		{"percent_packet_loss", failsTo(100, lossPercent)},
	}},
}

// detoured takes five times as long during a fault.
func detoured(delay Model) Model {
	return func(l Line) Sensor {
		sense := delay(l)
		return func(t float64, faulty bool) float64 {
			ms := sense(t, false)
			if faulty {
				ms *= 5
			}
			return quantise(ms, .001)
		}
	}
}

// lostAs reports a lost probe as a fixed delay. A fault loses them all.
func lostAs(ms float64) Model { return failsTo(ms, glitching(.003, ms, queuedDelay)) }

func flatDelay(l Line) Sensor {
	path := l.Uniform(2, 8)
	return func(float64, bool) float64 { return path + .03*l.normal() }
}

func queuedDelay(l Line) Sensor {
	path, queue := l.Uniform(8, 35), l.Uniform(.2, 1)
	return func(float64, bool) float64 { return path + queue*l.logNormal(.8) }
}

// slowPathDelay is to a router whose processor answers 3% of probes late.
func slowPathDelay(l Line) Sensor {
	path := l.Uniform(8, 35)
	return func(float64, bool) float64 {
		ms := path + .2*l.ExpFloat64()
		if l.Chance(.03) {
			ms += min(2*l.pareto(1.5), 2000)
		}
		return ms
	}
}

// downloadDelay shares a small queue with a download of 20 s every 10 minutes.
func downloadDelay(l Line) Sensor {
	path, downloading, queue := l.Uniform(15, 35), l.Spells(600, 20), 0.0
	return func(float64, bool) float64 {
		if !downloading() {
			queue = 0
		} else if queue == 0 {
			queue = 5 * l.logNormal(.4)
		}
		return path + .3*l.ExpFloat64() + queue*l.Uniform(.7, 1.3)
	}
}

// eveningDelay waits in an M/M/1 queue, whose load is 0.1 by day and 0.85 at 21:00.
func eveningDelay(l Line) Sensor {
	path := l.Uniform(15, 35)
	return func(t float64, _ bool) float64 {
		load := .1 + .75*peak(t, 21, 6)
		return path + .3*l.ExpFloat64()/(1-load)
	}
}

// mobileDelay waits for a radio's scheduler, and now and then for a retransmission.
func mobileDelay(l Line) Sensor {
	load := l.wander(30)
	return func(float64, bool) float64 {
		ms := 35 + 10*math.Exp(.4*load())*l.logNormal(.4)
		if l.Chance(.02) {
			ms += min(20*l.pareto(2), 2000)
		}
		return ms
	}
}

// twoRouteDelay changes every few hours between two routes, one 3% longer.
func twoRouteDelay(l Line) Sensor {
	path, longer := l.Uniform(20, 60), l.Spells(20000, 20000)
	return func(float64, bool) float64 {
		ms := path + .05*l.logNormal(.7)
		if longer() {
			ms += .03 * path
		}
		return ms
	}
}

// wholeMilliseconds truncates a short delay. Its fault is a bloated, restless buffer.
func wholeMilliseconds(l Line) Sensor {
	path := l.Uniform(1, 4)
	return func(_ float64, faulty bool) float64 {
		ms := path + .1*l.logNormal(1)
		if faulty {
			ms += 200 * l.logNormal(.5)
		}
		return math.Floor(ms)
	}
}

// lossPercent is of 20 probes.
func lossPercent(l Line) Sensor {
	usual := l.logUniform(.0002, .005)
	return func(_ float64, faulty bool) float64 {
		if faulty {
			return 5 * l.binomial(20, .8)
		}
		return 5 * l.binomial(20, usual)
	}
}

// burstyLoss loses a tenth of its probes for a few seconds every quarter of an hour.
func burstyLoss(l Line) Sensor {
	congested := l.Spells(900, 4)
	return func(_ float64, faulty bool) float64 {
		share := .0005
		if congested() {
			share = .1
		}
		if faulty {
			share = .8
		}
		return l.binomial(20, share) / 20
	}
}

// answers is 1 or 0 for a single probe, of which a fault lets the given share through.
func answers(duringFault float64) Model {
	return func(l Line) Sensor {
		return func(_ float64, faulty bool) float64 {
			if faulty {
				return l.binomial(1, duringFault)
			}
			return l.binomial(1, .998)
		}
	}
}

// availability is pinned at 100, but for a rare dip that stays above 90.
func availability(l Line) Sensor {
	dips := l.logUniform(.0005, .02)
	return func(float64, bool) float64 {
		if l.Chance(dips) {
			return quantise(100-min(9, .1*l.pareto(1.2)), .01)
		}
		return 100
	}
}

// voiceScore stays at its codec's best, less a little for lost packets and jitter.
func voiceScore(l Line) Sensor {
	return func(_ float64, faulty bool) float64 {
		if faulty {
			return quantise(l.Uniform(1, 1.8), .01)
		}
		return quantise(4.41-.08*l.binomial(50, .002)-max(0, .004*l.logNormal(1)-.01), .01)
	}
}
