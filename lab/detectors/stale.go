package main

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/quorvet/quorvet/audit/trial/story"
	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/support/must"
)

type staleCommand struct {
	Ages  []int  `default:"0,30,120,360" help:"How many windows before the crash the baselines were saved."`
	Lines int    `default:"96"`
	Seed  uint64 `default:"1"`
}

// A staleTally counts windows of lines after a crash.
type staleTally struct{ healthy, alerting, blind, faulty, missed int }

func (c *staleCommand) Run() error {
	tallies := make([]staleTally, len(c.Ages))
	for i, s := range story.All() {
		c.crash(s, rand.New(rand.NewPCG(c.Seed, uint64(i))), tallies)
	}
	for i, t := range tallies {
		fmt.Printf("%d windows old: of %d healthy windows %d alert and %d are blind, and of %d faulty ones %d read healthy\n", c.Ages[i], t.healthy, t.alerting, t.blind, t.faulty, t.missed)
	}
	return nil
}

// crash gives one line in four a fault that begins within 200 windows before it.
func (c *staleCommand) crash(s story.Story, random *rand.Rand, tallies []staleTally) {
	const length, poll, crashAt, after = 10, 2, 900, 90
	first, running := random.IntN(8640), detect.New(detect.Config{}, length*time.Second)
	sensors, onsets := make([][]story.Sensor, c.Lines), make([]int, c.Lines)
	for line := range sensors {
		running.AddLine(fmt.Sprint(line))
		for _, metric := range s.Metrics {
			sensors[line] = append(sensors[line], metric.Model(story.Line{Dice: story.Dice{Rand: random}, Index: line, Poll: poll}))
		}
		if onsets[line] = math.MaxInt; s.HasFault && line%4 == 0 {
			onsets[line] = crashAt - random.IntN(200)
		}
	}
	fed, restarted := []*detect.Detector{running}, make([]*detect.Detector, len(c.Ages))
	for window := range crashAt + after {
		for i, age := range c.Ages {
			if window == crashAt-age {
				var file bytes.Buffer
				must.Do(running.Save(&file))
				restarted[i] = detect.New(detect.Config{}, length*time.Second)
				must.Do(restarted[i].Load(file.Bytes()))
			}
		}
		if window == crashAt {
			fed = restarted
		}
		for second := (first + window) * length; second < (first+window+1)*length; second += poll {
			for line := range sensors {
				for i, sensor := range sensors[line] {
					value := sensor(float64(second), window >= onsets[line])
					for _, d := range fed {
						if metric, tested := d.Metric(s.Metrics[i].Name); tested {
							d.Observe(line, metric, time.Unix(int64(second)+86400, 0), value)
						}
					}
				}
			}
		}
		for i, d := range fed {
			for line, p := range d.Close(int64(first + window + 86400/length)) {
				if window >= crashAt {
					tallies[i].add(p, window >= onsets[line])
				}
			}
		}
	}
}

func (t *staleTally) add(p float64, faulty bool) {
	if faulty {
		if t.faulty++; p > 1e-4 {
			t.missed++
		}
		return
	}
	if t.healthy++; p <= 1e-7 {
		t.alerting++
	} else if math.IsNaN(p) {
		t.blind++
	}
}
