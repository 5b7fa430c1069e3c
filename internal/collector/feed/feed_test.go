package feed

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A recorder is a Sink that keeps each sample as "line metric value milliseconds".
type recorder struct {
	starting       bool
	samples, words []string
	series         []stream.Labels
	dropped        [Ignored + 1]int
}

func (r *recorder) Ready() bool { return !r.starting }

func (r *recorder) Drop(p Problem, n int, _ string) { r.dropped[p] += n }

func (r *recorder) Take(samples []Sample, _ bool, _ *Receipt) {
	for _, s := range samples {
		at := "now"
		if !s.Time.IsZero() {
			at = fmt.Sprint(s.Time.UnixMilli())
		}
		if s.Spoilt() {
			continue
		}
		if s.Word != "" {
			r.words = append(r.words, s.Word)
			continue
		}
		r.samples = append(r.samples, fmt.Sprintf("%s %s %v %s", s.Line, s.Metric, s.Value, at))
		r.series = append(r.series, s.Labels)
	}
}

func post(sink Sink, naming Naming, target string, body []byte, header ...string) *httptest.ResponseRecorder {
	mux := http.NewServeMux()
	Register(mux, naming, sink)
	request := httptest.NewRequest(http.MethodPost, target, bytes.NewReader(body))
	for pair := range slices.Chunk(header, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response := httptest.NewRecorder()
	mux.ServeHTTP(response, request)
	return response
}

func gzipped(text []byte) []byte {
	var buffer bytes.Buffer
	w := gzip.NewWriter(&buffer)
	_, _ = w.Write(text)
	_ = w.Close()
	return buffer.Bytes()
}

func nested(dst []byte, id protowire.Number, body []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, id, protowire.BytesType), body)
}

// promSeries encodes a request of one series with one sample. Requests concatenate.
func promSeries(value float64, millis int64, labelPairs ...string) []byte {
	return nested(nil, 1, nested(promLabels(labelPairs...), 2, promSample(value, millis)))
}

func promLabels(pairs ...string) (series []byte) {
	for pair := range slices.Chunk(pairs, 2) {
		series = nested(series, 1, nested(nested(nil, 1, []byte(pair[0])), 2, []byte(pair[1])))
	}
	return series
}

func promSample(value float64, millis int64) []byte {
	sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(value))
	return protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(millis))
}

// The header and the symbols of a remote write 2.0.
var (
	second  = []string{"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request"}
	symbols = []byte("\x22\x00\x22\x08__name__\x22\x03snr\x22\x04line\x22\x01A")
)

// promSeries2 encodes a series of remote write 2.0, with one sample.
func promSeries2(value float64, refs ...byte) []byte {
	return nested(nil, 5, nested(nested(nil, 1, refs), 2, promSample(value, 5000)))
}

