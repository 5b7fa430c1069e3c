package detect

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Each pair of bytes is one step: a sample of some stream, a close, a change of lines, a restart or an acceptance.
func FuzzTake(f *testing.F) {
	f.Add("ifOperStatus", "ifOperStatus", "down(2)", []byte("\x00\x01\x11\x00\x22\x01\x0c\x00\x31\x02\x0d\x01\x01\x01\x0e\x00\x41\x01\x0c\x01"))
	f.Add("onu_state_1", "state", "O6", []byte("\x03\x01\x53\x03\x0c\x00\x13\x01\x0f\x00\x0c\x09\x53\x00"))
	f.Fuzz(func(t *testing.T, metric, label, word string, steps []byte) {
		metrics := []string{"ifOperStatus", "probe_success", "probe_duration_seconds", metric, "interface_oper_status", "wan_loss_percent"}
		sets := []stream.Labels{"", "ifName=a", "ifName=a,job=x", "job=y", "job=y,replica=b", stream.Labels(stream.Pair([]byte(label), []byte(cmp.Or(word, "none")))), "ifOperStatus=up", "ifIndex=2,job=x"}
		d, streams, now := New(Config{}, testWindow), map[byte]*Stream{}, timeOf(0)
		d.SetLines([]string{"a", "b"})
		for step := range slices.Chunk(steps[:min(len(steps), 400)&^1], 2) {
			switch what, value := step[0]&15, step[1]; what {
			case 12:
				d.Seal(now.UnixNano() / int64(testWindow))
				now = now.Add(testWindow << (value % 16))
			case 13:
				d.SetLines([][]string{{"a", "b"}, {"b", "a"}, {"c", "a"}}[value%3])
			case 14:
				must.Do(d.Load(saved(t, d)))
			case 15:
				d.Accept(int(value % 2))
			default:
				if streams[step[0]] == nil {
					streams[step[0]] = &Stream{Metric: metrics[what%6], Labels: sets[step[0]>>4%8]}
				}
				now = now.Add(100 * time.Millisecond)
				d.Take(int(what/6), streams[step[0]], Sample{Time: now, Value: float64(value % 3), Word: []string{"", word}[value/3%2], Arrived: now.Sub(timeOf(0))})
			}
		}
		must.Do(d.Explain(io.Discard, nil))
		for line := range d.lines {
			keys := map[[2]string]bool{}
			for m, s := range d.seriesOf(line) {
				if key := [2]string{m.name, s.Selector}; keys[key] {
					t.Errorf("two series have the key %s", s.name(m))
				} else {
					keys[key] = true
				}
			}
		}
	})
}

// A series gets its own copy of its identity when its host turns out to be a target, while a line's new streams share the first one's.
func TestASummedTotalGoesOnUnderACopyOfItsIdentity(t *testing.T) {
	metrics := []string{"ifInErrors", "ifOutErrors"}
	d := New(Config{}, testWindow)
	d.SetLines([]string{"a"})
	take := func(metric string, after time.Duration, total float64) float64 {
		st := &Stream{Metric: metric, Labels: "ifName=a", Sum: &stream.Sum{Rate: 20 / float64(testWindow), Rated: true}}
		if got := d.Take(0, st, Sample{Time: timeOf(0).Add(after), Value: total, Arrived: after + 1}); got != Taken {
			t.Fatalf("a sample of %s has the outcome %v", metric, got)
		}
		_, o := d.bound(st.ref)
		return o.Source.Newest.Value
	}
	for _, metric := range metrics {
		take(metric, 0, 1000)
	}
	d.Close(timeOf(0).UnixNano() / int64(testWindow))
	for _, r := range d.index[0].refs {
		_, o := d.bound(r)
		o.Source.Identity = new(*o.Source.Identity)
	}
	for _, metric := range metrics {
		if got := take(metric, testWindow, 7); got != 1020 {
			t.Errorf("%s went from 1000 to %g", metric, got)
		}
	}
}
