package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A watchedReader compares an answer with the one that it expects, and does something before each part.
type watchedReader struct {
	http.ResponseWriter
	rest   []byte
	before func()
}

func (r *watchedReader) Write(part []byte) (int, error) {
	r.before()
	var expected bool
	if r.rest, expected = bytes.CutPrefix(r.rest, part); !expected {
		return 0, http.ErrAbortHandler
	}
	return len(part), nil
}

func TestASlowExportKeepsItsMomentButNoTableThatHasBeenReplaced(t *testing.T) {
	lengthy.Test(t)
	const lines = 100_000
	var handler http.Handler
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1, SpoolFolder: t.TempDir(), Wrap: func(h http.Handler) http.Handler {
		handler = h
		return h
	}})
	editor := c.Client(principal.Editor)
	relabel := func(round int) {
		var edit client.InventoryEdit
		for id := range lines {
			edit.Put = append(edit.Put, client.LinePut{Line: fmt.Sprint("line-", id), Labels: map[string]string{"cable": fmt.Sprintf("%d-%0200d", round, id)}})
		}
		must.Get(editor.EditInventory(t.Context(), edit))
	}
	relabel(1)
	var want bytes.Buffer
	must.Do(editor.ExportInventory(t.Context(), &want, client.LineQuery{}))

	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/inventory?format=csv", nil)
	request.Header.Set("Authorization", "Bearer "+c.Token(principal.Reader))
	var parts, pinned, freed int
	reader := &watchedReader{httptest.NewRecorder(), want.Bytes(), func() {
		switch parts++; parts {
		case 2:
			relabel(2)
			time.Sleep(time.Second)
			pinned = liveMiB()
		case 100:
			freed = pinned - liveMiB()
		}
	}}
	if handler.ServeHTTP(reader, request); len(reader.rest) > 0 || freed < 15 {
		t.Errorf("%d bytes are missing, and %d MiB were freed of a table of 20", len(reader.rest), freed)
	}
}
