package feed

import (
	"io"
	"net/http"
)

// influxVersion is the release whose API is closest: it takes the writes of both 1 and 2.
const influxVersion = "1.8.0-quorvet"

// RegisterProbes adds the requests with which Influx's clients check on a
// server. They send no credentials with them.
func RegisterProbes(mux *http.ServeMux) {
	mux.HandleFunc("GET /ping", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Influxdb-Version", influxVersion)
		w.WriteHeader(http.StatusNoContent)
	})
	mux.HandleFunc("GET /health", fixedJSON(`{"name":"quorvet","status":"pass","checks":[],"version":"`+influxVersion+`"}`))
}

func fixedJSON(text string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, text+"\n")
	}
}