func TestWrites(t *testing.T) {
	good := promSeries(31.5, 5000, "__name__", "snr", "line", "A")
	stale := promSeries(math.Float64frombits(0x7ff0000000000002), 6000, "__name__", "snr", "line", "A")
	remote := func(series ...[]byte) []byte { return snappy.Encode(nil, slices.Concat(series...)) }
	point := []byte("dsl,line=A snr=1 5000000000\n")
	huge := bytes.Repeat(point, MaxBody/len(point)+1)

	for name, c := range map[string]struct {
		target  string
		body    []byte
		header  []string
		naming  Naming
		status  int
		reason  string
		samples []string
		dropped [Ignored + 1]int
	}{
		"every field type": {
			target: "/write?db=x", body: []byte(`dsl,line=A f=1.5,i=-2i,u=3u,b=true,s="up",value=4 5000000000`), status: 204,
			samples: []string{"A dsl_f 1.5 5000", "A dsl_i -2 5000", "A dsl_u 3 5000", "A dsl_b 1 5000", "A dsl 4 5000"},
			dropped: [...]int{Ignored: 1},
		},
		"escapes, comments, a BOM, CRLF and no timestamp": {
			target: "/api/v2/write", body: []byte("\ufeff# note\r\nd\\ sl,line=Köln\\,\\ 1,z=a\\=b snr=1\r\n\r\n"), status: 204,
			samples: []string{"Köln, 1 d sl_snr 1 now"},
		},
		"gzip and precision": {
			target: "/api/v2/write?precision=s", body: gzipped([]byte("dsl,line=A snr=1 5")), header: []string{"Content-Encoding", "gzip"},
			status: 204, samples: []string{"A dsl_snr 1 5000"},
		},
		"other names": {
			target: "/write", body: []byte("dsl,node=n1,port=7,way=up snr=1\ndsl,node=n1,port=8 snr=2\ndsl,node=n1 snr=3"), status: 204,
			naming:  Naming{Line: []string{"node", "port"}, Metric: []string{FieldLabel, "way"}},
			samples: []string{"n1/7 snr_up 1 now", "n1/8 snr 2 now"}, dropped: [...]int{Unnamed: 1, Ignored: 0},
		},
		"a bad point spoils only itself": {
			target: "/write", body: []byte("dsl,line=A snr=1\ndsl,line=B snr=2,loss=NaN\ndsl,line=C snr=3"), status: 400, reason: "line 2",
			samples: []string{"A dsl_snr 1 now", "C dsl_snr 3 now"}, dropped: [...]int{Malformed: 1, Ignored: 0},
		},
		"remote write": {
			target: "/api/v1/write", status: 204,
			body:    remote(good, stale, promSeries(1, 5000, "__name__", "up", "line", "A"), promSeries(1, 5000, "__name__", "load")),
			samples: []string{"A snr 31.5 5000"}, dropped: [...]int{Unnamed: 1, Ignored: 2},
		},
		"truncated remote write": {
			target: "/api/v1/write", body: remote(good, good[:9]), status: 400, reason: "remote write 1.0",
			samples: []string{"A snr 31.5 5000"}, dropped: [...]int{Malformed: 1, Ignored: 0},
		},
		"any series about a scrape": {
			target: "/api/v1/write", body: remote(good, promSeries(0, 5000, "__name__", "scrape_response_size_bytes", "line", "A")), status: 204,
			samples: []string{"A snr 31.5 5000"}, dropped: [...]int{Ignored: 1},
		},
		"a scrape's series relayed as Influx": {
			target: "/write", body: []byte("prometheus,line=A scrape_series_added=0\nscrape_timeout_seconds,line=A value=1\nup,line=A value=1"), status: 204,
			samples: []string{"A up 1 now"}, dropped: [...]int{Ignored: 2},
		},
		"a series with no name": {target: "/api/v1/write", body: remote(promSeries(1, 5000, "line", "A")), status: 400, reason: "__name__"},
		"an empty name":         {target: "/api/v1/write", header: second, body: remote(symbols, promSeries2(1, 1, 0)), status: 400, reason: "__name__"},
		"another content type":  {target: "/api/v1/write", body: remote(good), header: []string{"Content-Type", "application/json"}, status: 415, reason: protobuf},
		"remote write in gzip":  {target: "/api/v1/write", body: gzipped(good), header: []string{"Content-Encoding", "gzip"}, status: 415, reason: "snappy"},
		"wrong precision":       {target: "/write?precision=s", body: []byte("dsl,line=A snr=1 1700000000000000000"), status: 400, reason: "precision"},
		"unknown precision":     {target: "/write?precision=d", body: point, status: 400, reason: "precision"},
		"truncated gzip":        {target: "/write", body: gzipped(point)[:30], header: []string{"Content-Encoding", "gzip"}, status: 400, reason: "EOF"},
		"unknown encoding":      {target: "/write", body: point, header: []string{"Content-Encoding", "br"}, status: 415, reason: "gzip"},
		"too large":             {target: "/write", body: huge, status: 413, reason: "smaller"},
		"gzip bomb":             {target: "/write", body: gzipped(huge), header: []string{"Content-Encoding", "gzip"}, status: 413, reason: "smaller"},
		"snappy bomb":           {target: "/api/v1/write", body: protowire.AppendVarint(nil, 1<<30), status: 413, reason: "smaller"},
		"not snappy":            {target: "/api/v1/write", body: point, status: 400, reason: "Snappy"},
		"an unknown message": {
			target: "/api/v1/write", body: remote(good), status: 415, reason: remoteWrite2,
			header: []string{"Content-Type", "application/x-protobuf;proto=io.prometheus.write.v3.Request"},
		},
		"stray bytes in a device's descriptions": {
			target: "/write", body: []byte("dsl,alias=K\xf6ln\x00,line=Köln snr=1,vendor=\"\xb5\""), status: 204,
			samples: []string{"Köln dsl_snr 1 now"}, dropped: [...]int{Ignored: 1},
		},
		"tabs and carriage returns": {
			target: "/write", body: []byte("\t \tdsl,alias=a\tb\rc\\ \td,line=A \tsnr=1\r\n\tdsl,line=B snr=2\r"), status: 204,
			samples: []string{"A dsl_snr 1 now", "B dsl_snr 2 now"},
		},
		"a stray byte in a number": {target: "/write", body: []byte("dsl,line=A snr=1\x002"), status: 400, reason: "line 1"},
		"native histograms and metadata": {
			target: "/api/v1/write", body: remote(good, nested(nil, 1, nested(promLabels("__name__", "h"), 4, nil)), nested(nil, 3, nil)), status: 204,
			samples: []string{"A snr 31.5 5000"}, dropped: [...]int{Ignored: 1},
		},
		"remote write 2.0": {
			target: "/api/v1/write", header: second, status: 400, reason: "1 not written",
			body:    remote(promSeries2(31.5, 1, 2, 3, 4), symbols, promSeries2(math.NaN(), 1, 2, 3, 4), promSeries2(1, 1, 2)),
			samples: []string{"A snr 31.5 5000"}, dropped: [...]int{Unnamed: 1, Ignored: 1},
		},
		"bad references spoil only their series": {
			target: "/api/v1/write", header: second, status: 400, reason: "symbol 5 of 5",
			body:    remote(symbols, promSeries2(1, 1, 5), promSeries2(2, 1, 2, 3), promSeries2(3, 1, 2, 3, 4)),
			samples: []string{"A snr 3 5000"}, dropped: [...]int{Malformed: 2, Ignored: 0},
		},
		"too many symbols": {target: "/api/v1/write", header: second, body: remote(bytes.Repeat(symbols, maxSymbols/5+1)), status: 400, reason: "smaller"},
		"1.0 sent as 2.0":  {target: "/api/v1/write", header: second, body: remote(good), status: 400, reason: "series of 1.0"},
		"2.0 sent as 1.0":  {target: "/api/v1/write", body: remote(symbols, promSeries2(1, 1, 2, 3, 4)), status: 400, reason: "content type"},
	} {
		t.Run(name, func(t *testing.T) {
			if c.naming.Line == nil {
				c.naming = DefaultNaming()
			}
			if c.samples == nil {
				c.dropped[Malformed] = 1
			}
			var sink recorder
			response := post(&sink, c.naming, c.target, c.body, c.header...)
			if response.Code != c.status || !strings.Contains(response.Body.String(), c.reason) {
				t.Errorf("got %d %s, want %d with %q", response.Code, response.Body, c.status, c.reason)
			}
			if sink.dropped[Ignored] += len(sink.words); !slices.Equal(sink.samples, c.samples) || sink.dropped != c.dropped {
				t.Errorf("took %q and dropped %v, want %q and %v", sink.samples, sink.dropped, c.samples, c.dropped)
			}
		})
	}
}

