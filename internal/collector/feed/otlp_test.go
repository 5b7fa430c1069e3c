package feed

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	exportpb "go.opentelemetry.io/proto/slim/otlp/collector/metrics/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/quorvet/quorvet/internal/support/must"
)

func attribute(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, key, value)
}

// otlpText returns a request whose resource is line A.
func otlpText(metrics ...string) []byte {
	return fmt.Appendf(nil, `{"resourceMetrics":[{"resource":{"attributes":[%s,%s]},"scopeMetrics":[{"scope":{"name":"s","version":"1"},"metrics":[%s]}]}]}`,
		attribute("line", "A"), attribute("host", "poller"), strings.Join(metrics, ","))
}

func asProtobuf(text []byte) []byte {
	var request exportpb.ExportMetricsServiceRequest
	must.Do(protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, &request))
	return must.Get(proto.Marshal(&request))
}

func asJSON(body []byte) []byte {
	var request exportpb.ExportMetricsServiceRequest
	must.Do(proto.Unmarshal(body, &request))
	return must.Get(protojson.Marshal(&request))
}

func gauge(name string, points ...string) string {
	return fmt.Sprintf(`{"name":%q,"gauge":{"dataPoints":[%s]}}`, name, strings.Join(points, ","))
}

func otlpGauges(lines, metrics int) []byte {
	var points, all []string
	for i := range lines {
		points = append(points, `{"timeUnixNano":"1700000000000000000","asDouble":31.25,"attributes":[`+attribute("line", fmt.Sprint("line-", i))+`]}`)
	}
	for m := range metrics {
		all = append(all, gauge(fmt.Sprint("dsl.", m), points...))
	}
	return asProtobuf(otlpText(all...))
}

var everyKind = otlpText(
	`{"name":"h","histogram":{"dataPoints":[{},{}]},"ofALaterVersion":[1]}`,
	gauge("dsl.snr", `{"timeUnixNano":"5000000000","asDouble":31.5,"exemplars":[{"traceId":"5b8efff798038103d269b633813fc60c"}]}`,
		`{"asInt":"-2","attributes":[`+attribute("line", "B")+`,{"key":"port","value":{"intValue":7}}]}`,
		`{"asDouble":0,"flags":1}`, `{"asDouble":"NaN"}`, `{"asInt":1,"attributes":[`+attribute("line", "")+`]}`),
	`{"name":"c","sum":{"aggregationTemporality":2,"dataPoints":[{"timeUnixNano":5000000000,"asInt":0}]}}`,
	`{"name":"d","sum":{"aggregationTemporality":1,"dataPoints":[{"timeUnixNano":5000000000,"asInt":3},{"timeUnixNano":6000000000,"asInt":-1}]}}`,
	`{"name":"neither","sum":{"dataPoints":[{"asInt":3}]}}`,
)

func TestOTLPTakesWhatItCanAndCountsTheRest(t *testing.T) {
	for media, body := range map[string][]byte{jsonType: everyKind, protobuf: asProtobuf(everyKind)} {
		var sink recorder
		response := post(&sink, DefaultNaming(), "/v1/metrics", gzipped(body), "Content-Type", media+"; charset=utf-8", "Content-Encoding", "gzip")
		want := []string{"A dsl_snr 31.5 5000", "B dsl_snr -2 now", "A c 0 5000", "A d 3 5000"}
		if !slices.Equal(sink.samples, want) || sink.series[1] != "host=poller,otel.scope.name=s,port=7" || sink.dropped != [...]int{Malformed: 2, Unnamed: 1, Ignored: 4} {
			t.Errorf("%s: got %+v, want %q", media, sink, want)
		}
		var reply exportpb.ExportMetricsServiceResponse
		unmarshal := map[string]func([]byte, proto.Message) error{jsonType: protojson.Unmarshal, protobuf: proto.Unmarshal}[media]
		must.Do(unmarshal(response.Body.Bytes(), &reply))
		if partial := reply.GetPartialSuccess(); response.Code != 200 || response.Header().Get("Content-Type") != media ||
			partial.GetRejectedDataPoints() != 5 || !strings.Contains(partial.GetErrorMessage(), "histograms") {
			t.Errorf("%s: got %d %v %v", media, response.Code, response.Header(), partial)
		}
	}
}

func TestOTLPStatuses(t *testing.T) {
	deep := otlpText(gauge("m", `{"asInt":1,"attributes":[{"key":"k","value":`+strings.Repeat(`{"arrayValue":{"values":[`, 100)+strings.Repeat(`]}}`, 100)+`}]}`))
	// Each of its metrics repeats a resource of 4 MiB.
	var metrics []byte
	for i := range 1000 {
		metrics = nested(metrics, 2, nested(nested(nil, 1, fmt.Append(nil, i)), 5, nested(nil, 1, nil)))
	}
	costly := nested(nil, 1, nested(nested(nil, 1, nested(nil, 1, nested(nil, 1, make([]byte, 4<<20)))), 2, metrics))
	for name, c := range map[string]struct {
		media  string
		body   []byte
		status int
		reason string
	}{
		"empty":           {protobuf, nil, 200, ""},
		"empty JSON":      {jsonType, []byte("\ufeff{}"), 200, "{}"},
		"another type":    {"text/plain", everyKind, 415, jsonType},
		"truncated":       {protobuf, asProtobuf(everyKind)[:150], 400, "EOF"},
		"truncated JSON":  {jsonType, everyKind[:500], 400, `{"message":"not OTLP`},
		"deep":            {protobuf, asProtobuf(deep), 400, "nested"},
		"deep groups":     {protobuf, bytes.Repeat([]byte{0x13}, 1<<20), 400, "OTLP"},
		"deep JSON":       {jsonType, deep, 400, "depth"},
		"deep and unread": {jsonType, []byte(`{"x":` + strings.Repeat("[", 1<<20)), 400, "depth"},
		"many values":     {jsonType, otlpText(gauge("m", strings.Repeat("{},", maxJSONValues/2)+"{}")), 413, "smaller"},
		"too large":       {protobuf, make([]byte, MaxBody+1), 413, "smaller"},
		"over the budget": {protobuf, costly, 400, "shorter"},
		"not ready":       {jsonType, everyKind, 503, "retry"},
	} {
		sink := recorder{starting: c.status == 503}
		response := post(&sink, DefaultNaming(), "/v1/metrics", gzipped(c.body), "Content-Type", c.media, "Content-Encoding", "gzip")
		if response.Code != c.status || !strings.Contains(response.Body.String(), c.reason) || sink.samples != nil {
			t.Errorf("%s: got %d %q and took %q, want %d with %q", name, response.Code, response.Body, sink.samples, c.status, c.reason)
		}
	}
}

