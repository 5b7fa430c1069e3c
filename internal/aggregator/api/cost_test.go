package api_test

import (
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEveryRouteRefusesDeepJSONBeforeItDecodesAny(t *testing.T) {
	operator, random := newCaller(t, withIncidents(t), 0, principal.Operator), rand.New(rand.NewPCG(1, 2))
	var bodies []string
	for _, member := range []string{"code", "put", "lines"} {
		body := "1"
		for range 1000 + random.IntN(1000) {
			if member == "lines" && random.IntN(2) == 0 {
				body = `{"a":` + body + "}"
			} else {
				body = "[" + body + "]"
			}
		}
		bodies = append(bodies, fmt.Sprintf("{%q:%s}", member, body))
	}
	refused := 0
	for route := range api.Routes() {
		method, path, _ := strings.Cut(route, " ")
		if must.Get(specification()).Paths.Find(path).GetOperation(method).RequestBody == nil {
			continue
		}
		for _, body := range bodies {
			if text := operator.expect(http.StatusBadRequest, method, strings.Replace(path, "{id}", "1", 1), body); !strings.Contains(text, "nested over 8 deep") {
				t.Fatalf("%s answered %.200s", route, text)
			}
			refused++
		}
	}
	if refused < 30 {
		t.Errorf("only %d requests were tried", refused)
	}
}

func liveMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc >> 20)
}

// stalledReader takes nothing of its answer until it is resumed.
type stalledReader struct {
	http.ResponseWriter
	began  func()
	resume <-chan struct{}
	sum    hash.Hash32
}

func (r stalledReader) Write(p []byte) (int, error) {
	r.began()
	<-r.resume
	return r.sum.Write(p)
}

func TestSlowReadersOfReportsHoldLittleMemory(t *testing.T) {
	lengthy.Test(t)
	const lines, readers = 200_000, 20
	var handler http.Handler
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1, Wrap: func(h http.Handler) http.Handler {
		handler = h
		return h
	}})
	c.DecideAfter(0, apitest.Scatter(100, lines), nil)
	const path = "/v1/report?by=line&format=csv"
	want := crc32.ChecksumIEEE([]byte(newCaller(t, c, 0, principal.Reader).get(http.StatusOK, path)))
	before, resume := liveMiB(), make(chan struct{})
	var waiting, reading sync.WaitGroup
	waiting.Add(readers)
	for range readers {
		reading.Go(func() {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
			request.Header.Set("Authorization", "Bearer "+c.Token(principal.Reader))
			reader := stalledReader{httptest.NewRecorder(), sync.OnceFunc(waiting.Done), resume, crc32.NewIEEE()}
			handler.ServeHTTP(reader, request)
			same(t, "the file's checksum", reader.sum.Sum32(), want)
		})
	}
	waiting.Wait()
	if held := liveMiB() - before; held > 48 {
		t.Errorf("%d readers hold %d MiB", readers, held)
	}
	close(resume)
	reading.Wait()
}

func TestLargeChangesShareTheirRoomAndHoldUpNoSmallOne(t *testing.T) {
	var handler http.Handler
	c := apitest.New(t, apitest.Options{Replicas: 1, Wrap: func(h http.Handler) http.Handler {
		handler = h
		return h
	}})
	edit := func(body io.Reader) int {
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPatch, "/v1/inventory", body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+c.Token(principal.Editor))
		handler.ServeHTTP(answer, request)
		return answer.Code
	}
	const small = `{"dry_run": true}`
	padding := strings.Repeat(" ", 2<<20)
	endless, upload := io.Pipe()
	var first sync.WaitGroup
	first.Go(func() { same(t, "the first", edit(endless), http.StatusOK) })
	must.Get(io.WriteString(upload, padding+small))
	same(t, "a second large one", edit(strings.NewReader(padding+small)), http.StatusServiceUnavailable)
	same(t, "a small one", edit(strings.NewReader(small)), http.StatusOK)
	upload.Close()
	first.Wait()
	same(t, "the second, sent again", edit(strings.NewReader(padding+small)), http.StatusOK)
}
