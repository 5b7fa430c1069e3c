package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/quorvet/quorvet/internal/aggregator/budget"
	"github.com/quorvet/quorvet/internal/model/principal"
)

const answerRoom = 96 << 20

func newRoom(size int64) *room { return &room{all: budget.New(size), share: size / 2} }

// slowReader takes a while over each write.
type slowReader struct {
	*httptest.ResponseRecorder
	pause time.Duration
}

func (r slowReader) Write(p []byte) (int, error) {
	time.Sleep(r.pause)
	return r.ResponseRecorder.Write(p)
}

func callBy(t *testing.T, name string, shared *room, w http.ResponseWriter) *call {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	return &call{Request: request, writer: w, who: principal.Identity{Name: name}, claim: claim{room: shared}}
}

func TestSlowReadersOfStormsHoldOnlyTheCacheAndTheRoom(t *testing.T) {
	const size = 20 << 20
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			var cache bodyCache
			var mu sync.Mutex
			var rendered []weak.Pointer[body]
			var readers sync.WaitGroup
			random, shared := rand.New(rand.NewPCG(seed, 0)), newRoom(answerRoom)
			for range 40 {
				key, name := bodyKey{number: random.Int64N(30)}, fmt.Sprint(random.IntN(5))
				want := fmt.Appendf(nil, "the list of window %d", key.number)
				w := slowReader{httptest.NewRecorder(), time.Duration(1+random.IntN(20)) * time.Second}
				fetch := func() (*body, error) {
					return cache.get(key, func() (*body, error) {
						b := &body{parts: slices.Collect(slices.Chunk(want, 2)), size: size}
						mu.Lock()
						defer mu.Unlock()
						rendered = append(rendered, weak.Make(b))
						return b, nil
					})
				}
				readers.Go(func() {
					borrowed := &borrowedBody{call: callBy(t, name, shared, w), cache: &cache, key: key, fetch: fetch}
					defer borrowed.call.claim.release()
					borrowed.body, _ = fetch()
					if borrowed.send(w); !bytes.Equal(w.Body.Bytes(), want) {
						t.Errorf("got %q for %q", w.Body, want)
					}
				})
			}
			for range 10 {
				time.Sleep(7 * time.Second)
				synctest.Wait()
				runtime.GC()
				mu.Lock()
				rendered = slices.DeleteFunc(rendered, func(b weak.Pointer[body]) bool { return b.Value() == nil })
				if len(rendered)*size > maxCachedBytes+answerRoom {
					t.Errorf("seed %d: %d bodies are in memory", seed, len(rendered))
				}
				mu.Unlock()
			}
			readers.Wait()
		})
	}
}

func TestOneNamesDownloadsKeepNoOtherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newRoom(4 << 20)
		ask := func(name string, size int, pause time.Duration) time.Duration {
			began, w := time.Now(), slowReader{httptest.NewRecorder(), pause}
			c := callBy(t, name, shared, w)
			defer c.claim.release()
			c.answerWithRoom(func() sender { return jsonAnswer{http.StatusOK, make([]byte, size)} }).send(w)
			if w.Body.Len() != size {
				t.Errorf("%s got %d bytes of %d", name, w.Body.Len(), size)
			}
			return time.Since(began)
		}
		var slow sync.WaitGroup
		for range 10 {
			slow.Go(func() { ask("slow", 1<<20, time.Minute) })
		}
		synctest.Wait()
		if waited := ask("other", 3<<20, 0) + ask("slow", smallAnswer, 0); waited > 0 {
			t.Errorf("they waited for %v", waited)
		}
		slow.Wait()
	})
}

func FuzzStatedMembersAgreeWithEncodingJSON(f *testing.F) {
	for _, seed := range []string{`{"a":1}`, `{"a":null}`, `{"b":{"a":1},"c":"a"}`, `{"b":["a"],"a":[],"a":null}`, `{"a":[{"b":[null]}]}`, `["a",1]`, `{"a"`, ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var members map[string]any
		if stated, err := statedMembers(text, []string{"a"}); err == nil && json.Unmarshal(text, &members) == nil && stated["a"] != (members["a"] != nil) {
			t.Errorf("%q states %v", text, stated)
		}
	})
}
