// Package console is the on-call engineer's web page. It is static files that
// use the public API with the engineer's own token, so it holds no secret and
// has no privilege of its own.
//
// The files in static are embedded as they are. To check their types, and to test them in Chromium:
//
//	tsc -p internal/aggregator/console
//	go test -tags integration ./internal/aggregator/console -args -screenshots /tmp
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"regexp"
)

//go:embed static
var files embed.FS

// policy lets the page run only its own files, and parse no string as HTML.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; connect-src 'self'"

// plainAddress is what a policy can name.
var plainAddress = regexp.MustCompile(`^[\w.-]+:\d+$`)

// Handler serves the console at "/". The page may also ask whether the aggregators at some addresses are running.
func Handler(addresses func() []string) http.Handler {
	static, _ := fs.Sub(files, "static") // The name is valid.
	server := http.FileServerFS(static)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Method != http.MethodHead {
			http.Error(w, "there is nothing to send here", http.StatusNotFound)
			return
		}
		header := w.Header()
		allowed := policy
		for _, address := range addresses() {
			if plainAddress.MatchString(address) {
				allowed += " https://" + address + "/healthz"
			}
		}
		header.Set("Content-Security-Policy", allowed)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}
