package detect

import "testing"

// A smokePing pings each line once a second, and is polled every window. A ping may be under way at a poll.
type smokePing struct {
	*bench
	totals  [][totalKinds]float64
	streams [][totalKinds]Stream
}

// run counts the windows in which line 0, with some loss and delay, alerts. No other line may.
func (s *smokePing) run(windows int, loss, delay float64) (alerts int) {
	for range windows {
		now := timeOf(10 * s.window)
		for line := range s.totals {
			totals, took := &s.totals[line], 0.0
			for range 9 + s.random.IntN(3) {
				answered := 1 - s.chance(0.001+loss*oneIf(line == 0), 1)
				took = answered * (0.02 + delay*oneIf(line == 0) + 0.0003*s.random.NormFloat64())
				totals[pings], totals[answers], totals[delays] = totals[pings]+1, totals[answers]+answered, totals[delays]+took
			}
			polled := *totals
			if took > 0 && s.random.IntN(10) == 0 {
				polled[answers], polled[delays] = polled[answers]-1, polled[delays]-took
			}
			for _, i := range s.random.Perm(totalKinds) {
				s.Take(line, &s.streams[line][i], Sample{Time: now, Value: polled[i], Arrived: now.Sub(timeOf(0))})
			}
		}
		for line, p := range s.Close(int64(firstTest + s.window)) {
			if alerts += int(oneIf(p <= alertAt)); line > 0 && p <= alertAt {
				s.t.Fatalf("window %d: healthy line %d has p = %g", s.window, line, p)
			}
		}
		s.window++
	}
	return alerts
}

func TestSmokePingsTotalsShowLightLossAndAModerateDelay(t *testing.T) {
	t.Parallel()
	const lines = 10
	s := &smokePing{newBench(t, lines, Config{}), make([][totalKinds]float64, lines), make([][totalKinds]Stream, lines)}
	for line := range lines {
		for i, name := range totalNames {
			s.streams[line][i] = Stream{Metric: name, Labels: "host=modem,job=smokeping"}
		}
	}
	for _, fault := range []struct{ loss, delay float64 }{{0.1, 0}, {0, 0.01}} {
		clear(s.totals) // The prober restarts.
		if alerts := s.run(300, 0, 0); alerts > 0 {
			t.Errorf("%d healthy windows alert", alerts)
		}
		if s.run(100, fault.loss, fault.delay); s.run(100, fault.loss, fault.delay) < 85 {
			t.Errorf("%+v does not go on alerting", fault)
		}
		s.run(30, 0, 0)
	}
}
