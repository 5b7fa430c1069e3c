package detect

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// justTested counts the lines that the last forecast or close tested.
func (d *Detector) justTested() (lines int) {
	for _, stale := range d.forecast.stale {
		lines += int(oneIf(stale))
	}
	return lines
}

// Each feed is forecast after every second's write. These are all in seconds.
func TestALineIsTestedOnceAndBeforeTheClose(t *testing.T) {
	const lines, windows = 60, 30
	for _, feed := range []struct{ poll, late, flush int }{{1, 0, 1}, {2, 0, 1}, {3, 0, 1}, {5, 0, 1}, {10, 0, 1}, {1, 3, 1}, {2, 13, 1}, {1, 4, 10}, {10, 4, 10}} {
		t.Run(fmt.Sprintf("%+v", feed), func(t *testing.T) {
			b, streams := newBench(t, lines, Config{}), slices.Repeat([]Stream{{Metric: "dsl_snr"}}, lines)
			sent, ahead, atClose := 0, 0, 0
			for second := 100; second < 100+10*2*windows; second++ {
				window := int64(firstTest + second/10)
				for ; second%feed.flush == feed.flush/2 && sent <= second-feed.late; sent++ {
					for line := sent % feed.poll; line < lines && sent >= 80; line += feed.poll {
						b.Take(line, &streams[line], Sample{Time: timeOf(sent), Value: 20 + b.random.NormFloat64()/5})
					}
				}
				if second == 100+10*windows {
					ahead, atClose = 0, 0
				}
				clear(b.forecast.stale)
				b.ForecastComplete(window)
				if ahead += b.justTested(); second%10 == 9 {
					b.Seal(window)
					atClose += b.justTested()
				}
			}
			if ahead != lines*windows || atClose > 0 {
				t.Errorf("%d lines took %d tests ahead of their closes, and %d at them", lines*windows, ahead, atClose)
			}
		})
	}
}

// One detector only closes, and its twin is forecast at random moments too. Their pollers miss, repeat, delay and garble polls.
func TestForecastsOfAMessyFeedChangeNoVerdictAndNoBaseline(t *testing.T) {
	const lines = 24
	metrics := []string{"snr_margin_db", "rx_power_dbm", "rtt_ms", "ifInErrors", "ifInOctets", "ifOperStatus", "probe_success", "probe_duration_seconds"}
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 11))
		plain, hurried := newBench(t, lines, Config{}), newBench(t, lines, Config{})
		streams := map[*bench]map[[3]int]*Stream{plain: {}, hurried: {}}
		send := func(line, metric, poller, stamp, second int, value float64) {
			for b, own := range streams {
				key := [3]int{line, metric, poller}
				if own[key] == nil {
					own[key] = &Stream{Metric: metrics[metric], Labels: stream.Labels(fmt.Sprint("host=", poller))}
				}
				b.Take(line, own[key], Sample{Time: timeOf(stamp), Value: value, Arrived: time.Duration(second) * time.Second})
			}
		}
		var faultUntil, silentUntil, errors [lines]int
		alerts, blind := 0, 0
		for second := range 2000 {
			window := int64(firstTest + second/10)
			for line := range lines {
				if second > 600 && random.IntN(500) == 0 {
					*[]*int{&faultUntil[line], &silentUntil[line]}[random.IntN(2)] = second + random.IntN(100)
				}
				bad := oneIf(second < faultUntil[line])
				errors[line] += 50 * int(bad)
				for metric := range metrics {
					every, has := []int{1, 2, 3, 10, 30}[(line+metric/4)%5], line>>(metric/2)&1 == 0
					if !has || (second+line)%every != 0 || second < silentUntil[line] {
						continue
					}
					noise, down := random.NormFloat64(), bad*float64(line%3/2)
					value := []float64{
						20 + noise/5 - 9*bad, -20 + noise/10, 10 + math.Abs(noise) + 90*bad, float64(errors[line]),
						1e4*float64(second) + 1e3*random.Float64(), 1 + down, 1 - down, 0.01 + math.Abs(noise)/1000,
					}[metric]
					stamp := second - 3*int(oneIf(line%7 == 0))
					switch random.IntN(400) {
					case 0, 1, 2, 3: // It is missed.
					case 4:
						send(line, metric, 0, stamp, second, math.NaN())
					case 5:
						send(line, metric, 0, stamp-random.IntN(100), second, value)
					case 6:
						send(line, metric, 1, stamp, second, value)
					case 7:
						send(line, metric, 0, stamp, second, value+noise)
						fallthrough
					default:
						send(line, metric, 0, stamp, second, value)
					}
					if random.IntN(100) == 0 {
						hurried.forecastOf(window, completeLines)
					}
				}
			}
			if second%10 < 9 {
				continue
			}
			want, got := plain.Close(window), hurried.Close(window)
			if !slices.EqualFunc(got, want, sameBits) {
				t.Fatalf("seed %d, second %d:\n got %v\nwant %v", seed, second, got, want)
			}
			for _, p := range want {
				alerts, blind = alerts+int(oneIf(p <= clearAt)), blind+int(oneIf(math.IsNaN(p) && second > 1000))
			}
		}
		for id, m := range plain.metrics {
			twin := hurried.metrics[id]
			for slot, s := range m.series.all {
				if !s.sameAs(twin.series.read(slot, new(series))) || !reflect.DeepEqual(m.tails, twin.tails) {
					t.Fatalf("seed %d: %s has learnt something else in slot %d", seed, m.name, slot)
				}
			}
		}
		if alerts == 0 || blind == 0 {
			t.Errorf("seed %d: %d alerts and %d blind lines were compared", seed, alerts, blind)
		}
	}
}
