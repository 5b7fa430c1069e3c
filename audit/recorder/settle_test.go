package recorder

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

type answering func(path string) int

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: a(r.URL.Path), Body: http.NoBody}, nil
}

func TestTheLastListsAreAwaitedOnlyWhileTheyCanStillEnd(t *testing.T) {
	for _, c := range []struct {
		window  time.Duration
		decides bool
		want    time.Duration
	}{
		{10 * time.Second, true, 17 * time.Minute},
		{time.Second / 2, true, 7 * time.Minute},
		{time.Second / 2, false, 2 * time.Minute},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				header := record.Header{WindowMS: c.window.Milliseconds()}
				out := must.Get(record.Create(filepath.Join(t.TempDir(), "record"), header))
				r := &readers{header: header, access: &folder.Client{Addresses: []string{"a"}}, out: out, first: header.LastClosed(now())}
				r.http = &http.Client{Transport: answering(func(path string) int {
					if c.decides && strings.HasSuffix(path, "/set") {
						return http.StatusOK
					}
					time.Sleep(2 * time.Second) // A long poll.
					return http.StatusNotFound
				})}
				var following sync.WaitGroup
				t.Cleanup(func() { following.Wait(); must.Do(out.Close()) })
				following.Go(func() { r.follow(t.Context(), r.anyReplica, record.AskSet) })
				began := time.Now()
				if r.await(t.Context(), r.first+3); time.Since(began).Round(time.Minute) != c.want {
					t.Errorf("it waited %v", time.Since(began))
				}
			})
		})
	}
}
