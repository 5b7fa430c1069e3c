package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func setAll(c *apitest.Cluster, condition apitest.Condition) {
	for _, replica := range c.Replicas {
		replica.Set(condition)
	}
}

func TestFollowGivesEachWindowOnceThroughFailures(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	c := apitest.New(t, apitest.Options{Replicas: 5})
	next, stop := iter.Pull2(c.Client(principal.Reader).Follow(t.Context(), apitest.First))
	defer stop()
	expect := func(want int64) {
		t.Helper()
		if window, err, _ := next(); err != nil || window.Number != want {
			t.Fatalf("got %+v, %v; want window %d", window, err, want)
		}
	}
	// Whichever replica it prefers is, in some round, one of the two that fail.
	for _, condition := range []apitest.Condition{apitest.Paused, apitest.CutOff, apitest.Recovering} {
		for i := range c.Replicas {
			c.Replicas[i].Set(condition)
			c.Replicas[(i+1)%5].Set(condition)
			expect(c.Decide(nil, nil))
			setAll(c, apitest.Healthy)
		}
	}
	setAll(c, apitest.Recovering)
	for _, replica := range c.Replicas[1:] {
		replica.Kill()
	}
	defer time.AfterFunc(300*time.Millisecond, func() { c.Replicas[0].Set(apitest.Healthy) }).Stop()
	expect(c.Decide(nil, nil))

	c.Commit(&state.Lose{Through: c.Head().Last + 50})
	if _, err, _ := next(); !errors.Is(err, client.ErrGone) {
		t.Fatalf("lost windows gave %v", err)
	}
	expect(c.Decide(nil, nil))
}

func TestFollowEndsOnARefusalOrWithItsContext(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	latest := c.Decide(nil, nil)
	var got []error
	for _, err := range c.Client(principal.Collector).Follow(t.Context(), client.FromLatest) {
		got = append(got, err)
	}
	if len(got) != 1 || !errors.Is(got[0], client.ErrDenied) {
		t.Errorf("a bad token gave %v", got)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for window, err := range c.Client(principal.Reader).Follow(ctx, client.FromLatest) {
		if err != nil || window.Number != latest {
			t.Errorf("got %+v, %v", window, err)
		}
		time.AfterFunc(10*time.Millisecond, cancel)
	}
}

func TestAReplicaThatDiesMidBodyCostsNoAnswer(t *testing.T) {
	var cut atomic.Bool
	c := apitest.New(t, apitest.Options{Wrap: func(handler http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cut.CompareAndSwap(false, true) {
				_, _ = w.Write([]byte(`{"window":`))
				_ = http.NewResponseController(w).Flush()
				panic(http.ErrAbortHandler)
			}
			handler.ServeHTTP(w, r)
		})
	}})
	c.Decide([]uint32{1}, nil)
	if window, err := c.Client(principal.Reader).Latest(t.Context()); err != nil || len(window.Alerts) != 1 {
		t.Errorf("got %+v, %v", window, err)
	}
}

func TestAChangeMovesOnOnlyIfItWasNotTaken(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide([]uint32{1}, nil)
	c.Track()
	operator := c.Client(principal.Operator)
	setAll(c, apitest.CutOff)
	if _, err := operator.AddNote(t.Context(), 1, "nowhere"); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with no majority: %v", err)
	}
	setAll(c, apitest.Forgetful)
	submits := func() (n int64) {
		for _, replica := range c.Replicas {
			n += replica.Submits.Load()
		}
		return n
	}
	before := submits()
	if _, err := operator.AddNote(t.Context(), 1, "in doubt"); !errors.Is(err, client.ErrUncertain) || submits() != before+1 {
		t.Errorf("a lost answer gave %v, after %d tries", err, submits()-before)
	}
	c.Replicas[0].Set(apitest.Recovering)
	c.Replicas[1].Set(apitest.CutOff)
	c.Replicas[2].Set(apitest.Healthy)
	if incident, err := operator.AddNote(t.Context(), 1, "taken"); err != nil || len(incident.Notes) != 2 {
		t.Errorf("got notes %+v, %v", incident.Notes, err)
	}
}

func TestFollowEventsResumesOnAnotherReplica(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	next, stop := iter.Pull2(c.Client(principal.Reader).FollowEvents(t.Context(), 0))
	defer stop()
	for i := range c.Replicas {
		setAll(c, apitest.CutOff)
		c.Replicas[i].Set(apitest.Behind)
		c.Decide([]uint32{uint32(400 * i)}, nil)
		c.Track()
		if event, err, _ := next(); err != nil || event.Seq != uint64(i+1) || event.Type != "opened" {
			t.Fatalf("got %+v, %v", event, err)
		}
	}
}

func TestOnlyThisClustersAggregatorsGetTheToken(t *testing.T) {
	c, other := apitest.New(t, apitest.Options{Replicas: 1}), apitest.New(t, apitest.Options{Replicas: 1})
	for _, dir := range []string{folder.CollectorDir(c.Dir, "collector-0"), folder.AggregatorDir(other.Dir, 0)} {
		certificate, err := tls.LoadX509KeyPair(filepath.Join(dir, identity.CertFile), filepath.Join(dir, identity.KeyFile))
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Errorf("%s was sent a request", dir) }))
		server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		server.StartTLS()
		_, err = c.Client(principal.Operator).Pin(server.Listener.Addr().String()).Status(t.Context())
		if server.Close(); err == nil || !strings.Contains(err.Error(), "not an aggregator of this cluster") {
			t.Errorf("%s: got %v", dir, err)
		}
	}
}

// An aggregator with corrupt blocks takes about a second for each before it sends anything.
func TestABackupMayTakeLongerToBeginThanAnotherAnswer(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	const timeout = 2 * time.Second
	c := apitest.New(t, apitest.Options{Replicas: 1, Wrap: func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(timeout + time.Second)
			_, _ = w.Write([]byte("whole"))
		})
	}})
	access := must.Get(folder.LoadClient(c.Dir, principal.Operator))
	operator := must.Get(client.New(client.Config{Addresses: access.Addresses, CA: access.CA, Token: access.Token, Timeout: timeout}))
	defer operator.Close()
	var backup strings.Builder
	if _, err := operator.Backup(t.Context(), &backup, false); err != nil || backup.String() != "whole" {
		t.Errorf("got %q, %v", backup.String(), err)
	}
}
