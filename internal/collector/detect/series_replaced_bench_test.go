package detect

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Each line has two links that only an undeclared label tells apart, so each window asks whether one's state replaces the other's.
func BenchmarkTwoLinks(b *testing.B) {
	const lines, counters, length = 3500, 5, 10 * time.Second
	d := New(must.Get(ParseConfig([]byte("version: 1\nmetrics: {link_up: {on_change: true}}"))), length)
	var names []string
	for line := range lines {
		names = append(names, fmt.Sprint("L", line))
	}
	d.SetLines(names)
	window := int64(1 << 27)
	d.Open(window, 0)
	polled := make([][]Stream, lines)
	for line := range lines {
		for _, labels := range []stream.Labels{"job=a,uplink=fibre", "job=a,uplink=lte"} {
			d.Take(line, &Stream{Metric: "link_up", Labels: labels}, Sample{Time: time.Unix(0, window*int64(length)), Value: 1})
			for i := range counters {
				polled[line] = append(polled[line], Stream{Metric: fmt.Sprint("in_errors_", i), Labels: labels})
			}
		}
	}
	play := func() {
		at := time.Unix(1, window*int64(length))
		for line, streams := range polled {
			for i := range streams {
				d.Take(line, &streams[i], Sample{Time: at, Value: 7, Arrived: time.Duration(at.UnixNano())})
			}
		}
		d.Close(window)
		d.Learn()
		window++
	}
	for range 30 {
		play()
	}
	for b.Loop() {
		play()
	}
}
