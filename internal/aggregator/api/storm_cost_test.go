package api_test

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
)

const stormLines = 200_000

// stormy returns a cluster, and a way to read from it with no network in between.
func stormy(t *testing.T) (_ *apitest.Cluster, get func(w http.ResponseWriter, path, encoding string)) {
	var handler http.Handler
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(stormLines), Replicas: 1, Wrap: func(h http.Handler) http.Handler {
		handler = h
		return h
	}})
	return c, func(w http.ResponseWriter, path, encoding string) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
		request.Header.Set("Authorization", "Bearer "+c.Token(principal.Reader))
		request.Header.Set("Accept-Encoding", encoding)
		handler.ServeHTTP(w, request)
	}
}

// heldByPlainReaders returns the MiB that stalled readers hold, with so many on each of some storms.
func heldByPlainReaders(t *testing.T, windows, each int64) int {
	c, get := stormy(t)
	for range windows + 2 {
		c.Decide(apitest.Lines(0, stormLines), nil)
	}
	for i := range int64(2) { // The process makes a compressor for each core, once.
		get(httptest.NewRecorder(), fmt.Sprint("/v1/windows/", apitest.First+i), "")
	}
	before, resume := liveMiB(), make(chan struct{})
	var waiting, reading sync.WaitGroup
	defer reading.Wait()
	defer close(resume)
	for i := range windows * each {
		waiting.Add(1)
		reading.Go(func() {
			get(stalledReader{httptest.NewRecorder(), sync.OnceFunc(waiting.Done), resume, crc32.NewIEEE()}, fmt.Sprint("/v1/windows/", apitest.First+2+i%windows), "")
		})
	}
	waiting.Wait()
	return liveMiB() - before
}

func TestSlowReadersThatTakeNoCompressionHoldNoWholeStorm(t *testing.T) {
	lengthy.Test(t)
	const windows = 6
	if held := heldByPlainReaders(t, windows, 1); held > 3*windows { // One list is 7 MiB.
		t.Errorf("%d readers hold %d MiB", windows, held)
	}
}

func TestPlainReadersOfOneStormShareItsText(t *testing.T) {
	const readers = 30
	if held := heldByPlainReaders(t, 1, readers); held > 7 {
		t.Errorf("%d readers hold %d MiB", readers, held)
	}
}

func TestFurtherReadersOfAStormsLateAlertsDoNotDecodeThem(t *testing.T) {
	c, get := stormy(t)
	lines := apitest.Lines(0, stormLines)
	c.Commit(state.NewDecide(apitest.First, 1, nil, nil, lines, 0), &state.AppendRecord{Window: apitest.First}, state.NewLate(apitest.First, apitest.Alerts(lines), false, false))
	window := fmt.Sprint("/v1/windows/", apitest.First)
	for _, path := range []string{window + "/late/so-far", window + "/late/addendum", "/v1/windows?late=true", "/v1/network"} {
		var before, after runtime.MemStats
		answer := &httptest.ResponseRecorder{} // It keeps no body.
		get(httptest.NewRecorder(), path, "zstd")
		runtime.ReadMemStats(&before)
		get(answer, path, "zstd")
		runtime.ReadMemStats(&after)
		// A stored alert is one byte, and a decoded one eight.
		if each := (after.TotalAlloc - before.TotalAlloc) / stormLines; answer.Code != http.StatusOK || each >= 8 {
			t.Errorf("%s answers %d, and takes %d bytes for each alert", path, answer.Code, each)
		}
	}
}
