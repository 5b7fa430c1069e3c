package ingest

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/listener"
	"github.com/quorvet/quorvet/internal/aggregator/reports"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/state/statetest"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestMain(m *testing.M) {
	// The compressor makes its channels at its first use, which must not be in a synctest bubble.
	must.Get(wire.EncodeAssignment(&wire.Assignment{}))
	m.Run()
}

// bare returns an ingest server with no listener before it, and one of its collectors.
func bare(t *testing.T) (*Server, principal.Identity) {
	epoch := must.Get(placement.Synthetic(100, 6, 3, placement.Key{}))
	head := statetest.New(t, wire.Schedule{Window: 10 * time.Second}, epoch, window).Head
	in := New(Config{Reports: reports.New(head, time.Now), Head: head, Now: time.Now, Ready: func() bool { return true }, Answered: func(int) {}})
	return in, principal.Identity{Role: principal.Collector, Name: epoch.Collectors[0].Name}
}

// readAhead yields some bytes even once it is closed, as TLS does with the rest of a record.
type readAhead struct {
	net.Conn
	io.Reader
}

func (c readAhead) Read(p []byte) (int, error) { return c.Reader.Read(p) }

func TestLinksThatTheDoorHasClosedDoNotPileUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		fetches := bytes.Repeat(wire.Frame(wire.KindFetch, nil), 3000)
		var open []net.Conn
		most := 0
		for range 300 {
			near, far := net.Pipe()
			go io.Copy(io.Discard, near) //nolint:errcheck // It ends by Close.
			go in.ServeLink(readAhead{far, io.MultiReader(bytes.NewReader(fetches), far)}, who)
			if open = append(open, far); len(open) > listener.MaxPerCollector {
				open[0].Close()
				open = open[1:]
			}
			time.Sleep(2 * time.Second)
			most = max(most, in.Links())
		}
		if most > 2*listener.MaxPerCollector {
			t.Errorf("one collector kept %d links alive", most)
		}
		for _, conn := range open {
			conn.Close()
		}
		time.Sleep(1000 * time.Hour)
	})
}

func TestACollectorHasFewRequestsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		mux := http.NewServeMux()
		in.Routes(mux)
		body, sender := io.Pipe()
		answers := make(chan int, 100)
		for range cap(answers) {
			request := httptest.NewRequest(http.MethodPost, "/v1/reports", body)
			request.ContentLength = 100
			request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{
				Subject: pkix.Name{OrganizationalUnit: []string{string(who.Role)}, CommonName: who.Name},
			}}}
			go func() {
				answer := httptest.NewRecorder()
				mux.ServeHTTP(answer, request)
				answers <- answer.Code
			}()
		}
		synctest.Wait()
		if held := cap(answers) - len(answers); held != maxInFlight || <-answers != http.StatusTooManyRequests {
			t.Errorf("%d requests are held while their bodies do not come", held)
		}
		sender.Close()
	})
}

func TestACopyIsAcknowledgedOnlyIfItIsNotNew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		in.Reports = reports.New(in.Head, func() time.Time { return in.Head().Schedule.Close(window) })
		near, far := net.Pipe()
		defer near.Close()
		go in.ServeLink(far, who)
		answered := func() bool {
			_ = near.SetReadDeadline(time.Now().Add(wire.LinkTimeout))
			kind, _, err := wire.ReadFrame(near, 1<<10)
			return err == nil && kind == wire.KindStatus
		}
		answered()
		for i, c := range []struct {
			kind   wire.Kind
			window int64
			want   bool
		}{{wire.KindCopy, window, false}, {wire.KindCopy, window, true}, {wire.KindReport, window + 1, true}} {
			must.Get(near.Write(wire.Frame(c.kind, (&wire.Report{Epoch: 1, Window: c.window}).Encode())))
			if got := answered(); got != c.want {
				t.Errorf("frame %d: answered is %v", i, got)
			}
		}
	})
}

func TestATicketDoesNotOutliveRevocation(t *testing.T) {
	r := newRig(t)
	config := r.credentials(r.me).ClientTLS(wire.ReportProtocol)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	greeting := func() (kind wire.Kind, resumed bool) {
		conn := must.Get(tls.Dial("tcp", r.address, config))
		defer conn.Close()
		kind, _, err := wire.ReadFrame(conn, 1<<10)
		must.Do(err)
		return kind, conn.ConnectionState().DidResume
	}
	greeting()
	r.replica.Must(t, &state.Revoke{Role: r.me.Role, Name: r.me.Name})
	if kind, resumed := greeting(); kind != wire.KindRefusal || !resumed {
		t.Errorf("a frame of kind %d, and resumed is %v", kind, resumed)
	}
}

func TestGatheringLastsFromJustBeforeACloseToItsDecisionOrTheEndOfTheLull(t *testing.T) {
	in, _ := bare(t)
	head := in.Head()
	gathering := func(window int64, after time.Duration) bool {
		in.Now = func() time.Time { return head.Schedule.Close(window).Add(after) }
		return in.Gathering()
	}
	for after, want := range map[time.Duration]bool{-time.Second: false, -100 * time.Millisecond: true, 2 * time.Second: true, 3 * time.Second: false} {
		if gathering(head.Last+5, after) != want || gathering(head.Last, after) {
			t.Errorf("%v after a close: want %v, and false if it is decided", after, want)
		}
	}
}

func TestAnEmptyAggregatorIsNotGathering(t *testing.T) {
	if New(Config{Head: func() *state.Head { return &state.Head{} }, Now: time.Now}).Gathering() {
		t.Error("it has no window to gather")
	}
}

func TestRevocationEndsAnOpenLink(t *testing.T) {
	r := newRig(t)
	conn := must.Get(tls.Dial("tcp", r.address, r.credentials(r.me).ClientTLS(wire.ReportProtocol)))
	defer conn.Close()
	_, _, err := wire.ReadFrame(conn, 1<<10)
	must.Do(err)
	r.replica.Must(t, &state.Revoke{Role: r.me.Role, Name: r.me.Name})
	must.Get(conn.Write(wire.Frame(wire.KindPing, nil)))
	if kind, _, err := wire.ReadFrame(conn, 1<<10); kind != wire.KindRefusal {
		t.Errorf("a frame of kind %d, %v", kind, err)
	}
}

// Each recent window is carried once at no charge, since an honest collector cannot know at first which are final.
func TestOldReportsOnNewLinksMeetTheLimitOnRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, who := bare(t)
		schedule := in.Head().Schedule
		in.Now = func() time.Time { return schedule.Close(window) }
		in.Reports = reports.New(in.Head, in.Now)
		began, sent := time.Now(), 0
		for range 3 {
			near, far := net.Pipe()
			go io.Copy(io.Discard, near) //nolint:errcheck // It ends by Close.
			go in.ServeLink(far, who)
			for w := window - 2*schedule.Horizon() + 1; w < window; w++ {
				if _, err := near.Write(wire.Frame(wire.KindCopy, (&wire.Report{Epoch: 1, Window: w}).Encode())); err == nil {
					sent++
				}
			}
			near.Close()
		}
		took := time.Since(began)
		time.Sleep(time.Hour)
		if sent > 2*int(schedule.Horizon())+burst && took == 0 {
			t.Errorf("%d frames were read in %v, and a burst is %d", sent, took, burst)
		}
	})
}
