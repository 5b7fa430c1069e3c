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
	"strings"
	"sync"
)

// Remote write's content type, and the messages of its two versions.
const (
	protobuf     = "application/x-protobuf"
	remoteWrite1 = "prometheus.WriteRequest"
	remoteWrite2 = "io.prometheus.write.v2.Request"
)

var remoteWriteParsers = map[string]func([]byte, *batch) written{remoteWrite1: parseRemoteWrite, remoteWrite2: parseRemoteWrite2}

// errorCodes are Influx's names for the statuses.
var errorCodes = map[int]string{
	http.StatusBadRequest: "invalid", http.StatusRequestEntityTooLarge: "request too large",
	http.StatusUnsupportedMediaType: "unsupported media type", http.StatusServiceUnavailable: "unavailable",
}

var errNotReady = &refusal{http.StatusServiceUnavailable, "the collector has no assignment yet, or is stopping: retry"}

type receiver struct {
	sink        Sink
	turns       turns
	workspaces  workspaces
	unconfirmed unconfirmed
	queues      queues

	parsing sync.Mutex // Bodies are read side by side, and parsed in turn.
	batch   batch
}

// Register adds the endpoints of Influx 1, Influx 2, Prometheus remote write and OTLP to mux.
func Register(mux *http.ServeMux, naming Naming, sink Sink) {
	rc := &receiver{sink: sink, turns: turns{senders: map[netip.Addr]*sender{}}}
	rc.batch = batch{sink: sink, catalogue: catalogue{naming: naming, most: mostSeries}}
	if large, ok := sink.(Large); ok {
		rc.batch.most = large.MostSeries()
	}

	mux.HandleFunc("POST /write", answer(rc.influx))
	mux.HandleFunc("POST /api/v2/write", answer(rc.influx))
	mux.HandleFunc("POST /api/v1/write", answer(rc.remoteWrite))
	mux.HandleFunc("POST "+otlpPath, rc.otlp)
	// Clients look for their database, or create it, before they write.
	nothing := fixedJSON(`{"results":[{"statement_id":0}]}`)
	mux.HandleFunc("GET /query", nothing)
	mux.HandleFunc("POST /query", nothing)
}

func (rc *receiver) influx(_ http.ResponseWriter, r *http.Request) error {
	precision := r.URL.Query().Get("precision")
	unit, ok := precisions[precision]
	if !ok {
		return rc.refuseWhole(fmt.Errorf("precision %.20q: use ns, us, ms, s, m or h", precision))
	}
	_, err := rc.write(r, r.Header.Get("Content-Encoding"), func(body []byte, b *batch) parsed {
		parseInflux(body, unit, b)
		return parsed{}
	})
	return err
}

func (rc *receiver) remoteWrite(w http.ResponseWriter, r *http.Request) error {
	// A sender that names no type, version or encoding means those of 1.0.
	given := cmp.Or(r.Header.Get("Content-Type"), protobuf)
	media, params, _ := mime.ParseMediaType(given)
	parse, ok := remoteWriteParsers[cmp.Or(params["proto"], remoteWrite1)]
	if !ok || media != protobuf {
		return rc.refuseWhole(&refusal{http.StatusUnsupportedMediaType,
			fmt.Sprintf("content type %.100q: send %s, with proto=%s or %s", given, protobuf, remoteWrite1, remoteWrite2)})
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "snappy") {
		return rc.refuseWhole(&refusal{http.StatusUnsupportedMediaType, fmt.Sprintf("content encoding %.40q: use snappy", encoding)})
	}
	receipt, err := rc.write(r, "snappy", func(body []byte, b *batch) parsed { return parsed{count: parse(body, b)} })
	count := receipt.count
	w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(count.samples-receipt.Unwanted-receipt.Lost))
	w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", "0")
	w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", "0")
	// In 2.0 a success promises that all was written. Prometheus takes one with nothing written for a receiver of 1.0.
	if left := count.unwritten + receipt.Unwanted; err == nil && left > 0 && params["proto"] == remoteWrite2 {
		return fmt.Errorf("partial write: %d not written and the rest taken: they are histograms or exemplars, or of no line that this collector tests", left)
	}
	return err
}

func (rc *receiver) write(r *http.Request, encoding string, parse func([]byte, *batch) parsed) (attempt, error) {
	if !rc.sink.Ready() {
		return attempt{}, errNotReady
	}
	from := SenderOf(r.RemoteAddr)
	sender := rc.turns.take(from)
	if sender == nil {
		return attempt{}, &refusal{http.StatusServiceUnavailable, "too many writes at once: retry"}
	}
	defer rc.turns.end(from)
	w := rc.workspaces.get()
	defer rc.workspaces.put(w)

	body, err := w.body(r, encoding)
	if err != nil {
		return attempt{}, rc.refuseWhole(err)
	}
	key := lazyKey(from, r.URL.RequestURI(), body)
	this, taken := rc.unconfirmed.take(key)
	if !taken {
		this.Receipt, this.err = rc.parseInTurn(sender, func(b *batch) {
			b.local, b.receipt.Dated = from.IsLoopback(), this.Dated
			this.parsed = parse(body, b)
		})
	}
	failure := rc.queues.saveInTime(r.RemoteAddr, &this, len(body))
	if errors.Is(failure, errFallingBehind) {
		return this, failure
	}
	if failure != nil {
		underWay := errors.Is(failure, ErrSlowDisk)
		if this.futile(underWay) {
			return this, &refusal{http.StatusBadRequest, fmt.Sprintf("the samples are tested, but cannot be saved (%v): do not retry", failure)}
		}
		rc.unconfirmed.put(key(), this, underWay)
		return this, &refusal{http.StatusServiceUnavailable, fmt.Sprintf("the samples are tested, but not saved (%v): retry", failure)}
	}
	if this.Again {
		return this, &refusal{http.StatusServiceUnavailable, "a change of state is dated after the collector's clock, which no aggregator has confirmed yet: retry"}
	}
	if !rc.sink.Ready() {
		return this, errNotReady
	}
	return this, this.err
}

func (rc *receiver) parseInTurn(sender *sender, parse func(*batch)) (Receipt, error) {
	if watcher, ok := rc.sink.(Watcher); ok {
		defer watcher.Parsing()()
	}
	sender.parsing.Lock()
	defer sender.parsing.Unlock()
	rc.parsing.Lock()
	defer rc.parsing.Unlock()
	parse(&rc.batch)
	return rc.batch.finish()
}

// refuseWhole counts a write that could not be read at all as one malformed sample.
func (rc *receiver) refuseWhole(err error) error {
	rc.sink.Drop(Malformed, 1, err.Error())
	return err
}

// refuse sends the status that an error calls for, and returns it.
func refuse(w http.ResponseWriter, err error) int {
	refused := &refusal{status: http.StatusBadRequest}
	errors.As(err, &refused)
	if refused.status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(refused.status)
	return refused.status
}

// answer replies 204, or with an error that clients of either Influx version can show.
func answer(handle func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		err := handle(w, r)
		if err == nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		w.Header().Set("Content-Type", jsonType)
		status := refuse(w, err)
		_ = json.NewEncoder(w).Encode(map[string]string{"code": errorCodes[status], "message": err.Error(), "error": err.Error()})
	}
}
