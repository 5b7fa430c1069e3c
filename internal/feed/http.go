package feed

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/netip"
	"sync"
	"time"
)

const (
	// concurrentWrites bounds the memory that bodies can take.
	concurrentWrites = 8
	// patience is how long a write waits for its turn before it is told to retry.
	patience = 2 * time.Second
)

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
	mux.HandleFunc("GET /ping", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	// Telegraf creates its database before it writes.
	mux.HandleFunc("POST /query", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, `{"results":[{"statement_id":0}]}`+"\n")
	})
}

func (rc *receiver) influx(r *http.Request) error {
	precision := r.URL.Query().Get("precision")
	unit, ok := precisions[precision]
	if !ok {
		return rc.refuseWhole(fmt.Errorf("precision %.20q: use ns, us, ms, s, m or h", precision))
	}
	return rc.write(r, r.Header.Get("Content-Encoding"), func(body []byte, b *batch) { parseInflux(body, unit, b) })
}

func (rc *receiver) remoteWrite(r *http.Request) error {
	// A content type that is absent or unreadable names no version, which means 1.0.
	_, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	if message := params["proto"]; message != "" && message != "prometheus.WriteRequest" {
		return rc.refuseWhole(&refusal{http.StatusUnsupportedMediaType,
			fmt.Sprintf("message %.60q: only remote write 1.0 (prometheus.WriteRequest) is taken", message)})
	}
	encoding := r.Header.Get("Content-Encoding")
	if encoding == "" {
		encoding = "snappy"
	}
	return rc.write(r, encoding, parseRemoteWrite)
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
func answer(handle func(*http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := handle(r)
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		refused := &refusal{status: http.StatusBadRequest}
		errors.As(err, &refused)
		code := "invalid"
		if refused.status == http.StatusServiceUnavailable {
			code = "unavailable"
			w.Header().Set("Retry-After", "1")
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(refused.status)
		_ = json.NewEncoder(w).Encode(map[string]string{"code": code, "message": err.Error(), "error": err.Error()})
	}
}
