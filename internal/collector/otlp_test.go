package collector

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlpmetric/otlpmetrichttp"
	"go.opentelemetry.io/otel/metric"
	sdk "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"
	"go.opentelemetry.io/otel/sdk/resource"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// An sdkPoller is one run of a program that uses OpenTelemetry's SDK and exporter.
type sdkPoller struct {
	b        *bench
	meter    metric.Meter
	reader   *sdk.ManualReader
	exporter *otlpmetrichttp.Exporter
}

func newSDKPoller(b *bench, temporality sdk.TemporalitySelector, run int, host string) *sdkPoller {
	p, id := &sdkPoller{b: b, reader: sdk.NewManualReader(sdk.WithTemporalitySelector(temporality))}, fmt.Sprint(run)
	self := resource.NewSchemaless(attribute.String("service.instance.id", id), attribute.Int("process.pid", run), attribute.String("host.name", host),
		attribute.String("telemetry.sdk.version", id), attribute.String("service.version", id), attribute.StringSlice("process.command_args", []string{id}))
	p.meter = sdk.NewMeterProvider(sdk.WithReader(p.reader), sdk.WithResource(self)).Meter("poller", metric.WithInstrumentationVersion(id))
	p.exporter = must.Get(otlpmetrichttp.New(b.t.Context(), otlpmetrichttp.WithEndpointURL("http://collector.invalid/v1/metrics"),
		otlpmetrichttp.WithHTTPClient(&http.Client{Transport: p}), otlpmetrichttp.WithCompression(otlpmetrichttp.GzipCompression)))
	return p
}

// RoundTrip delivers each request twice, as if the first answer had been lost.
func (p *sdkPoller) RoundTrip(r *http.Request) (*http.Response, error) {
	body := string(must.Get(io.ReadAll(r.Body)))
	header := []string{"Content-Type", r.Header.Get("Content-Type"), "Content-Encoding", r.Header.Get("Content-Encoding")}
	request(p.b.handler, r.Method, r.URL.Path, body, header...)
	return request(p.b.handler, r.Method, r.URL.Path, body, header...).Result(), r.Body.Close()
}

func (p *sdkPoller) export() {
	var all metricdata.ResourceMetrics
	must.Do(p.reader.Collect(p.b.t.Context(), &all))
	if err := p.exporter.Export(p.b.t.Context(), &all); err != nil {
		p.b.t.Fatal(err)
	}
}

// An sdkPlant has 8 lines. While it is faulty, L1 has a weak signal, L2 has errors and L3's link is down.
type sdkPlant struct {
	*bench
	faulty     bool
	skipsZeros bool
	errors     [8]float64 // so far
}

// run polls for so many windows, and sends by Influx if it has no pollers. It returns each window's alerting and blind lines.
func (p *sdkPlant) run(windows int, pollers ...*sdkPoller) (verdicts []string) {
	const polls = 5
	before, ctx := len(p.sent()), p.t.Context()
	for range windows * polls {
		var text bytes.Buffer
		for i, line := range p.polled {
			snr, errors, status := 30+0.3*p.random.NormFloat64(), 0.0, 1.0
			switch {
			case !p.faulty:
			case i == 1:
				snr -= 20
			case i == 2:
				errors = float64(200 + p.random.IntN(50))
			case i == 3:
				status = 2
			}
			p.errors[i] += errors
			fmt.Fprintf(&text, "dsl,line=%s snr_margin=%v,ifInErrors=%v,ifOperStatus=%v\n", line, snr, p.errors[i], status)
			for _, poller := range pollers {
				of := metric.WithAttributes(attribute.String("line", line))
				must.Get(poller.meter.Float64Gauge("dsl.snr.margin")).Record(ctx, snr, of)
				must.Get(poller.meter.Float64Gauge("dsl.if.oper.status")).Record(ctx, status, of)
				if errors > 0 || !p.skipsZeros {
					must.Get(poller.meter.Int64Counter("dsl.if.in.errors")).Add(ctx, int64(errors), of)
				}
			}
		}
		if pollers == nil {
			p.write("%s", &text)
		}
		for _, poller := range pollers {
			poller.export()
		}
		time.Sleep(window / polls)
	}
	for _, r := range p.sent()[before:] {
		var strong []uint32
		for i, value := range r.P {
			if value >= fdr.Strong {
				strong = append(strong, r.Lines[i])
			}
		}
		verdicts = append(verdicts, fmt.Sprint(strong, r.NoData))
	}
	return verdicts
}

