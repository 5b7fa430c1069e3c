package story

import "math"

var trafficStories = []Story{
	failing("octets", "ifInOctets", counter32.of(trunk)),
	failing("octets-fast-wrap", "ifInOctets", port{rate: 2e7, unit: 1, wrap: 1 << 32}.model),
	failing("octets-jitter", "ifHCInOctets", port{rate: 1e7, unit: 1, slow: true}.model),
	failing("octets-cache-3s", "ifHCInOctets", port{rate: 1e7, unit: 1, cache: 3}.model),
	failing("octets-cache-10s", "ifHCInOctets", port{rate: 1e7, unit: 1, cache: 10}.model),
	healthy("octets-cache-15s", "ifHCInOctets", unaffected(cached(15, counter64.of(trunk)))),
	failing("octets-glitch", "ifHCInOctets", glitching(.001, 0, counter64.of(trunk))),
	failing("octets-reboot", "ifHCInOctets", rebootedOctets),
	healthy("octets-home", "ifInOctets", rebooting32.of(household)),
	failing("megabytes", "rx_megabytes", port{rate: 4e6, unit: 1 << 20}.model),
	failing("keepalives", "oam_frames_total", counter{start: 1 << 16, wrap: 1 << 16}.of(failsTo(0, keepalives))),
	failing("queue", "queue_depth", queueDepth),
	healthy("calls", "active_calls", activeCalls),
	healthy("idle-by-night", "requests", officeRequests),
}

// trunk counts the octets of many subscribers. A dead one carries none.
func trunk(l Line) Sensor {
	rate, demand := l.logUniform(3e5, 1e7), l.wander(60)
	return func(t float64, faulty bool) float64 {
		octets := rate * l.Poll * (1 + .4*evening(t)) * math.Exp(.05*demand()+.03*l.normal())
		if faulty {
			return 0
		}
		return octets
	}
}

// rebootedOctets reads zero while its card is down, and starts again from there.
func rebootedOctets(l Line) Sensor {
	sense, total := trunk(l), math.Floor(l.Uniform(0, 1e12))
	return func(t float64, faulty bool) float64 {
		total += math.Round(sense(t, false))
		if faulty {
			total = 0
		}
		return total
	}
}

// A port is a busy interface whose counter is not always read at the time that
// the sample bears. A fault stops it.
type port struct {
	rate  float64 // octets a second, on the busiest lines
	unit  float64 // octets in one count
	wrap  float64 // 0 for never
	cache float64 // seconds between the agent's refreshes; 0 for none
	slow  bool    // the agent takes up to 0.9 s to answer
}

func (p port) model(l Line) Sensor {
	usual, demand, total := p.rate*l.Uniform(.5, 1), l.wander(100), l.Uniform(1e9, 1e12)
	// The agent's timer runs a little slow, so it beats against the polls.
	period := p.cache * l.Uniform(1.001, 1.01)
	phase := l.Uniform(0, period)
	reading, readAt := 0.0, math.Inf(-1)
	return func(t float64, faulty bool) float64 {
		rate := usual * (1 + .3*evening(t)) * math.Exp(.03*demand())
		at := t
		if p.slow {
			at += min(.9, .05*l.logNormal(1))
		}
		if p.cache > 0 {
			at = math.Floor((at+phase)/period)*period - phase
		}
		if !faulty {
			total += rate * l.Poll
			if at > readAt {
				reading, readAt = max(reading, total+rate*(at-t)), at
			}
		}
		count := math.Floor(reading / p.unit)
		if p.wrap > 0 {
			return math.Mod(count, p.wrap)
		}
		return count
	}
}

// household idles and streams by turns.
func household(l Line) Sensor {
	streaming := l.Spells(400, 120)
	return func(float64, bool) float64 {
		if streaming() {
			return l.Poll * 6e5 * l.logNormal(.7)
		}
		return l.Poll * 500 * l.logNormal(1)
	}
}

// keepalives come ten a second, and a few are lost.
func keepalives(l Line) Sensor {
	return func(float64, bool) float64 { return 10*l.Poll - l.poisson(.01*l.Poll) }
}

// queueDepth is mostly empty when polled, and full in a fault.
func queueDepth(l Line) Sensor {
	busy := l.logUniform(.002, .1)
	return func(t float64, faulty bool) float64 {
		switch {
		case faulty:
			return 1000 - l.poisson(3)
		case l.Chance(busy * (1 + .8*evening(t))):
			return math.Ceil(4 * l.ExpFloat64())
		}
		return 0
	}
}

// activeCalls last two minutes on average, and there are none by night.
func activeCalls(l Line) Sensor {
	busiest, staying, calls := l.Uniform(5, 40), math.Exp(-l.Poll/120), -1.0
	return func(t float64, _ bool) float64 {
		erlangs := busiest * peak(t, 15, 3)
		if calls < 0 {
			calls = l.poisson(erlangs)
		}
		calls = l.binomial(int(calls), staying) + l.poisson(erlangs*(1-staying))
		return calls
	}
}

// officeRequests stop for ten hours each night, and come back smoothly.
func officeRequests(l Line) Sensor {
	scale := l.logUniform(5, 100)
	return func(t float64, _ bool) float64 {
		awake := max(0, daily(t, 14)+.3)
		return l.poisson(scale * awake * awake)
	}
}
