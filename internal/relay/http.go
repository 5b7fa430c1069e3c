package relay

import (
	"fmt"
	"net/http"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/feed"
)

// Handler serves pollers at a collector's paths.
func (r *Relay) Handler(feeds collector.Feeds) http.Handler {
	guarded := http.NewServeMux()
	feed.Register(guarded, feeds.Naming, r)
	guarded.HandleFunc("GET /lines", r.withDuty(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		for _, name := range r.lineNames() {
			fmt.Fprintln(w, name)
		}
	}))
	guarded.HandleFunc("GET /targets", r.withDuty(func(w http.ResponseWriter, request *http.Request) {
		if by := request.FormValue("by"); by != "" && by != "node" {
			http.Error(w, "a relay lists only nodes, since it is not told its lines' addresses: by must be node", http.StatusBadRequest)
			return
		}
		collector.ServeNodes(w, r.duty.Load().Nodes)
	}))
	return feeds.Guard(guarded, r.metricsHandler(), r.withDuty(r.serveReadiness))
}

const notListed = "this relay is not in the cluster's table, so it feeds nobody: list it with `quorvet relays set`, or stop it"

func (r *Relay) serveReadiness(w http.ResponseWriter, _ *http.Request) {
	if len(r.duty.Load().Nodes) == 0 {
		http.Error(w, notListed, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// withDuty answers 503 until the nodes are known: an empty list would make a poller drop its targets.
func (r *Relay) withDuty(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if r.duty.Load() == nil {
			http.Error(w, "the relay has no duty yet", http.StatusServiceUnavailable)
			return
		}
		serve(w, request)
	}
}
