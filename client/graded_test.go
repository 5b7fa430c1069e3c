package client_test

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A reader of the release asks for the compact form without the parameter, and must get a byte for each strength.
func TestAGradedSetItsRecordAndItsDigestAgreeForEveryReader(t *testing.T) {
	const lines = 3000
	var bodies [][]byte
	accept := client.GradedSetType
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Accept") == client.GradedSetType {
				r.Header.Set("Accept", accept)
				bodies = append(bodies, nil)
				w = tap{w, &bodies[len(bodies)-1]}
			}
			next.ServeHTTP(w, r)
		})
	}})
	var ids []uint32
	var indexes []byte
	for line := uint32(5); line < lines; line += 1 + line%3 {
		ids, indexes = append(ids, line), append(indexes, byte(line%7%3))
	}
	packed := wire.AppendGraded(nil, lineset.AppendPacked(nil, ids), indexes, []wire.Strength{20, 90, 200})
	alerts, _, err := wire.DecodeAlerts(packed, lines)
	must.Do(err)
	plain, compact := c.Client(principal.Reader), c.Client(principal.Reader)
	must.Do(compact.LoadNames(t.Context()))

	c.Commit(state.NewPackedDecide(apitest.First, 1, slices.Clone(packed), []uint32{1}, nil, 1))
	want := must.Get(plain.Set(t.Context(), apitest.First, 0)).Alerts()
	c.Commit(&state.AppendRecord{Window: apitest.First})
	for form, body := range map[string][]byte{client.GradedSetType: packed, client.CompactSetType: wire.AppendAlerts(nil, alerts)} {
		accept = form
		if got := must.Get(compact.Set(t.Context(), apitest.First, 0)); !slices.Equal(got.Alerts(), want) || !bytes.HasSuffix(bodies[len(bodies)-1], body) {
			t.Errorf("as %s, the set has other alerts or bytes", form)
		}
	}
	record := must.Get(plain.Await(t.Context(), apitest.First, 0))
	if len(want) != len(ids) || !slices.Equal(record.Alerts, want) {
		t.Errorf("the record has %d alerts, and the set %d of %d, or they differ", len(record.Alerts), len(want), len(ids))
	}
	if sum := record.Sum(c.Head().Cluster, client.BlindLines{Lines: []string{"line-1"}}); sum != record.Digest {
		t.Errorf("the record hashes to %s, and states %s", sum, record.Digest)
	}
}

// tap keeps what is written.
type tap struct {
	http.ResponseWriter
	body *[]byte
}

func (t tap) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t tap) Write(p []byte) (int, error) {
	*t.body = append(*t.body, p...)
	return t.ResponseWriter.Write(p)
}

func TestALargeSetComesCompressedAndInParts(t *testing.T) {
	const lines, replicas = 1_000_000, 3
	var sent atomic.Int64
	c := apitest.New(t, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: replicas, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			next.ServeHTTP(w, r)
			if size, _ := strconv.Atoi(w.Header().Get("Content-Length")); r.Header.Get("Accept") == client.GradedSetType {
				sent.Store(int64(size))
			}
		})
	}})
	reader, random := c.Client(principal.Reader), rand.New(rand.NewPCG(80, 6))
	must.Do(reader.LoadNames(t.Context()))
	for window := apitest.First; window < apitest.First+2; window++ {
		grades, indexes := []wire.Strength{20, 90, 200}, make([]byte, lines)
		for i := range indexes {
			indexes[i] = byte(random.IntN(len(grades)))
		}
		packed := wire.AppendGraded(nil, lineset.AppendPacked(nil, apitest.Lines(0, lines)), indexes, grades)
		c.Commit(state.NewPackedDecide(window, 1, packed, nil, nil, 0))
		set := must.Get(reader.Set(t.Context(), window, time.Minute))
		for i, index := range indexes {
			if got := set.Alert(i); got.E != grades[index].Value() {
				t.Fatalf("alert %d of grade %d reads as %v", i, index, got)
			}
		}
		c.Commit(&state.AppendRecord{Window: window})
		if part := len(packed) / replicas; int(sent.Load()) > part*85/100 {
			t.Errorf("a part of %d bytes takes %d", part, sent.Load())
		}
	}
}
