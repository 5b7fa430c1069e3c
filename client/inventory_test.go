package client_test

import (
	"encoding/json"
	"net/http"
	"reflect"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnOvertakenEditNamesItsFirstPosition(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var positions, firsts []string
	c := intercepted(t, 1, func(c *apitest.Cluster, r *http.Request) (int, string) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method != http.MethodPatch {
			return 0, ""
		}
		positions, firsts = append(positions, r.Header.Get(client.PositionHeader)), append(firsts, r.Header.Get(client.FirstPositionHeader))
		if c.Decide(nil, nil); len(positions) < 3 {
			return http.StatusPreconditionFailed, "overtaken"
		}
		return 0, ""
	})
	_, err := c.Client(principal.Editor).EditInventory(t.Context(), client.InventoryEdit{Put: []client.LinePut{{Line: "line-1"}}})
	mu.Lock()
	defer mu.Unlock()
	if err != nil || positions[0] == positions[1] || !reflect.DeepEqual(firsts, []string{"", positions[0], positions[0]}) {
		t.Errorf("got %v, after tries at %q that named %q", err, positions, firsts)
	}
}

func TestAChangeCountsAsSentWhenItsContextBegan(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var positions []string
	c := intercepted(t, 1, func(c *apitest.Cluster, r *http.Request) (int, string) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodPatch {
			positions = append(positions, r.Header.Get(client.PositionHeader))
		}
		return 0, ""
	})
	editor, edit := c.Client(principal.Editor), client.InventoryEdit{Put: []client.LinePut{{Line: "line-1"}}}
	began := must.Get(editor.Begin(t.Context()))
	must.Get(editor.EditInventory(t.Context(), edit))
	c.Decide(nil, nil)
	mu.Lock()
	first := positions[0]
	positions = nil
	mu.Unlock()
	must.Get(editor.EditInventory(began, edit))
	mu.Lock()
	defer mu.Unlock()
	if positions[0] != first {
		t.Errorf("it began at %s, and was first sent at %s", first, positions[0])
	}
}

func FuzzLinePut(f *testing.F) {
	f.Add(`{"line":"L7","address":null,"ping_limit":"5","card":3,"labels":{"cable":"c1"}}`)
	f.Fuzz(func(t *testing.T, text string) {
		var put, again client.LinePut
		if json.Unmarshal([]byte(text), &put) != nil {
			return
		}
		if encoded, err := json.Marshal(put); err == nil && (json.Unmarshal(encoded, &again) != nil || !reflect.DeepEqual(put, again)) {
			t.Errorf("%s reads back as %+v", encoded, again)
		}
	})
}
