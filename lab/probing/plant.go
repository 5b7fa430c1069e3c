package main

import (
	"math"
	"math/rand/v2"
	"time"
)

// A noisyLine has five metrics. Lines are uneven: a few have most of the traffic, and most of the errors.
type noisyLine struct {
	margin, hiss, wander, loss  float64 // dB
	delay, jitter               float64 // ms
	errorsASecond, bytesASecond float64
	errors, bytes               float64
	polled                      time.Time
}

func logNormal(median, sigma float64) float64 { return median * math.Exp(sigma*rand.NormFloat64()) }

func newNoisyLine() noisyLine {
	return noisyLine{
		margin: 14 + 20*rand.Float64(), hiss: min(logNormal(0.15, 0.6), 0.6), loss: 5 + 40*rand.Float64(), delay: logNormal(12, 0.5), jitter: logNormal(0.5, 0.5),
		errorsASecond: min(logNormal(0.002, 1.5), 0.5), bytesASecond: logNormal(2e4, 2), polled: time.Now(),
	}
}

// poll returns the line's metrics at some time.
func (l *noisyLine) poll(now time.Time, faulty bool) [len(metrics)]float64 {
	const wanderLasts, spikes = 300, 0.002
	seconds := now.Sub(l.polled).Seconds()
	kept := math.Exp(-seconds / wanderLasts)
	l.wander = kept*l.wander + math.Sqrt(1-kept*kept)*l.hiss*rand.NormFloat64()
	l.polled, l.bytes = now, l.bytes+seconds*logNormal(l.bytesASecond, 0.3)
	margin, delay := l.margin+l.wander+l.hiss*rand.NormFloat64(), l.delay+l.jitter*rand.ExpFloat64()
	if rand.Float64() < spikes {
		delay += 40 * rand.ExpFloat64()
	}
	for waited := rand.ExpFloat64(); waited < seconds*l.errorsASecond; waited += rand.ExpFloat64() {
		l.errors++
	}
	if faulty {
		margin, delay, l.errors = margin-12, 4*delay+50, l.errors+math.Round(200*seconds)
	}
	round := func(value, steps float64) float64 { return math.Round(value*steps) / steps }
	return [...]float64{round(margin, 10), round(l.loss+0.05*rand.NormFloat64(), 10), round(delay, 100), l.errors, round(l.bytes, 1)}
}
