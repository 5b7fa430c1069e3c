package detect

import (
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// SmokePing's prober gives only running totals: of its pings, of their answers, and of those answers' delays.
// Each total's rate depends on how many pings fell between two polls, which hides a small change. Their ratios do not.
// So this file works out each poll's loss and mean delay, which are then tested as any prober's are.

// The totals.
const (
	pings = iota
	answers
	delays
	totalKinds
)

var totalNames = [totalKinds]string{"smokeping_requests_total", "smokeping_response_duration_seconds_count", "smokeping_response_duration_seconds_sum"}

// totalOf returns which total a metric is, or -1.
func totalOf(name string) int {
	return slices.IndexFunc(totalNames[:], func(total string) bool { return strings.HasSuffix(strings.TrimSuffix(name, "_counter"), total) })
}

// mostUnpaired bounds the samples of one total that wait for the others of their poll.
const mostUnpaired = 64

// pingTotals follows one target of one prober.
type pingTotals struct {
	id          stream.Identity
	loss, delay quotient
}

// A quotient pairs the samples of two totals by their time.
type quotient struct {
	stream   Stream
	unpaired [2][]stream.Sample
	last     [2]float64
	at       int64 // of the last pair, or 0
	// behind is the most that the first total has been behind the second. A ping that is under way at one poll is answered by the next.
	behind float64
}

// noteTotal takes a sample of a series that is one of the totals.
func (d *Detector) noteTotal(r ref, s stream.Sample) {
	m, o := d.bound(r)
	line, t := int(o.Line), d.index[o.Line].totalsOf(*o.Source.Identity)
	give := func(q *quotient, value float64) {
		d.Take(line, &q.stream, Sample{Time: time.Unix(0, s.Time), Value: value, Arrived: time.Duration(s.Time)})
	}
	if q := &t.loss; m.total != delays {
		if _, sent, lost := q.add(int(oneIf(m.total == pings)), s); sent > 0 {
			give(q, min(lost/sent, 1))
		}
	}
	if q := &t.delay; m.total != pings {
		if sum, answered, _ := q.add(int(oneIf(m.total == answers)), s); answered > 0 {
			give(q, sum/answered)
		}
	}
}

func (l *lineIndex) totalsOf(id stream.Identity) *pingTotals {
	if at := slices.IndexFunc(l.totals, func(t *pingTotals) bool { return t.id == id }); at >= 0 {
		return l.totals[at]
	}
	t := &pingTotals{id: id}
	t.loss.stream, t.delay.stream = Stream{Metric: "smokeping_loss_ratio", Labels: id.Labels()}, Stream{Metric: "smokeping_rtt_seconds", Labels: id.Labels()}
	l.totals = append(l.totals[max(len(l.totals)-MaxSiblings+1, 0):], t)
	return t
}

// add takes a sample of the dividend (0) or the divisor (1). If that completes a poll,
// it returns how far each has risen, and how much further the first has fallen behind. After a restart it returns zeros.
func (q *quotient) add(which int, s stream.Sample) (dividend, divisor, short float64) {
	if s.Time <= q.at {
		return 0, 0, 0
	}
	own, other := &q.unpaired[which], &q.unpaired[1-which]
	at := slices.IndexFunc(*other, func(o stream.Sample) bool { return o.Time == s.Time })
	if at < 0 {
		*own = append((*own)[max(len(*own)-mostUnpaired+1, 0):], s)
		return 0, 0, 0
	}
	before := *q
	q.last[which], q.last[1-which], q.at, *other = s.Value, (*other)[at].Value, s.Time, (*other)[at+1:]
	dividend, divisor, q.behind = q.last[0]-before.last[0], q.last[1]-before.last[1], q.last[1]-q.last[0]
	if before.at == 0 || !(dividend >= 0 && divisor >= 0) {
		return 0, 0, 0
	}
	q.behind = max(q.behind, before.behind)
	return dividend, divisor, q.behind - before.behind
}