func newSDKPlant(t *testing.T) *sdkPlant {
	return &sdkPlant{bench: newBenchWith(t, "", assignment(0, names(0, 8)), nil)}
}

var temporalities = map[string]sdk.TemporalitySelector{"cumulative": sdk.CumulativeTemporalitySelector, "delta": sdk.DeltaTemporalitySelector}

func TestOTLPGivesTheVerdictsOfInfluxInEveryWindow(t *testing.T) {
	t.Parallel()
	story := func(temporality sdk.TemporalitySelector) (verdicts []string) {
		synctest.Test(t, func(t *testing.T) {
			p := newSDKPlant(t)
			var pollers []*sdkPoller
			if temporality != nil {
				pollers = append(pollers, newSDKPoller(p.bench, temporality, 1, "a"))
			}
			p.run(40, pollers...)
			for _, p.faulty = range []bool{false, true, false} {
				verdicts = append(verdicts, p.run(20, pollers...)...)
			}
		})
		return verdicts
	}
	want := story(nil)
	if want[19] != "[] []" || want[39] != "[1 2 3] []" || want[59] != "[] []" {
		t.Fatalf("by Influx: %q", want)
	}
	for name, temporality := range temporalities {
		if got := story(temporality); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestFaultsOutlastAnSDKsRestartAndUpgrade(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, temporality := range temporalities {
		for overlap, host := range map[int]string{0: "b", 3: "a", 4: "b", 25: "b"} {
			synctest.Test(t, func(t *testing.T) {
				p := newSDKPlant(t)
				first, second := newSDKPoller(p.bench, temporality, 1, "a"), newSDKPoller(p.bench, temporality, 2, host)
				p.run(40, first)
				p.faulty = true
				p.run(20, first)
				got := slices.Concat(p.run(overlap, first, second), p.run(40, second))
				if slices.ContainsFunc(got, func(verdict string) bool { return verdict != "[1 2 3] []" }) {
					t.Errorf("%s, side by side for %d windows: got %q", name, overlap, got)
				}
				p.faulty = false
				if got := p.run(30, second); got[29] != "[] []" {
					t.Errorf("%s, side by side for %d windows: after the repair, got %q", name, overlap, got)
				}
			})
		}
	}
}

// An idle delta sum that is left out looks the same as one whose interface is no longer polled.
func TestLimitADeltaSumThatIsLeftOutIsNotTakenForZero(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := newSDKPlant(t)
		poller := newSDKPoller(p.bench, sdk.DeltaTemporalitySelector, 1, "a")
		p.run(40, poller)
		p.faulty = true
		p.run(20, poller)
		p.faulty, p.skipsZeros = false, true
		p.run(20, poller)
		if sent := p.sent(); !slices.Contains(sent[len(sent)-1].NoData, 2) {
			t.Errorf("got %+v, want L2 blind", sent[len(sent)-1])
		}
	})
}

func TestOTLPNeedsTheTokenAndCountsLateAndForeignPoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newSDKPlant(t)
		p.run(2)
		h := p.Handler(Feeds{Naming: feed.DefaultNaming(), Token: "s3cret"})
		const point = `{"asInt":1,"timeUnixNano":%d,"attributes":[{"key":"line","value":{"stringValue":%q}}]}`
		body := fmt.Sprintf(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"m","gauge":{"dataPoints":[`+point+","+point+","+point+`]}}]}]}]}`, 0, "L0", 1, "L1", 0, "L99")
		for token, status := range map[string]int{"wrong": 401, "s3cret": 200} {
			got := request(h, http.MethodPost, "/v1/metrics", body, "Content-Type", "application/json", "Authorization", "Bearer "+token)
			var reply struct {
				Message        string
				PartialSuccess struct{ RejectedDataPoints string }
			}
			must.Do(json.Unmarshal(got.Body.Bytes(), &reply))
			if got.Code != status || (reply.Message != "") != (status == 401) || (reply.PartialSuccess.RejectedDataPoints == "2") != (status == 200) {
				t.Errorf("with the token %q: got %d %s", token, got.Code, got.Body)
			}
		}
	})
}