func deltaText(start, end, value int64) []byte {
	return otlpText(fmt.Sprintf(`{"name":"d","sum":{"aggregationTemporality":1,"isMonotonic":true,
		"dataPoints":[{"startTimeUnixNano":%d,"timeUnixNano":%d,"asInt":%d}]}}`, start, end, value))
}

func TestDeltasBecomeATotal(t *testing.T) {
	type point struct{ end, value int64 } // Each is of 40 s, and arrives 40 s after the one before.
	for name, c := range map[string]struct {
		points []point
		totals string
	}{
		"sent again":             {[]point{{2, 10}, {3, 10}, {3, 10}, {2, 10}, {4, 10}}, "10 20 20 20 30"},
		"overtaken":              {[]point{{2, 10}, {4, 10}, {3, 10}, {5, 10}}, "10 30 40"},
		"a burst after a gap":    {[]point{{2, 0}, {6, 50}}, "0 50"},
		"the device restarts":    {[]point{{2, 10}, {3, -500}, {4, 10}}, "10 0 10"},
		"a clock that was ahead": {[]point{{2, 10}, {9000, 10}, {4, 10}, {5, 10}, {6, 10}}, "10 20 20 30"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sink recorder
			b := newBatch(&sink)
			for _, p := range c.points {
				must.Get(parseOTLPJSON(deltaText((p.end-1)*40e9, p.end*40e9, p.value), b))
				must.Get(b.finish())
				b.catalogue = catalogue{naming: b.naming} // Totals must outlast it.
				time.Sleep(40 * time.Second)
			}
			var got []string
			for _, s := range sink.samples {
				got = append(got, strings.Fields(s)[2])
			}
			if strings.Join(got, " ") != c.totals {
				t.Errorf("%s: got %s, want %s", name, got, c.totals)
			}
		})
	}
}

func TestEachDeltaCountsOnceOrIsRejected(t *testing.T) {
	type point struct{ start, end, value int64 } // in seconds
	var long []point
	for i := range int64(remembered) {
		long = append(long, point{4 + i, 5 + i, 10})
	}
	for name, c := range map[string]struct {
		points   []point // after two of 10, which end at 2 and 3
		total    string
		rejected int
	}{
		"a burst, overtaken and repeated": {[]point{{5, 6, 10}, {4, 5, 500}, {3, 4, 300}, {4, 5, 500}, {6, 7, 10}, {3, 4, 300}, {7, 8, 10}}, "850", 0},
		"every other is overtaken":        {[]point{{4, 5, 0}, {3, 4, 70}, {6, 7, 0}, {5, 6, 70}, {7, 8, 0}}, "160", 0},
		"usual traffic before a fall":     {[]point{{4, 5, 0}, {3, 4, 10}, {5, 6, 0}}, "20", 1},
		"less than was made up":           {[]point{{4, 5, 10}, {3, 4, 0}, {5, 6, 0}}, "40", 0},
		"every other is lost":             {[]point{{4, 5, 10}, {6, 7, 10}}, "60", 0},
		"the sender slows down":           {[]point{{3, 5, 20}, {5, 7, 20}, {7, 9, 10}}, "70", 0},
		"the sender speeds up again":      {[]point{{3, 6, 30}, {6, 7, 10}, {8, 9, 10}}, "80", 0},
		"older than the first":            {[]point{{0, 1, 500}, {3, 4, 10}}, "30", 1},
		"in too long a gap":               {[]point{{20, 21, 10}, {3, 4, 500}, {21, 22, 10}}, "40", 1},
		"older than is remembered":        {append(long, point{3, 4, 500}, point{2, 3, 10}, point{12, 13, 10}), "120", 2},
	} {
		for _, startUnit := range []int64{1e9, 0} {
			var sink recorder
			b, rejected := newBatch(&sink), 0
			for _, p := range append([]point{{1, 2, 10}, {2, 3, 10}}, c.points...) {
				rejected += must.Get(parseOTLPJSON(deltaText(p.start*startUnit, p.end*1e9, p.value), b)).n
				must.Get(b.finish())
			}
			if got := strings.Fields(sink.samples[len(sink.samples)-1])[2]; got != c.total || rejected != c.rejected {
				t.Errorf("%s, start times %t: got %s with %d rejected, want %s with %d", name, startUnit > 0, got, rejected, c.total, c.rejected)
			}
		}
	}
}

func FuzzOTLP(f *testing.F) {
	fuzz(f, asProtobuf(everyKind), func(body []byte, b *batch) { _, _ = parseOTLP(body, b) })
}

func FuzzOTLPJSON(f *testing.F) {
	fuzz(f, everyKind, func(body []byte, b *batch) { _, _ = parseOTLPJSON(body, b) })
}
