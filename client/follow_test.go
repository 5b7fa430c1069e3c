package client_test

import (
	"context"
	"errors"
	"iter"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// intercepted has a function see each request first. It answers those for which that returns a status.
func intercepted(t *testing.T, replicas int, see func(c *apitest.Cluster, r *http.Request) (code int, message string)) *apitest.Cluster {
	var cluster atomic.Pointer[apitest.Cluster]
	cluster.Store(apitest.New(t, apitest.Options{Replicas: replicas, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if code, message := see(cluster.Load(), r); code != 0 {
				http.Error(w, `{"error": "`+message+`"}`, code)
				return
			}
			next.ServeHTTP(w, r)
		})
	}}))
	return cluster.Load()
}

func firstOf[T any](all iter.Seq2[*T, error]) (*T, error) {
	for item, err := range all {
		return item, err
	}
	return nil, errors.New("it ended without a word")
}

func TestAnOutageAtAFollowersStartSkipsNoWindow(t *testing.T) {
	for part, first := range map[string]func(*client.Client) int64{
		"/late": func(c *client.Client) int64 {
			return must.Get(firstOf(c.FollowLate(t.Context(), client.FromLatest))).Number
		},
		"/summary": func(c *client.Client) int64 {
			return must.Get(firstOf(c.FollowLabelled(t.Context(), client.FromLatest))).Number
		},
	} {
		var failed atomic.Bool
		c := intercepted(t, 1, func(c *apitest.Cluster, r *http.Request) (int, string) {
			if strings.HasSuffix(r.URL.Path, part) && !failed.Swap(true) {
				c.Decide(nil, nil)
				return http.StatusServiceUnavailable, "down"
			}
			return 0, ""
		})
		if want := c.Decide(nil, nil); first(c.Client(principal.Reader)) != want {
			t.Errorf("a failure of %s skipped window %d", part, want)
		}
	}
}

func TestOnlyMostAggregatorsCanRefuseATokenOrAPath(t *testing.T) {
	lengthy.Test(t)
	for code, message := range map[int]string{http.StatusUnauthorized: "not issued", http.StatusNotFound: "there is no such path: see /v1/openapi.yaml"} {
		var refusers atomic.Int32
		c := intercepted(t, 5, func(c *apitest.Cluster, r *http.Request) (int, string) {
			for _, replica := range c.Replicas[:refusers.Load()] {
				if r.Host == replica.Address {
					return code, message
				}
			}
			return 0, ""
		})
		window := c.Decide([]uint32{1}, nil)
		for _, count := range []int32{2, 5} {
			for range 20 { // Each client begins with a replica of its own choice.
				refusers.Store(0)
				reader := c.Client(principal.Reader)
				must.Do(reader.LoadNames(t.Context()))
				refusers.Store(count)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				_, set := firstOf(reader.FollowSets(ctx, window))
				_, late := firstOf(c.Client(principal.Reader).FollowLate(ctx, window))
				cancel()
				for _, err := range []error{set, late, c.Client(principal.Operator).Retain(t.Context(), client.Retention{})} {
					if refusal, _ := errors.AsType[*client.Error](err); count == 2 && err != nil || count == 5 && (refusal == nil || refusal.Code != code) {
						t.Fatalf("with %d of 5 answering %d: %v", count, code, err)
					}
				}
			}
		}
	}
}

func TestAFollowerEndsOnA404ThatDidNotWait(t *testing.T) {
	var asked atomic.Int32
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c := intercepted(t, 1, func(*apitest.Cluster, *http.Request) (int, string) {
		if asked.Add(1) == 10 {
			cancel()
		}
		return http.StatusNotFound, "a proxy knows nothing of this"
	})
	if _, err := firstOf(c.Client(principal.Reader).Follow(ctx, apitest.First)); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("after %d requests: %v", asked.Load(), err)
	}
}

func TestDialsToAnAggregatorThatDropsPacketsAreFewAndEnd(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	for range 100 {
		c.Decide(nil, nil)
	}
	var pending, most atomic.Int32
	access := must.Get(folder.LoadClient(c.Dir, principal.Reader))
	reader := must.Get(client.New(client.Config{
		Addresses: []string{c.Replicas[0].Address, c.Replicas[1].Address, "dark:1"}, CA: access.CA, Token: access.Token,
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != "dark:1" {
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			if _, ends := ctx.Deadline(); !ends {
				t.Error("a dial has no deadline")
			}
			most.Store(max(most.Load(), pending.Add(1)))
			defer pending.Add(-1)
			select {
			case <-ctx.Done():
			case <-t.Context().Done():
			}
			return nil, context.Canceled
		},
	}))
	must.Do(reader.LoadNames(t.Context()))
	for window := range int64(100) {
		must.Get(reader.Set(t.Context(), apitest.First+window, 0))
	}
	if most.Load() > 32 {
		t.Errorf("%d dials were pending at once", most.Load())
	}
}
