package collector

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/twmb/franz-go/pkg/kgo"
	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

var feedSeeds = flag.Int("feed-seeds", 2, "how many random stories each feed is put through")

// A carrier is one way in which samples reach a collector: written to a path, or else streamed in a format.
type carrier struct {
	path, media string
	format      feed.Format
	encode      func(line, metric string, value float64, at time.Time) []byte
}

var carriers = map[string]carrier{
	"influx":          {path: "/write", media: "text/plain", encode: inInflux},
	"remote write":    {path: "/api/v1/write", media: "application/x-protobuf", encode: inRemoteWrite},
	"otlp":            {path: "/v1/metrics", media: "application/x-protobuf", encode: inOTLP},
	"otlp-json":       {path: "/v1/metrics", media: "application/json", encode: inOTLPJSON},
	"kafka influx":    {format: feed.Influx, encode: inInflux},
	"kafka gnmic":     {format: feed.Gnmic, encode: inGnmic},
	"kafka otlp":      {format: feed.OTLP, encode: inOTLP},
	"kafka otlp-json": {format: feed.OTLPJSON, encode: inOTLPJSON},
}

func inInflux(line, metric string, value float64, at time.Time) []byte {
	return fmt.Appendf(nil, "%s,line=%s value=%g %d", metric, line, value, at.UnixNano())
}

func inGnmic(line, metric string, value float64, at time.Time) []byte {
	return fmt.Appendf(nil, `{"timestamp":%d,"tags":{"line":%q},"values":{%q:%g}}`, at.UnixNano(), line, metric, value)
}

func inOTLPJSON(line, metric string, value float64, at time.Time) []byte {
	return fmt.Appendf(nil, `{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":%q,"gauge":{"dataPoints":[`+
		`{"timeUnixNano":"%d","asDouble":%g,"attributes":[{"key":"line","value":{"stringValue":%q}}]}]}}]}]}]}`, metric, at.UnixNano(), value, line)
}

func inOTLP(line, metric string, value float64, at time.Time) []byte {
	var data metricspb.MetricsData
	must.Do(protojson.Unmarshal(inOTLPJSON(line, metric, value, at), &data))
	return must.Get(proto.Marshal(&data))
}

func inRemoteWrite(line, metric string, value float64, at time.Time) []byte {
	field := func(to []byte, number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(to, number, protowire.BytesType), content)
	}
	label := func(to []byte, name, text string) []byte {
		return field(to, 1, field(field(nil, 1, []byte(name)), 2, []byte(text)))
	}
	sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(value))
	sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(at.UnixMilli()))
	return snappy.Encode(nil, field(nil, 1, field(label(label(nil, "__name__", metric), "line", line), 2, sample)))
}

// A feedStory has eight lines. Each has a prompt metric that shows nothing, a steadily late one, and a state that is sent only on change.
// Either of the last two can show a fault. Like any real sender, it repeats only what was not confirmed.
type feedStory struct {
	*plant
	carrier   carrier
	dice      *rand.Rand
	statesKey string // after the node's name
	lines     [8]storyLine
	unsent    [][]byte
	forgotten bool // changes may have been lost for good
}

type storyLine struct {
	lag         time.Duration
	state, late outage
	// upOnRecord says that the topic still shows the link up. Without that or an anchor, a new collector cannot tell it from an unused port.
	upOnRecord, unused bool
}

// An outage is that of one metric. It comes only once, since a line that flaps is blind between its outages.
type outage struct {
	on        bool
	changedAt time.Time
}

func (o *outage) toggle() (changed bool) {
	if changed = o.on || o.changedAt.IsZero(); changed {
		o.on, o.changedAt = !o.on, time.Now()
	}
	return changed
}

func (s *feedStory) send(line int, key, metric string, value float64, at time.Time) {
	body := s.carrier.encode(fmt.Sprint("L", line), metric, value, at)
	if s.carrier.path == "" {
		s.queued = append(s.queued, kgo.KeySliceRecord([]byte(nodeName(line/2)+key), body))
	} else {
		s.unsent = append(s.unsent, body)
	}
}

func (s *feedStory) sendState(line int) {
	l := &s.lines[line]
	if s.send(line, s.statesKey, "interface_oper_status", pick(l.state.on, 2.0, 1), time.Now()); !l.state.on {
		l.upOnRecord = true
	}
}

// play polls for some windows, and checks that no line reads healthy once its fault has been sent.
func (s *feedStory) play(windows int) (reports []wire.Report) {
	for range 2 * windows {
		now := time.Now()
		var faulty []uint32
		for i, l := range s.lines {
			shows := l.late.on && now.Sub(l.late.changedAt) >= l.lag
			s.send(i, "", "port_link_up", 1, now)
			if s.send(i, "", "dsl_link_up", pick(shows, 0.0, 1), now.Add(-l.lag)); shows || l.state.on {
				faulty = append(faulty, uint32(i))
			}
		}
		for len(s.unsent) > 0 && request(s.handler, http.MethodPost, s.carrier.path, string(s.unsent[0]), "Content-Type", s.carrier.media).Code != http.StatusServiceUnavailable {
			s.unsent = s.unsent[1:]
		}
		latest := s.stream(window / 2)
		for _, line := range faulty {
			if strings.Contains(story(latest, line), ".") {
				s.t.Errorf("at %s L%d reads healthy, and is %+v", now.Format(time.TimeOnly), line, s.lines[line])
			}
		}
		reports = append(reports, latest...)
	}
	return reports
}

