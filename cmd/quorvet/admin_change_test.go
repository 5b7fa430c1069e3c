package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestANewCollectorHasItsFolderThoughTheAnswerWasLost(t *testing.T) {
	var code atomic.Int32
	var enrolled atomic.Bool
	c := terminal{apitest.New(t, apitest.Options{Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request client.ChangeRequest
			switch {
			case r.URL.Path != "/v1/changes" || json.NewDecoder(r.Body).Decode(&request) != nil:
				api.ServeHTTP(w, r)
			case enrolled.Load():
				must.Do(json.NewEncoder(w).Encode(client.ChangePlan{}))
			case request.DryRun:
				must.Do(json.NewEncoder(w).Encode(client.ChangePlan{Enrolled: []string{"new"}}))
			default:
				enrolled.Store(code.Load() == http.StatusGatewayTimeout)
				w.WriteHeader(int(code.Load()))
			}
		})
	}}), t}
	list, home := filepath.Join(t.TempDir(), "collectors.csv"), folder.CollectorDir(c.Dir, "new")
	must.Do(os.WriteFile(list, []byte("collector\nnew\n"), 0o600))
	apply := "apply " + c.Dir + " --collectors " + list

	code.Store(http.StatusConflict)
	c.expect(apply, "", "error: 409")
	if _, err := os.Stat(home); err == nil {
		t.Error("a refused change left a folder")
	}
	code.Store(http.StatusGatewayTimeout)
	c.expect(apply, "", "error: 504")
	c.expect(apply, "", "")
	if _, err := folder.LoadCollector(home); err != nil {
		t.Error(err)
	}
}
