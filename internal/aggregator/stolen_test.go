package aggregator_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// misled returns a machine whose first call reaches the thief of an aggregator's key, who alters a true answer.
func (r joinRig) misled(m join.Client, aggregator int, alter func(*join.Answer)) join.Client {
	stolen := must.Get(folder.LoadAggregator(folder.AggregatorDir(r.Dir, aggregator))).Credentials
	dial, called := m.Dial, false
	m.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if called {
			return dial(ctx, network, address)
		}
		called = true
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			var request identity.Request
			conn := tls.Server(far, stolen.ServerTLS(join.Protocol))
			must.Do(json.NewDecoder(conn).Decode(&request))
			claim, _, err := stolen.VerifyRequest(request, conn.ConnectionState())
			answer := join.Answer{Chain: must.Get(stolen.Certify(must.Get(claim, err), time.Now())), Cluster: must.Get(folder.LoadCluster(r.Dir))}
			alter(&answer)
			must.Do(json.NewEncoder(conn).Encode(answer))
		}()
		return near, nil
	}
	return m
}

func refuseForGood(answer *join.Answer) { *answer = join.Answer{Error: "a lie", Final: true} }

func TestOneAggregatorsRefusalEndsNoJoinThatAnotherGrants(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		if err := r.misled(r.machine(), 2, refuseForGood).Join(t.Context(), r.token("collector-0", time.Hour)); err != nil {
			t.Error(err)
		}
	})
}

// To wait for a second refusal would keep a bad token waiting for ever, once its other aggregators have left.
func TestKnownIssueAStolenAggregatorEndsAJoinThatReachesNoOther(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		m := r.machine()
		m.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("cut off") }
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		err := r.misled(m, 2, refuseForGood).Join(ctx, r.token("collector-0", time.Hour))
		knownbug.Shows(t, errors.Is(err, join.ErrRefused), "a join with a good token ended with: %v", err)
	})
}

func TestKnownIssueAStolenAggregatorsRenewalReplacesACollectorsAddresses(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		m := r.joined(r.token("collector-0", time.Hour))
		must.Do(m.Renew(t.Context()))
		must.Do(r.misled(m, 2, func(answer *join.Answer) {
			answer.Cluster.Aggregators = folder.Layout{{Index: 2, Address: "thief:7400", Voter: true}}
		}).Renew(t.Context()))
		err := m.Renew(t.Context())
		knownbug.Shows(t, err != nil, "the next renewal gave the error %v", err)
	})
}