func (s *feedStory) changeSome() {
	for i := range s.lines {
		switch l := &s.lines[i]; {
		case s.dice.IntN(pick(l.state.on, 3, 7)) == 0 && l.state.toggle():
			s.sendState(i)
		case s.dice.IntN(pick(l.late.on, 2, 8)) == 0:
			l.late.toggle()
		}
	}
}

// wantVerdicts checks that each line has its true verdict, wherever one can be had.
func (s *feedStory) wantVerdicts() {
	reports := s.play(2)
	for i, l := range s.lines {
		want := `\.+`
		switch down, tested := l.state.on, l.lag < time.Minute; {
		case down && !s.forgotten && !l.unused, l.late.on && tested:
			want = `A+`
		case s.forgotten, down && l.unused:
			want = pick(down, `[A?]+`, `[.?]+`)
		case !tested:
			want = `\?+`
		}
		if wantStory(s.t, reports, uint32(i), want); s.t.Failed() {
			s.t.Fatalf("L%d is %+v\n%s", i, l, request(s.handler, http.MethodGet, "/explain", "").Body)
		}
	}
}

func (s *feedStory) loseRecords() {
	s.forgotten = true
	for i := range s.lines {
		s.lines[i].upOnRecord = false
	}
}

// A mishap begins, and returns what ends it.
type mishap struct {
	name  string
	begin func(*feedStory) (end func())
}

// whileDown stops the collector, and does something just before it starts again.
func whileDown(crashed bool, do func(*feedStory)) func(*feedStory) func() {
	return func(s *feedStory) func() {
		if crashed {
			s.data = copyOf(s.t, s.data)
		}
		s.stop()
		return func() { do(s); s.restartAfter(0) }
	}
}

var collectorMishaps = []mishap{
	{"a stop", whileDown(false, func(*feedStory) {})},
	{"a crash", whileDown(true, func(*feedStory) {})},
}

var kafkaMishaps = []mishap{
	{"a new seat", func(s *feedStory) func() {
		for i := range s.lines { // With no anchors, a link that is polled must be seen to work.
			l := &s.lines[i]
			l.late.on, l.unused = false, !l.upOnRecord
		}
		whileDown(false, func(s *feedStory) { s.data = s.t.TempDir() })(s)()
		s.play(3)
		return func() {}
	}},
	{"records expire", whileDown(true, func(s *feedStory) { s.loseRecords(); s.expire() })},
	{"the topic is made again", whileDown(false, func(s *feedStory) { s.loseRecords(); s.remakeTopic() })},
	{"the brokers stall", func(s *feedStory) func() { return hitches["the brokers stall"](s.plant) }},
	{"a transaction stays open", func(s *feedStory) func() {
		x := s.transactor()
		must.Do(x.BeginTransaction())
		must.Do(x.ProduceSync(s.t.Context(), kgo.KeyStringRecord(nodeName(s.dice.IntN(4))+s.statesKey, "")).FirstErr())
		return func() { x.end(kgo.TryAbort); x.Close() }
	}},
}

func TestNoMishapOfAFeedHidesAFaultOrBlindsALineForLong(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, c := range carriers {
		for seed := range *feedSeeds {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				inPlant(t, func(p *plant) { p.nodes, p.format = 0, c.format }, func(p *plant) {
					s := &feedStory{plant: p, carrier: c, dice: rand.New(rand.NewPCG(uint64(seed), uint64(len(name)))), statesKey: pick(seed%2 == 0, "", ":states")}
					s.run(append(pick(c.path == "", kafkaMishaps, nil), collectorMishaps...))
				})
			})
		}
	}
}

func (s *feedStory) run(mishaps []mishap) {
	for i := range s.lines {
		s.lines[i].lag = []time.Duration{0, 12, 30, 45, 90}[s.dice.IntN(5)] * time.Second
		s.sendState(i)
	}
	s.play(4)
	for _, i := range s.dice.Perm(len(mishaps)) {
		s.changeSome()
		s.play(1)
		s.t.Log(time.Now().Format(time.TimeOnly), mishaps[i].name)
		end := mishaps[i].begin(s)
		s.changeSome()
		s.play(1 + s.dice.IntN(9))
		end()
		s.play(5)
		if s.wantVerdicts(); s.forgotten {
			for line := range s.lines {
				s.sendState(line)
			}
			s.forgotten = false
			s.play(5)
			s.wantVerdicts()
		}
	}
}
