package feed

import (
	"reflect"
	"testing"

	metricspb "go.opentelemetry.io/proto/slim/otlp/metrics/v1"
)

func TestWhatExportersSendIsTranscoded(t *testing.T) {
	for _, body := range [][]byte{asJSON(otlpGauges(300, 2)), deltaText(1, 2, 3), asJSON(asProtobuf(deltaText(1, 2, 3)))} {
		if !new(transcoder).request(body) {
			t.Errorf("left to protojson: %.200s", body)
		}
	}
}

// The transcoder may take a little more than protojson does, such as "+1". What protojson takes must give the same samples.
func FuzzTranscoderAgreesWithProtojson(f *testing.F) {
	f.Add(everyKind)
	f.Add(asJSON(otlpGauges(3, 2)))
	f.Add(asJSON(asProtobuf(deltaText(1, 2, 3))))
	for _, point := range []string{
		`{"as_int":"-7","time_unix_nano":5000000}`, `{"asInt":1e3}`, `{"asDouble":"-Infinity","flags":0}`, `{"asInt":null,"asDouble":2,"attributes":null}`,
		`{"\u0061sInt":1,"attributes":[{"value":{"kvlistValue":{"values":[{"value":{"bytesValue":"AQI="},"key":"k"}]}},"key":"m"}]}`,
	} {
		f.Add(otlpText(gauge("m", point)))
	}
	f.Add([]byte(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[` + gauge("m", `{"asInt":1}`) + `]}],"resource":{"attributes":[` + attribute("line", "\n") +
		`,{"key":"l","value":{"arrayValue":{"values":[{"boolValue":false},{"intValue":"-1"},{"doubleValue":0.5},{"stringValue":""},{}]}}}]}}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := decodeJSON(body, new(metricspb.MetricsData), jsonDepth)
		if err != nil {
			return
		}
		read := func(parse func([]byte, *batch) (tally, error), body []byte) []any {
			var sink recorder
			b := newBatch(&sink)
			rejected, err := parse(body, b)
			_, _ = b.finish()
			return []any{sink, rejected, err == nil}
		}
		if got, want := read(parseOTLPJSON, body), read(parseOTLP, decoded); !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
