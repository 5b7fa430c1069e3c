package places

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A port is 16 lines that are polled once a window, through a real detector.
type port struct {
	*Gauges
	detector *detect.Detector
	metric   string
	level    func(line int, dB float64) float64
	random   *rand.Rand
	window   int64
}

var sixteen = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

func newPort() *port {
	p := &port{detector: detect.New(detect.Config{}, 10*time.Second), metric: "rx_power_dbm", random: rand.New(rand.NewPCG(2, 66)), window: 180_000_000}
	p.level = func(line int, dB float64) float64 { return -18 - float64(line)/4 + dB }
	for line := range sixteen {
		p.detector.AddLine(fmt.Sprint("L", line))
	}
	p.start()
	return p
}

func (p *port) start() {
	p.Gauges = NewGauges(10 * time.Second)
	p.SetPools(p.detector.Lines(), []Pool{{Key: 1, Lines: sixteen}})
	p.detector.WatchGauges(p.Take)
}

// poll returns in how many of so many polls the port was found worse. Its lines are off their levels by some dB.
func (p *port) poll(polls int, dB float64) (found int) {
	id, _ := p.detector.Metric(p.metric)
	for range polls {
		p.window++
		for line := range sixteen {
			p.detector.Observe(line, id, time.Unix(10*p.window, 0), p.level(line, dB+0.1*p.random.NormFloat64()))
		}
		p.detector.Close(p.window)
		found += len(p.Findings(nil, p.window))
	}
	return found
}

func TestAStepForTheWorseIsFoundOnAnyGaugeWithADirection(t *testing.T) {
	for metric, level := range map[string]func(line int, dB float64) float64{
		"rx_power_dbm":               func(_ int, dB float64) float64 { return -20 + dB },
		"hwGponOntOpticalDdmRxPower": func(_ int, dB float64) float64 { return math.Round(100 * (-20 + dB)) },
		"docsPnmCmDsOfdmRxMerMean":   func(_ int, dB float64) float64 { return math.Round(100 * (38 + dB)) },
		"snr_margin_db":              func(line int, dB float64) float64 { return 9 + float64(line) + dB },
		"adslAturCurrAtn":            func(_ int, dB float64) float64 { return math.Round(10 * (30 - dB)) },
		"rx_power_mw":                func(_ int, dB float64) float64 { return 0.01 * math.Pow(10, dB/10) },
	} {
		p := newPort()
		p.metric, p.level = metric, level
		if got := []int{p.poll(60, 0), p.poll(2, -1), p.poll(500, -1), p.poll(1, 0), p.poll(60, 0)}; !slices.Equal(got, []int{0, 0, 500, 1, 0}) {
			t.Errorf("%s: the polls that found it, before, during and after the fault: %v", metric, got)
		}
	}
}

func TestHarmlessChangesOfAPortAreNotFound(t *testing.T) {
	for name, story := range map[string]func(p *port) int{
		"two bad polls":        func(p *port) int { return p.poll(2, -3) + p.poll(30, 0) },
		"a rise that ends":     func(p *port) int { return p.poll(100, 1.5) + p.poll(100, 0) },
		"a drift in a pause":   func(p *port) int { p.window += 720; return p.poll(30, -1) },
		"a minority that fail": func(p *port) int { return p.only(7, 0).poll(30, -9) },
		"readings of 0": func(p *port) int {
			level := p.level
			p.level = func(int, float64) float64 { return 0 }
			found := p.poll(400, 0)
			p.level = level
			return found + p.poll(30, 0)
		},
		"a gauge with no direction": func(p *port) int {
			p.detector = detect.New(detect.Config{Metrics: map[string]profile.Metric{p.metric: {Bad: detect.Both}}}, 10*time.Second)
			p.detector.SetLines(p.lines)
			p.start()
			return p.poll(60, 0) + p.poll(30, 1) + p.poll(30, -1)
		},
		"a move to another port": func(p *port) int {
			p.SetPools(p.lines, []Pool{{Key: 2, Lines: sixteen}})
			return p.poll(60, -2)
		},
	} {
		if p := newPort(); p.poll(60, 0)+story(p) > 0 {
			t.Errorf("%s was found", name)
		}
	}
}

