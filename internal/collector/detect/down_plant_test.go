package detect_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A plant is one fibre line with random troubles, the pollers that watch it, and a detector that is restarted at random. Times are in seconds.
type plant struct {
	random *rand.Rand
	// An OLT gives ZTE's phase, or Huawei's run status and last-down cause. Without one, RADIUS has the only cause.
	olt string
	// These are the times between polls, or 0 for what is not polled.
	stateEvery, lightEvery, pingEvery, sessionEvery, trafficEvery int
	// radius says that sessions end with a cause. One whose modem has vanished does so after timeout. The OLT's cause lags by lag.
	radius       bool
	timeout, lag int
	lostWalks    bool
	restarts     bool

	troubles []trouble
	octets   float64

	d         *detect.Detector
	streams   map[string]*detect.Stream
	saved     []byte
	changes   []detect.StateChange
	records   [][]byte
	restarted []int
	crashed   []int // of those
}

// A trouble is a loss of power (p), a cut (c), or a fault upstream (x) that leaves the modem online.
type trouble struct {
	kind        byte
	from, until int
}

const (
	plantStart  = 1_800_000_000
	plantWarmUp = 2 * 3600
	// bootTime is how long after its link is up a modem has a session again.
	bootTime = 40
)

func oneOf[T any](r *rand.Rand, options ...T) T { return options[r.IntN(len(options))] }

func newPlant(seed uint64) *plant {
	r := rand.New(rand.NewPCG(seed, 78))
	p := &plant{
		random: r, olt: oneOf(r, "zte", "huawei", "huawei", ""), stateEvery: oneOf(r, 5, 10, 30, 60), lightEvery: oneOf(r, 0, 60, 300),
		pingEvery: oneOf(r, 0, 2), sessionEvery: oneOf(r, 0, 10, 60), trafficEvery: oneOf(r, 0, 60), radius: r.IntN(2) == 0,
		timeout: oneOf(r, 20, 75), lostWalks: r.IntN(2) == 0, restarts: r.IntN(3) > 0,
	}
	p.lag = oneOf(r, 0, p.stateEvery/2)
	if p.olt == "" {
		p.radius, p.sessionEvery, p.stateEvery, p.lightEvery = true, oneOf(r, 10, 60), 0, 0
	}
	// Real faults are far apart, since a line that keeps failing is rightly in doubt. Power may fail as often as it likes.
	at := plantWarmUp
	for faults := 0; len(p.troubles) < 7; {
		kind, length := oneOf[byte](r, 'p', 'p', 'p', 'c', 'x'), 500+r.IntN(900)
		if kind == 'x' && p.pingEvery+p.sessionEvery == 0 || kind != 'p' && faults == 1 {
			continue
		}
		if kind != 'p' {
			faults++
		} else if r.IntN(2) == 0 {
			length = 130 + r.IntN(200)
		}
		p.troubles = append(p.troubles, trouble{kind, at, at + length})
		at += length + oneOf(r, 200, 400, 1500) + r.IntN(100)
	}
	p.start()
	return p
}

func (p *plant) String() string {
	return fmt.Sprintf("olt %q every %d s (lag %d), light %d, pings %d, session %d, traffic %d, RADIUS %t after %d s, lost walks %t, restarts %v, troubles %v",
		p.olt, p.stateEvery, p.lag, p.lightEvery, p.pingEvery, p.sessionEvery, p.trafficEvery, p.radius, p.timeout, p.lostWalks, p.restarted, p.troubles)
}

func (t trouble) String() string { return fmt.Sprintf("%c %d-%d", t.kind, t.from, t.until) }

// latest returns the last trouble to have begun by some time, or the zero one.
func (p *plant) latest(second int) (found trouble) {
	for _, t := range p.troubles {
		if t.from <= second {
			found = t
		}
	}
	return found
}

// start begins a run from the last save, and from what has been logged since.
func (p *plant) start() {
	p.d, p.streams = detect.New(must.Get(detect.ParseConfig([]byte("version: 1"))), 10*time.Second), map[string]*detect.Stream{}
	if p.saved != nil {
		if err := p.d.Load(p.saved); err != nil {
			panic(err)
		}
	}
	p.d.SetLines([]string{"L"})
	p.d.WatchDowntimes(func(_ string, record []byte) { p.records = append(p.records, record) })
	p.d.WatchStates(func(change *detect.StateChange) {
		if change != nil {
			p.changes = append(p.changes, *change)
		}
	})
}

func (p *plant) save() {
	var file bytes.Buffer
	if err := p.d.Save(&file); err != nil {
		panic(err)
	}
	p.saved, p.changes, p.records = file.Bytes(), nil, nil
}

