package collector

import (
	"bytes"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"
)

// remoteSample is a remote write of one sample of a line.
func remoteSample(line string, at time.Time) []byte {
	field := func(to []byte, id protowire.Number, body []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(to, id, protowire.BytesType), body)
	}
	series := field(nil, 1, field(field(nil, 1, []byte("__name__")), 2, []byte("snr")))
	series = field(series, 1, field(field(nil, 1, []byte("line")), 2, []byte(line)))
	sample := protowire.AppendFixed64([]byte{0x09}, math.Float64bits(30))
	return field(nil, 1, field(series, 2, protowire.AppendVarint(append(sample, 0x10), uint64(at.UnixMilli()))))
}

func TestRemoteWriteCountsOnlyWhatWasKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.poll(window)
		for name, c := range map[string]struct {
			line    string
			age     time.Duration
			status  int
			written string
		}{"": {"L1", 0, 204, "2"}, "late": {"L1", 2 * time.Hour, 400, "1"}, "early": {"L1", -time.Hour, 400, "1"}, "unassigned": {"L9", 0, 204, "1"}} {
			body := append(remoteSample("L0", time.Now()), remoteSample(c.line, time.Now().Add(-c.age))...)
			got := request(b.handler, http.MethodPost, "/api/v1/write", string(snappy.Encode(nil, body)))
			written := got.Header().Get("X-Prometheus-Remote-Write-Samples-Written")
			if got.Code != c.status || written != c.written || c.status == 400 && !strings.Contains(got.Body.String(), name) {
				t.Errorf("%s: %d with %s written, want %d with %s: %s", name, got.Code, written, c.status, c.written, got.Body)
			}
		}
	})
}

func TestAQueryIsAnswered(t *testing.T) {
	got := request(idle(t, "").Handler(Feeds{}), http.MethodGet, "/query?q=SHOW+DATABASES", "")
	if got.Code != http.StatusOK || !strings.Contains(got.Body.String(), `"results"`) {
		t.Errorf("got %d %s", got.Code, got.Body)
	}
}

func TestRemoteWrite2IsToldOfSamplesThatWereNotWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.poll(window)
		for _, c := range []struct {
			label, line, written string
			status               int
		}{{"line", "L1", "1", 204}, {"line", "L9", "0", 400}, {"port", "L1", "0", 400}} {
			var body []byte
			for _, symbol := range []string{"", "__name__", "snr", c.label, c.line} {
				body = protowire.AppendString(append(body, 0x22), symbol)
			}
			sample := protowire.AppendVarint(append(protowire.AppendFixed64([]byte{0x09}, math.Float64bits(30)), 0x10), uint64(time.Now().UnixMilli()))
			body = protowire.AppendBytes(append(body, 0x2a), protowire.AppendBytes([]byte{0x0a, 4, 1, 2, 3, 4, 0x12}, sample))
			r, got := httptest.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(snappy.Encode(nil, body))), httptest.NewRecorder()
			r.Header.Set("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
			b.handler.ServeHTTP(got, r)
			if written := got.Header().Get("X-Prometheus-Remote-Write-Samples-Written"); got.Code != c.status || written != c.written {
				t.Errorf("%+v: %d with %s written: %s", c, got.Code, written, got.Body)
			}
		}
	})
}
