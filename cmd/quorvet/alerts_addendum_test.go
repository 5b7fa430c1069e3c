package main

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAnIncompleteListIsShownIfAggregatorsHaveNoAddenda(t *testing.T) {
	old := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": "there is no such path"}`, http.StatusNotFound)
	}))
	defer old.Close()
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: old.Certificate().Raw})
	cluster, shown := must.Get(client.New(client.Config{Addresses: []string{old.Listener.Addr().String()}, CA: ca})), 0
	defer cluster.Close()
	err := alertReader{cluster: cluster}.withAddendum(t.Context(), &client.Late{Number: 7}, func(*client.Late) error { shown++; return nil })
	if err != nil || shown != 1 {
		t.Errorf("%d parts were shown: %v", shown, err)
	}
}
