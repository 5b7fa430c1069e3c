package client_test

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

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
