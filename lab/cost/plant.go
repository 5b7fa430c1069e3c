package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// A plant is some lines with five noisy metrics. They are uneven: a few have most of the traffic, and most of the errors.
type plant struct {
	lines  []line
	random *rand.Rand
	body   []byte
}

type line struct {
	name                        string
	margin, hiss, wander        float64 // dB
	loss                        float64 // dB
	delay, jitter               float64 // ms
	errorsASecond, bytesASecond float64
	errors, bytes               float64
	polled                      time.Time
}

func newPlant(names []string, seed uint64) *plant {
	p := &plant{random: rand.New(rand.NewPCG(seed, 0))}
	for _, name := range names {
		p.lines = append(p.lines, line{
			name: name, margin: 14 + 20*p.random.Float64(), hiss: min(p.logNormal(0.15, 0.6), 0.6), loss: 5 + 40*p.random.Float64(),
			delay: p.logNormal(12, 0.5), jitter: p.logNormal(0.5, 0.5), errorsASecond: min(p.logNormal(0.002, 1.5), 0.5), bytesASecond: p.logNormal(2e4, 2),
		})
	}
	p.random = rand.New(rand.NewPCG(seed, uint64(time.Now().Unix()/60))) // A later run has the same lines, with other noise.
	return p
}

func (p *plant) logNormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*p.random.NormFloat64())
}

// poll returns, as Influx line protocol, the lines whose turn it is in some second. It is valid until the next call.
func (p *plant) poll(now time.Time, every time.Duration, storm bool) []byte {
	turns := max(int(every/time.Second), 1)
	p.body = p.body[:0]
	for i := int(now.Unix()) % turns; i < len(p.lines); i += turns {
		p.add(&p.lines[i], now, storm)
	}
	return p.body
}

func (p *plant) add(l *line, now time.Time, storm bool) {
	const wanderLasts, spikes = 300, 0.002
	if l.polled.IsZero() {
		l.polled = now
	}
	seconds := now.Sub(l.polled).Seconds()
	kept := math.Exp(-seconds / wanderLasts)
	l.wander = kept*l.wander + math.Sqrt(1-kept*kept)*l.hiss*p.random.NormFloat64()
	l.polled, l.bytes = now, l.bytes+seconds*p.logNormal(l.bytesASecond, 0.3)
	margin, delay := l.margin+l.wander+l.hiss*p.random.NormFloat64(), l.delay+l.jitter*p.random.ExpFloat64()
	if p.random.Float64() < spikes {
		delay += 40 * p.random.ExpFloat64()
	}
	for waited := p.random.ExpFloat64(); waited < seconds*l.errorsASecond; waited += p.random.ExpFloat64() {
		l.errors++
	}
	if storm {
		margin, delay = margin-12, 4*delay+50
		l.errors += 200 * seconds
	}
	p.body = fmt.Appendf(p.body, "dsl,line=%s snr=%.1f,loss_db=%.1f,rtt=%.2f,errors=%di,bytes=%di %d\n",
		l.name, margin, l.loss+0.05*p.random.NormFloat64(), delay, int64(l.errors), int64(l.bytes), now.UnixNano())
}
