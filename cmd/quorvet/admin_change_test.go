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
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/knownbug"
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

// answering stages every change as epoch 5, and then gives one progress, and one answer to dry runs.
func answering(t *testing.T, progress client.ChangeProgress, left client.ChangePlan) terminal {
	return terminal{apitest.New(t, apitest.Options{Replicas: 1, Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request client.ChangeRequest
			switch {
			case r.URL.Path != "/v1/changes":
				api.ServeHTTP(w, r)
			case r.Method == http.MethodGet:
				must.Do(json.NewEncoder(w).Encode(progress))
			case json.NewDecoder(r.Body).Decode(&request) == nil && request.DryRun:
				must.Do(json.NewEncoder(w).Encode(left))
			default:
				must.Do(json.NewEncoder(w).Encode(client.ChangePlan{Epoch: 5, Steps: 1}))
			}
		})
	}}), t}
}

func TestAWaitSucceedsThoughALaterChangeAddedLines(t *testing.T) {
	list := filepath.Join(t.TempDir(), "lines.csv")
	must.Do(os.WriteFile(list, []byte("line\nnew\n"), 0o600))
	c := answering(t, client.ChangeProgress{Epoch: 6, Done: true, What: "lines"}, client.ChangePlan{LinesRetired: client.Names{Count: 1}})
	c.expect("apply "+c.Dir+" --wait --lines "+list, "", "Staged as epoch 5")
}

// The change was cancelled, and some lines were added, between two of its questions.
func TestKnownIssueAWaitMissesACancelThatAnotherChangeFollows(t *testing.T) {
	c := answering(t, client.ChangeProgress{Epoch: 7, Done: true, What: "lines"}, client.ChangePlan{Epoch: 8, Steps: 1})
	cluster := c.Client(identity.Operator)
	err := awaitOwnChange(t.Context(), cluster, client.ChangeRequest{PerLine: 9}, client.ChangePlan{Epoch: 5})
	knownbug.Shows(t, err == nil, "it succeeds, though a dry run would show the change undone")
}

func TestAWaitFailsIfItsChangeWasDropped(t *testing.T) {
	list := filepath.Join(t.TempDir(), "lines.csv")
	must.Do(os.WriteFile(list, []byte("line\nnew\n"), 0o600))
	for want, end := range map[string]struct {
		progress client.ChangeProgress
		toAdd    int
	}{
		"Staged as epoch 5":         {client.ChangeProgress{Epoch: 6, Done: true, What: "lines"}, 0},
		"error: ana cancelled":      {client.ChangeProgress{Epoch: 4, Staged: 6, What: "cancel", By: "ana"}, 0},
		"error: the change is gone": {client.ChangeProgress{Epoch: 4, Done: true}, 0},
		"error: a later change":     {client.ChangeProgress{Epoch: 6, Done: true, What: "lines"}, 1},
	} {
		c := answering(t, end.progress, client.ChangePlan{LinesAdded: client.Names{Count: end.toAdd}})
		c.expect("apply "+c.Dir+" --wait --lines "+list, "", want)
	}
}
