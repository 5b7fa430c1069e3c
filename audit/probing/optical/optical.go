// Package optical polls the light of a made-up OLT, for the test of whole ports.
package optical

import (
	"fmt"
	"io"
	"iter"
	"math"
	"time"

	"github.com/quorvet/quorvet/audit/probing/access"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/collector/places"
	"github.com/quorvet/quorvet/internal/model/fdr"
)

const (
	// Window is the time between closes.
	Window = 10 * time.Second
	metric = "rx_power_dbm"
)

// Start is when a story begins.
var Start = time.Unix(1_800_000_000, 0)

// A Story is some days of an OLT.
type Story struct {
	access.Optics
	Ports, PerPort int
	Seed           uint64
	Length, Every  time.Duration
	// InTurn spreads each port's polls over the time between them.
	InTurn bool
	// The first Faulty ports lose so many dB From one time Until another, on all but their first Spared lines.
	Faulty, Spared int
	Loss           float64
	From, Until    time.Duration
}

// windows yields the start of each, with its readings.
func (s Story) windows() iter.Seq2[time.Duration, []detect.GaugeReading] {
	return func(yield func(time.Duration, []detect.GaugeReading) bool) {
		light, turns := access.NewLight(s.Ports, s.PerPort, s.Optics, s.Seed), make([][]int, s.Every/Window)
		for line := range s.Ports * s.PerPort {
			turn := 0
			if s.InTurn {
				turn = line % s.PerPort * len(turns) / s.PerPort
			}
			turns[turn] = append(turns[turn], line)
		}
		var readings []detect.GaugeReading
		for at := time.Duration(0); at < s.Length; at += Window {
			lost := func(line int) float64 {
				if at >= s.From && at < s.Until && line/s.PerPort < s.Faulty && line%s.PerPort >= s.Spared {
					return s.Loss
				}
				return 0
			}
			light.Pass(at)
			readings = readings[:0]
			light.Poll(turns[int(at/Window)%len(turns)], s.Every, lost, func(line int, dBm float64) {
				readings = append(readings, detect.GaugeReading{Line: line, Value: dBm})
			})
			if !yield(at, readings) {
				return
			}
		}
	}
}

// Write gives the story as the inventory and the samples that a backtest takes.
func (s Story) Write(inventory, samples io.Writer) {
	fmt.Fprintln(inventory, "line,node,port")
	for line := range s.Ports * s.PerPort {
		fmt.Fprintf(inventory, "L%d,olt,p%d\n", line, line/s.PerPort)
	}
	fmt.Fprintln(samples, "time,line,metric,value")
	for at, readings := range s.windows() {
		for _, r := range readings {
			fmt.Fprintf(samples, "%d,L%d,%s,%.2f\n", Start.Add(at).Unix(), r.Line, metric, r.Value)
		}
	}
}

// An Outcome is what a collector's test made of a Story.
type Outcome struct {
	// Found has the polls from each fault's onset to its first alert, and Overhang those from its repair to its last. They are infinite if it had none.
	Found, Overhang []float64
	// Sizes has the dB that each one's first alert gave.
	Sizes []float64
	// False counts the alerts that began on healthy ports.
	False int
}

// Run tests the ports alone, which is far quicker than a backtest.
func (s Story) Run() (o Outcome) {
	test, gauge, pools := places.NewGauges(Window), lightGauge(), make([]places.Pool, s.Ports)
	for line := range s.Ports * s.PerPort {
		pool := &pools[line/s.PerPort]
		pool.Key, pool.Lines = fdr.PlaceKey(line/s.PerPort), append(pool.Lines, line)
	}
	test.SetPools(make([]string, s.Ports*s.PerPort), pools)
	for range s.Faulty {
		o.Found, o.Overhang = append(o.Found, math.Inf(1)), append(o.Overhang, math.Inf(1))
	}
	alertedAt := make([]time.Duration, s.Ports)
	for at, readings := range s.windows() {
		window := int64(at / Window)
		test.Take(window, gauge, func(yield func(detect.GaugeReading) bool) {
			for i := 0; i < len(readings) && yield(readings[i]); i++ {
			}
		})
		for _, f := range test.Findings(nil, window) {
			port, begins := int(f.Key), alertedAt[f.Key] != at-Window
			if alertedAt[port] = at; port >= s.Faulty || at < s.From {
				o.False += map[bool]int{true: 1}[begins]
				continue
			}
			if o.Overhang[port] = float64(at+Window-s.Until) / float64(s.Every); math.IsInf(o.Found[port], 1) {
				o.Found[port] = float64(at+Window-s.From) / float64(s.Every)
				o.Sizes = append(o.Sizes, f.Reason.Expected-f.Reason.Value)
			}
		}
	}
	return o
}

// lightGauge returns the metric as a collector knows it.
func lightGauge() (gauge detect.DirectedGauge) {
	d := detect.New(detect.Config{}, Window)
	d.SetLines([]string{"L"})
	d.WatchGauges(func(_ int64, g detect.DirectedGauge, _ iter.Seq[detect.GaugeReading]) { gauge = g })
	id, _ := d.Metric(metric)
	d.Observe(0, id, Start, -20)
	d.Close(Start.UnixNano() / int64(Window))
	return gauge
}
