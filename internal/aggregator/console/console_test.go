package console_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/console"
)

func TestFilesAreServedUnderAStrictPolicy(t *testing.T) {
	for path, kind := range map[string]string{"/": "text/html", "/app.js": "javascript", "/base.css": "text/css"} {
		answer := httptest.NewRecorder()
		console.Handler(func() []string { return nil }).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
		header := answer.Header()
		if answer.Code != http.StatusOK || !strings.Contains(header.Get("Content-Type"), kind) ||
			!strings.Contains(header.Get("Content-Security-Policy"), "require-trusted-types-for") {
			t.Errorf("%s: %d, %v", path, answer.Code, header)
		}
	}
}
