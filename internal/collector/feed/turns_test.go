package feed

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
)

func TestSendersThatStallLeaveATurnForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mux := http.NewServeMux()
		Register(mux, DefaultNaming(), checker{t})
		post := func(from string, body io.Reader) int {
			r, w := httptest.NewRequest(http.MethodPost, "/write", body), httptest.NewRecorder()
			r.RemoteAddr = from
			mux.ServeHTTP(w, r)
			return w.Code
		}
		stalled, end := io.Pipe()
		defer end.Close()
		for _, from := range []string{"198.51.100.1:%d", "198.51.100.2:%d", "[2001:db8::%d]:1"} {
			for i := range 2 * concurrentWrites {
				go post(fmt.Sprintf(from, i), struct{ io.Reader }{stalled})
			}
			synctest.Wait()
		}
		if code := post("192.0.2.1:1", strings.NewReader("m,line=A a=1")); code != http.StatusNoContent {
			t.Errorf("another sender's write got %d", code)
		}
	})
}