// only has just the first so many lines follow a story. The rest are off by some dB.
func (p *port) only(lines int, rest float64) *port {
	level := p.level
	p.level = func(line int, dB float64) float64 {
		if line >= lines {
			dB = rest
		}
		return level(line, dB)
	}
	return p
}

func TestAFallOutlastsAnEditAndARestart(t *testing.T) {
	p := newPort()
	p.poll(60, 0)
	p.poll(3, -1)
	p.SetPools(p.lines, []Pool{{Key: 0, Lines: sixteen[:4]}, {Key: 1, Lines: sixteen[4:]}})
	edited := p.poll(30, -1)
	var saved Saved
	must.Do(json.Unmarshal(must.Get(json.Marshal(p.Save())), &saved))
	p.start()
	p.Restore(saved)
	if got := []int{edited, len(p.Findings(nil, p.window)), p.poll(30, -1)}; !slices.Equal(got, []int{2 * 30, 1, 30}) {
		t.Errorf("the polls that found it: %v", got)
	}
	if r := p.Findings(nil, p.window)[0].Reason; r.Metric != p.metric || math.Abs(r.Value-r.Expected+1) > 0.15 {
		t.Errorf("its reason is %v", r)
	}
	if got := []int{p.poll(1, 0), p.poll(30, 0), p.poll(5, -1)}; !slices.Equal(got, []int{1, 0, 3}) {
		t.Errorf("the polls that found it after a repair and a relapse: %v", got)
	}
	if p.Accept(p.window, slices.Values(sixteen)); p.poll(30, -1) > 0 {
		t.Error("it outlasts its acceptance")
	}
}

func TestOnlyACollectorThatWouldKnowOfAFallVouchesForItsRepair(t *testing.T) {
	restart := func(p *port) {
		saved := p.Save()
		p.start()
		p.Restore(saved)
	}
	for name, c := range map[string]struct {
		then    func(*port)
		vouches bool
	}{
		"it saw the fall and the repair": {func(p *port) { p.poll(5, 0); restart(p) }, true},
		"it is new":                      {func(p *port) { p.start(); p.poll(60, -1) }, false},
		"it is new, and has restarted":   {func(p *port) { p.start(); p.poll(60, -1); restart(p); p.poll(5, -1) }, false},
		"it is new, and saw the repair":  {func(p *port) { p.start(); p.poll(60, -1); p.poll(3, 0); restart(p) }, true},
		"it is new, and told to accept":  {func(p *port) { p.start(); p.poll(5, -1); p.Accept(p.window, slices.Values(sixteen)) }, true},
		"it gets an old acceptance":      {func(p *port) { p.start(); p.Accept(p.window, slices.Values(sixteen)); p.poll(60, -1) }, false},
		"it is new, and down at an accept": {func(p *port) {
			p.start()
			p.poll(30, -1)
			restart(p)
			p.Accept(p.window, slices.Values(sixteen))
			p.poll(5, -1)
		}, true},
	} {
		p := newPort()
		p.poll(60, 0)
		p.poll(3, -1)
		onset := p.window
		c.then(p)
		if found, vouches := len(p.Findings(nil, p.window)) > 0, p.Witness(0).Vouches(onset); found || vouches != c.vouches {
			t.Errorf("%s: found is %v, and vouches %v", name, found, vouches)
		}
	}
}

// Nothing could then show a repair, so the fall would stand for a week.
func TestAFallEndsOnceItsLinesAllReadOnOtherSeries(t *testing.T) {
	p := newPort()
	p.poll(60, 0)
	p.poll(3, -1)
	gauge := p.gauges[p.metric]
	for line := range gauge.levels {
		gauge.levels[line].series += 2 // As if they had been read under the labels of a card that is now replaced.
	}
	if got := []int{p.poll(1, 0), p.poll(30, 0)}; !slices.Equal(got, []int{1, 0}) {
		t.Errorf("the polls that found it after the repair: %v", got)
	}
}