// restart is a clean one or a crash, just before some window.
func (p *plant) restart(window int) {
	if p.random.IntN(2) == 0 {
		p.save()
	} else {
		p.crashed = append(p.crashed, 10*window)
	}
	p.start()
	p.d.Open(int64(plantStart/10+window), 0)
	for _, record := range p.records {
		if err := p.d.RestoreDowntime(0, record); err != nil {
			panic(err)
		}
	}
	for _, change := range p.changes {
		p.d.RestoreState(0, change)
	}
	p.restarted = append(p.restarted, 10*window)
}

func (p *plant) send(metric string, second int, value float64) {
	if p.streams[metric] == nil {
		p.streams[metric] = &detect.Stream{Metric: metric}
	}
	p.d.Take(0, p.streams[metric], detect.Sample{Time: time.Unix(int64(plantStart+second), 0), Value: value})
}

func pickOf(condition bool, yes, no float64) float64 {
	if condition {
		return yes
	}
	return no
}

// poll sends the samples of one second.
func (p *plant) poll(second int) {
	t := p.latest(second)
	due := func(every, phase int) bool { return every > 0 && second%every == phase%every }
	modemDown := second < t.until && t.kind != 'x'
	unreachable := t.kind != 0 && second < t.until+bootTime
	hangsUp := t.kind == 'p' && p.olt == ""
	sessionEnds := t.from + int(pickOf(hangsUp, 0, float64(p.timeout)))
	if due(p.stateEvery, 3) && !p.losesWalk(second) {
		p.pollState(second, t, modemDown)
	}
	if due(p.lightEvery, 17) { // A walk is stamped as it ends.
		wasDown := t.kind != 0 && t.kind != 'x' && second < t.until+p.lightEvery/3
		p.send("hwGponOntOpticalDdmRxPower", second, pickOf(wasDown, math.MaxInt32, math.Round(-2000+4*p.random.NormFloat64())))
	}
	if due(p.pingEvery, 0) {
		p.send("probe_success", second, pickOf(unreachable, 0, 1))
	}
	if due(p.sessionEvery, 7) {
		p.send("link_up", second, pickOf(unreachable && second >= sessionEnds, 0, 1))
	}
	p.octets += pickOf(modemDown, 0, 1e5+1e3*p.random.NormFloat64())
	if due(p.trafficEvery, 3) && p.olt != "" {
		p.send("ifHCInOctets", second, math.Round(p.octets))
	}
	if p.radius && t.kind != 0 && second == sessionEnds {
		p.send("Acct-Terminate-Cause", second, pickOf(hangsUp, 1, 2))
	}
}

// losesWalk loses one poll of the states, well into each long trouble.
func (p *plant) losesWalk(second int) bool {
	t := p.latest(second)
	return p.lostWalks && t.until-t.from >= 500 && second >= t.from+400 && second < t.from+400+p.stateEvery && second < t.until
}

func (p *plant) pollState(second int, t trouble, modemDown bool) {
	if p.olt == "zte" {
		p.send("zxAnGponSrvOnuPhaseStatus", second, pickOf(modemDown, pickOf(t.kind == 'p', 5, 2), 4))
		return
	}
	cause := 13.0
	for _, earlier := range p.troubles {
		if earlier.from+p.lag <= second && earlier.kind != 'x' {
			cause = pickOf(earlier.kind == 'p', 13, 2)
		}
	}
	p.send("hwGponDeviceOntControlRunStatus", second, pickOf(modemDown, 2, 1))
	p.send("hwGponDeviceOntControlLastDownCause", second, cause)
}

// play runs a window, and returns its mark: healthy (.), blind (?), off (o), an alert whose cause is awaited (w), or any other (A).
func (p *plant) play(window int) byte {
	number := int64(plantStart/10 + window)
	if window%30 == 0 {
		p.save()
	}
	if p.restarts && 10*window > plantWarmUp && p.random.IntN(100) == 0 {
		p.restart(window)
	}
	for second := 10 * window; second < 10*window+10; second++ {
		p.poll(second)
		if p.random.IntN(10) == 0 {
			p.d.Forecast(number)
		}
	}
	switch value := p.d.Close(number)[0]; {
	case math.IsNaN(value) && p.d.Cause(0) == wire.PowerLost:
		return 'o'
	case math.IsNaN(value):
		return '?'
	case value > 1e-7:
		return '.'
	case p.d.Cause(0) == wire.CauseAwaited:
		return 'w'
	}
	return 'A'
}
