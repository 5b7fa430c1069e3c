package aggregator_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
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

func TestOneAggregatorEndsNoJoinThatReachesNoOther(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		for addressesHeld := 1; addressesHeld <= len(r.Aggregators); addressesHeld++ {
			m := r.machine()
			cutOff := m
			cutOff.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("cut off") }
			for range addressesHeld {
				cutOff = r.misled(cutOff, 2, refuseForGood)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			err := cutOff.Join(ctx, r.token("collector-0", time.Hour))
			if cancel(); errors.Is(err, join.ErrRefused) || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a join with a good token ended with: %v", err)
			}
			must.Do(m.Join(t.Context(), ""))
			r.awaitServed(m.Dir)
		}
	})
}

func TestABadJoinTokenIsRefusedThoughOnlyOneOfItsAggregatorsIsLeft(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		home := must.Get(folder.LoadOperator(r.Dir))
		home.Aggregators[1].Address, home.Aggregators[2].Address = "gone:1", "gone:2"
		r.wantRefusal(r.machine().Join(t.Context(), must.Get(home.JoinTokens(-time.Hour, "collector-0"))[0]), "expired")
		m := r.joined(must.Get(home.JoinTokens(time.Hour, "collector-0"))[0])
		r.wantTrueAddresses(m)
	})
}

func (r joinRig) wantTrueAddresses(m join.Client) {
	r.t.Helper()
	listed := func(dir string) []string {
		return slices.Sorted(slices.Values(must.Get(folder.LoadCluster(dir)).Addresses()))
	}
	if got := listed(m.Dir); !slices.Equal(got, listed(r.Dir)) {
		r.t.Errorf("the collector's folder lists %v", got)
	}
}

func TestOneAggregatorsAnswerStrandsNoCollector(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		onlyItself := func(answer *join.Answer) {
			answer.Cluster.Aggregators = folder.Layout{{Index: 2, Address: "thief:7400", Voter: true}}
			answer.Cluster.Schedule.Window = time.Hour
		}
		for _, reachesOthers := range []bool{true, false} {
			m := r.machine()
			exposed := m
			if !reachesOthers {
				exposed.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("cut off") }
			}
			must.Do(r.misled(exposed, 2, onlyItself).Join(t.Context(), r.token("collector-0", time.Hour)))
			must.Do(m.Renew(t.Context()))
			must.Do(r.misled(exposed, 2, onlyItself).Renew(t.Context()))
			must.Do(m.Renew(t.Context()))
			r.wantTrueAddresses(m)
			if schedule := must.Get(folder.LoadCluster(m.Dir)).Schedule; schedule != r.Schedule {
				t.Errorf("the collector's folder has the schedule %v", schedule)
			}

			must.Do(r.misled(m, 2, func(answer *join.Answer) { answer.Cluster.Aggregators = nil }).Renew(t.Context()))
			r.age(m.Dir, -time.Hour)
			spent := must.Get(tls.LoadX509KeyPair(filepath.Join(m.Dir, identity.CertFile), filepath.Join(m.Dir, identity.KeyFile)))
			must.Do(r.misled(m, 2, func(answer *join.Answer) { answer.Chain = spent.Certificate }).Renew(t.Context()))
			r.awaitServed(m.Dir)
		}
	})
}

// rejectedLink is that of a collector which one aggregator has just turned down.
type rejectedLink chan struct{}

func (rejectedLink) Addresses() []string         { return nil }
func (l rejectedLink) Rejected() <-chan struct{} { return l }

func TestACollectorThatOnlyAThiefHasCertifiedGetsItsPin(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		m, link := r.selfCertified(r.token("collector-0", time.Hour), 2), make(rejectedLink, 1)
		link <- struct{}{}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		r.misled(m, 2, func(*join.Answer) {}).KeepRenewed(ctx, must.Get(identity.Load(m.Dir)), link)
		if served := r.served(m.Dir)(); served != len(r.Aggregators) {
			t.Errorf("%d aggregators serve the collector", served)
		}
	})
}

// misledCollector runs one that has met the thief of aggregator 2 first. The thief's assignment has no lines,
// is later than any true one, and lists so many of the aggregators.
func (r joinRig) misledCollector(listed int) *uplink.Uplink {
	home, stolen := must.Get(folder.LoadCollector(folder.CollectorDir(r.Dir, "collector-0"))), r.Aggregators[2]
	stolen.PowerOff()
	lie := &wire.Assignment{Revision: 1 << 50, WindowMS: r.Schedule.Window.Milliseconds()}
	lie.Aggregators = []string{stolen.Address, r.Aggregators[0].Address, r.Aggregators[1].Address}[:listed]
	r.assignAs(2, lie)
	link := uplink.New(uplink.Config{Credentials: home.Credentials, Seeds: home.Addresses(), First: stolen.Address, Dial: r.Network.Start("edge").Dial})
	go link.Run(r.t.Context())
	r.Await("the false assignment", func() bool { return link.Assignment() != nil && link.Assignment().Revision == lie.Revision })
	time.Sleep(3 * time.Minute)
	return link
}

func TestAMisledCollectorComesBackOnceTheThiefIsRemoved(t *testing.T) {
	lengthy.Test(t)
	for name, listed := range map[string]int{"it lists only itself": 1, "it lists all": 3} {
		t.Run(name, func(t *testing.T) {
			runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
				link := r.misledCollector(listed)
				changeMembers(t, r.Cluster, client.Membership{Action: "remove", Index: 2})
				time.Sleep(3 * time.Minute)
				if got := link.Assignment(); len(got.Lines) == 0 || len(got.Aggregators) != 2 || link.Linked() != 2 {
					t.Errorf("the collector has %d lines, and %d links to %v", len(got.Lines), link.Linked(), got.Aggregators)
				}
			})
		})
	}
}

// The others look just like aggregators that are cut off from the log.
func TestKnownIssueAStolenAggregatorsAssignmentHoldsUntilItIsRemoved(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		lines := len(r.misledCollector(1).Assignment().Lines)
		knownbug.Shows(t, lines == 0, "with two true aggregators in reach, the collector has %d lines", lines)
	})
}

// assignAs has a thief give collectors an assignment, with an aggregator's key and at its address.
func (r joinRig) assignAs(aggregator int, lie *wire.Assignment) {
	a := r.Aggregators[aggregator]
	thief := r.Network.Start(a.Host)
	r.t.Cleanup(thief.Kill)
	door := tls.NewListener(thief.Listen(a.Address), steal(r.t, folder.AggregatorDir(r.Dir, aggregator)).ServerTLS(wire.ReportProtocol))
	serve := func(conn net.Conn) {
		defer conn.Close()
		for kind, err := wire.KindPing, error(nil); err == nil; kind, _, err = wire.ReadFrame(conn, 1<<20) {
			answer := wire.Frame(wire.KindStatus, wire.Status{NowMS: time.Now().UnixMilli(), Revision: lie.Revision}.Encode())
			if kind == wire.KindFetch {
				answer = wire.Frame(wire.KindAssignment, must.Get(wire.EncodeAssignment(lie)))
			}
			_, _ = conn.Write(answer)
		}
	}
	go func() {
		for conn, err := door.Accept(); err == nil; conn, err = door.Accept() {
			go serve(conn)
		}
	}()
}