func TestASenderIsToldWhatWasWritten(t *testing.T) {
	// Each has three good samples, a bad one, two histograms and an exemplar. The second's references are not packed.
	for message, body := range map[string][]byte{
		remoteWrite1: slices.Concat(nested(nil, 1, append(promLabels("__name__", "h"), "\x22\x00\x22\x00\x1a\x00"...)),
			bytes.Repeat(promSeries(1, 5000, "__name__", "snr", "line", "A"), 3), nested(nil, 1, []byte("\x12\x01\x09"))),
		remoteWrite2: slices.Concat(symbols, nested(nil, 5, []byte("\x08\x01\x08\x02\x1a\x00\x1a\x00\x22\x00")),
			bytes.Repeat(promSeries2(1, 1, 2, 3, 4), 3), promSeries2(1, 9, 9)),
	} {
		header := post(&recorder{}, DefaultNaming(), "/api/v1/write", snappy.Encode(nil, body), "Content-Type", "application/x-protobuf;proto="+message).Header()
		for kind, want := range map[string]string{"Samples": "3", "Histograms": "0", "Exemplars": "0"} {
			if got := header.Get("X-Prometheus-Remote-Write-" + kind + "-Written"); got != want {
				t.Errorf("%s: %s written: %q, want %s", message, kind, got, want)
			}
		}
	}
}

func TestAWriteThatStallsIsToBeSentAgain(t *testing.T) {
	var sink recorder
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	Register(mux, DefaultNaming(), &sink)
	body := io.MultiReader(strings.NewReader("m,line=A v=1\n"), iotest.ErrReader(os.ErrDeadlineExceeded))
	if mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/write", body)); response.Code != http.StatusServiceUnavailable || sink.samples != nil {
		t.Errorf("got %d and took %q, want 503 and nothing", response.Code, sink.samples)
	}
}

func TestSendersRetryUntilReady(t *testing.T) {
	sink := recorder{starting: true}
	if got := post(&sink, DefaultNaming(), "/write", []byte("m,line=A v=1")).Code; got != http.StatusServiceUnavailable || sink.samples != nil {
		t.Errorf("got %d and took %q, want 503 and nothing", got, sink.samples)
	}
}

