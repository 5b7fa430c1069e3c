package ingest

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func allocatedBy(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// Memory stands for work here, since it does not depend on the machine's load.
func TestAnAssignmentIsEncodedWithinTheBudget(t *testing.T) {
	epoch := must.Get(placement.Synthetic(200_000, 6, 3, placement.Key{}))
	head := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, window).Head
	in := New(Config{Reports: reports.New(head, time.Now), Head: head, Now: time.Now, Ready: func() bool { return true }})
	paidFor := 0
	in.budget = func(_ context.Context, _ time.Duration, work func()) error {
		paidFor += allocatedBy(work)
		return nil
	}
	mux := http.NewServeMux()
	in.Routes(mux)
	request := httptest.NewRequest(http.MethodGet, "/v1/assignment", nil)
	request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{
		Subject: pkix.Name{OrganizationalUnit: []string{string(principal.Collector)}, CommonName: epoch.Collectors[epoch.Committees[0].Members[0]].Name},
	}}}
	answer := httptest.NewRecorder()
	answer.Body = bytes.NewBuffer(make([]byte, 0, 16<<20))
	runtime.GC()
	runtime.GC() // The second empties the encoder's pool of buffers.

	unpaid := allocatedBy(func() { mux.ServeHTTP(answer, request) }) - paidFor

	var got wire.Assignment
	if err := json.Unmarshal(answer.Body.Bytes(), &got); err != nil || len(got.Lines) != len(epoch.Committees[0].Lines) {
		t.Fatalf("the answer has %d lines: %v", len(got.Lines), err)
	}
	if unpaid > answer.Body.Len()/2 {
		t.Errorf("an answer of %d bytes took %d bytes outside the budget", answer.Body.Len(), unpaid)
	}
}
