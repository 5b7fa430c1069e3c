package feed

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"
)

const (
	// concurrentWrites bounds the memory that bodies can take.
	concurrentWrites = 8
	// patience is how long a write waits for its turn before it is told to retry.
	patience = 2 * time.Second
)

// The messages of remote write's two versions.
const (
	remoteWrite1 = "prometheus.WriteRequest"
	remoteWrite2 = "io.prometheus.write.v2.Request"
)

var remoteWriteParsers = map[string]func([]byte, *batch) written{remoteWrite1: parseRemoteWrite, remoteWrite2: parseRemoteWrite2}

// errorCodes are Influx's names for the statuses.
var errorCodes = map[int]string{
	http.StatusBadRequest: "invalid", http.StatusRequestEntityTooLarge: "request too large",
	http.StatusUnsupportedMediaType: "unsupported media type", http.StatusServiceUnavailable: "unavailable",
}

type receiver struct {
	sink       Sink
	turns      chan struct{}
	workspaces sync.Pool
}

// Register adds the endpoints of Influx 1, Influx 2 and Prometheus remote write to mux.
func Register(mux *http.ServeMux, naming Naming, sink Sink) {
	rc := &receiver{sink: sink, turns: make(chan struct{}, concurrentWrites)}
	rc.workspaces.New = func() any { return &workspace{batch: batch{sink: sink, naming: naming}} }

	mux.HandleFunc("POST /write", answer(rc.influx))
	mux.HandleFunc("POST /api/v2/write", answer(rc.influx))
	mux.HandleFunc("POST /api/v1/write", answer(rc.remoteWrite))
	// Telegraf creates its database before it writes.
	mux.HandleFunc("POST /query", fixedJSON(`{"results":[{"statement_id":0}]}`))
}

func (rc *receiver) influx(_ http.ResponseWriter, r *http.Request) error {
	precision := r.URL.Query().Get("precision")
	unit, ok := precisions[precision]
	if !ok {
		return rc.refuseWhole(fmt.Errorf("precision %.20q: use ns, us, ms, s, m or h", precision))
	}
	return rc.write(r, r.Header.Get("Content-Encoding"), func(body []byte, b *batch) { parseInflux(body, unit, b) })
}

func (rc *receiver) remoteWrite(w http.ResponseWriter, r *http.Request) error {
	encoding := cmp.Or(r.Header.Get("Content-Encoding"), "snappy")
	// A content type that is absent or unreadable names no version, which means 1.0.
	_, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	message := cmp.Or(params["proto"], remoteWrite1)
	parse, ok := remoteWriteParsers[message]
	if !ok {
		return rc.refuseWhole(&refusal{http.StatusUnsupportedMediaType,
			fmt.Sprintf("message %.60q: send %s or %s", message, remoteWrite1, remoteWrite2)})
	}
	var count written
	err := rc.write(r, encoding, func(body []byte, b *batch) { count = parse(body, b) })
	w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(count.samples))
	w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(count.histograms))
	w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(count.exemplars))
	return err
}

func (rc *receiver) write(r *http.Request, encoding string, parse func([]byte, *batch)) error {
	if !rc.sink.Ready() {
		return &refusal{http.StatusServiceUnavailable, "the collector has no assignment yet: retry"}
	}
	select {
	case rc.turns <- struct{}{}:
		defer func() { <-rc.turns }()
	case <-time.After(patience):
		return &refusal{http.StatusServiceUnavailable, "too many writes at once: retry"}
	}
	w := rc.workspaces.Get().(*workspace)
	defer rc.workspaces.Put(w)

	body, err := w.body(r, encoding)
	if err != nil {
		return rc.refuseWhole(err)
	}
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	w.batch.local = err == nil && from.Addr().IsLoopback()
	parse(body, &w.batch)
	return w.batch.finish()
}

// refuseWhole counts a write that could not be read at all as one malformed sample.
func (rc *receiver) refuseWhole(err error) error {
	rc.sink.Drop(Malformed, 1, err.Error())
	return err
}

// answer replies 204, or with an error that clients of either Influx version can show.
func answer(handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := handle(w, r)
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		refused := &refusal{status: http.StatusBadRequest}
		errors.As(err, &refused)
		if refused.status == http.StatusServiceUnavailable {
			w.Header().Set("Retry-After", "1")
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(refused.status)
		_ = json.NewEncoder(w).Encode(map[string]string{"code": errorCodes[refused.status], "message": err.Error(), "error": err.Error()})
	}
}