func TestSeriesFollowsLabelsInAnyOrder(t *testing.T) {
	var sink recorder
	post(&sink, DefaultNaming(), "/write", []byte("m,line=A,x=1,y=2 v=1\nm,y=2,x=1,line=A v=1\nm,line=A,x=2,y=1 v=1"))
	if s := sink.series; s[0] != s[1] || s[0] == s[2] {
		t.Errorf("labels %q, want the first two alike and the third apart", s)
	}
}

func TestLongWritesKeepTheirNames(t *testing.T) {
	var body []byte
	var want []string
	for i := range 20_000 {
		body = fmt.Appendf(body, "m,line=line\\ %d a=%d,b=0\n", i, i)
		want = append(want, fmt.Sprintf("line %d m_a %d now", i, i), fmt.Sprintf("line %d m_b 0 now", i))
	}
	var sink recorder
	if post(&sink, DefaultNaming(), "/write", body); !slices.Equal(sink.samples, want) {
		t.Errorf("the %d samples taken differ from the %d sent", len(sink.samples), len(want))
	}
}

// A checker is a Sink that fails on a sample that no parser may yield.
type checker struct{ testing.TB }

func (checker) Ready() bool { return true }

func (checker) Drop(Problem, int, string) {}

func (c checker) Take(samples []Sample, _ bool, _ *Receipt) {
	for _, s := range samples {
		if len(s.Line) == 0 || len(s.Metric) == 0 || s.Spoilt() && !s.Time.IsZero() {
			c.Fatalf("yielded %+v", s)
		}
	}
}

func newBatch(sink Sink) *batch {
	return &batch{sink: sink, catalogue: catalogue{naming: DefaultNaming()}}
}

func fuzz(f *testing.F, seed []byte, parse func([]byte, *batch)) {
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		b := newBatch(checker{t})
		parse(slices.Clone(body), b)
		_, _ = b.finish()
	})
}

func FuzzInflux(f *testing.F) {
	fuzz(f, []byte("d\\ sl,line=A,x=y f=1.5,i=2i,s=\"a\\\"\",b=t 5\n# c\n"), func(body []byte, b *batch) { parseInflux(body, time.Second, b) })
}

func FuzzRemoteWrite(f *testing.F) {
	fuzz(f, promSeries(1, 2, "__name__", "snr", "line", "A"), func(body []byte, b *batch) { parseRemoteWrite(body, b) })
}

func FuzzRemoteWrite2(f *testing.F) {
	fuzz(f, slices.Concat(symbols, promSeries2(1, 1, 2, 3, 4)), func(body []byte, b *batch) { parseRemoteWrite2(body, b) })
}

func BenchmarkParse(b *testing.B) {
	const lines, metrics = 3500, 5
	var influx, remote []byte
	for i := range lines {
		influx = fmt.Appendf(influx, "dsl,host=poller,line=line-%d a=31.25,b=12.5,c=7i,d=0i,e=98000i 1700000000000000000\n", i)
		for m := range metrics {
			remote = append(remote, promSeries(31.25, 1700000000000, "__name__", fmt.Sprint("dsl_", m), "job", "dsl", "line", fmt.Sprint("line-", i))...)
		}
	}
	otlp := otlpGauges(lines, metrics)
	text := asJSON(otlp)
	for name, parse := range map[string]func(*batch){
		"otlp":         func(to *batch) { _, _ = parseOTLP(otlp, to) },
		"otlp-json":    func(to *batch) { _, _ = parseOTLPJSON(text, to) },
		"influx":       func(to *batch) { parseInflux(influx, time.Nanosecond, to) },
		"remote-write": func(to *batch) { parseRemoteWrite(remote, to) },
	} {
		b.Run(name, func(b *testing.B) {
			to := newBatch(checker{b})
			parse(to) // The first write also reads the labels.
			for b.Loop() {
				parse(to)
				_, _ = to.finish()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines*metrics), "ns/sample")
		})
	}
}

func TestTextIsPassedOnAsAWord(t *testing.T) {
	var sink recorder
	long := strings.Repeat("x", 2*longestWord)
	post(&sink, DefaultNaming(), "/write", []byte(`m,line=A v="up"`+"\n"+`m,line=A v="down"`+"\n"+`m,line=A v="a\"b"`+"\n"+`m,line=A v="`+long+`"`))
	if want := []string{"up", "down", `a"b`, long[:longestWord]}; !slices.Equal(sink.words, want) {
		t.Errorf("got %q, want %q", sink.words, want)
	}
}
