package aggregator_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// joinRig is a cluster whose collectors join.
type joinRig struct {
	*simcluster.Cluster
	t *testing.T
}

func runJoins(t *testing.T, config simcluster.Config, test func(*testing.T, joinRig)) {
	config.Aggregators, config.Log = 3, io.Discard
	simcluster.Run(t, config, func(t *testing.T, c *simcluster.Cluster) { test(t, joinRig{c, t}) })
}

func (r joinRig) token(name string, validFor time.Duration) string {
	return must.Get(must.Get(folder.LoadOperator(r.Dir)).JoinTokens(validFor, name))[0]
}

// machine has an empty folder.
func (r joinRig) machine() join.Client {
	dir := r.t.TempDir()
	return join.Client{Dir: filepath.Join(dir, "absent"), Logger: slog.New(slog.DiscardHandler), Dial: r.Network.Start("machine-" + filepath.Base(dir)).Dial}
}

// inPlace has the folder that init made, from which StartCollector starts.
func (r joinRig) inPlace(name string) join.Client {
	m := r.machine()
	m.Dir = folder.CollectorDir(r.Dir, name)
	return m
}

func (r joinRig) joined(token string) join.Client {
	m := r.machine()
	must.Do(m.Join(r.t.Context(), token))
	return m
}

func (r joinRig) wantRefusal(err error, because string) {
	r.t.Helper()
	if !errors.Is(err, join.ErrRefused) || !strings.Contains(err.Error(), because) {
		r.t.Errorf("got %v, want a refusal with %q", err, because)
	}
}

// served returns a count of the aggregators that give an assignment for a folder's present key.
func (r joinRig) served(dir string) func() int {
	fetch := fetcher(r.t, r.Cluster, steal(r.t, dir))
	return func() (count int) {
		for _, index := range r.Indexes() {
			if fetch(index) {
				count++
			}
		}
		return count
	}
}

func (r joinRig) awaitServed(dir string) {
	r.t.Helper()
	served := r.served(dir)
	r.Await("every aggregator to serve the key", func() bool { time.Sleep(3 * time.Second); return served() == len(r.Aggregators) })
}

func TestAFleetThatJoinsFromEmptyFoldersFindsFaults(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{Sites: 3, Mergers: 3}, func(t *testing.T, r joinRig) {
		var joins sync.WaitGroup
		for _, name := range r.CollectorNames() {
			m, token := r.inPlace(name), r.token(name, time.Hour)
			must.Do(os.RemoveAll(m.Dir))
			joins.Go(func() { must.Do(m.Join(t.Context(), token)) })
		}
		joins.Wait()
		r.StartCollectors(simcluster.Faulty("line-7"))
		reader := r.Operator()
		r.Await("a whole window with the fault", func() bool {
			w, err := reader.Latest(t.Context())
			return err == nil && w.AlertCount == 1 && w.BlindLines+w.DegradedLines == 0
		})
		r.awaitServed(folder.CollectorDir(r.Dir, "collector-0"))
	})
}

func TestAJoinTokenWorksOnceAndReplacesTheKey(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{Mergers: 1}, func(t *testing.T, r joinRig) {
		const name = "collector-0"
		ctx, fromInit := t.Context(), r.served(folder.CollectorDir(r.Dir, name))
		r.Await("the key from init to be served", func() bool { return fromInit() > 0 })
		unused, token := r.token(name, time.Hour), r.token(name, time.Hour)
		first := r.joined(token)
		r.awaitServed(first.Dir)
		firstKey := r.served(first.Dir)
		r.wantRefusal(r.machine().Join(ctx, token), "has been used")
		r.wantRefusal(r.machine().Join(ctx, unused), "a later token")

		second := r.joined(r.token(name, time.Hour))
		must.Do(second.Join(ctx, token)) // Its unit may still name the old token.
		r.awaitServed(second.Dir)
		r.wantRefusal(first.Renew(ctx), "a later token")
		must.Do(must.Get(folder.LoadOperator(r.Dir)).WriteCollectors([]string{name}))
		if a, b, c := fromInit(), firstKey(), r.served(folder.CollectorDir(r.Dir, name))(); a+b+c > 0 {
			t.Errorf("%d aggregators serve the key from init, %d the first that joined, and %d one that was renewed by hand", a, b, c)
		}
		if err := finish(t, r.Cluster, folder.CollectorDir(r.Dir, name)); err == nil || !strings.Contains(err.Error(), "join-token") {
			t.Errorf("finishing a renewal, which cannot end the pinned key, gave %v", err)
		}

		brief := r.token(name, time.Second)
		time.Sleep(2 * time.Second)
		r.wantRefusal(second.Join(ctx, brief), "expired")
		must.Do(second.Join(ctx, ""))
		r.awaitServed(second.Dir) // A refused token leaves a folder as it was.
		r.wantRefusal(r.machine().Join(ctx, r.token("mistyped", time.Hour)), "there is no collector")
		must.Do(r.Operator().Revoke(ctx, client.Revocation{Role: "collector", Name: name, AcceptBlindLines: 300}))
		r.wantRefusal(r.machine().Join(ctx, r.token(name, time.Hour)), "revoked")
		time.Sleep(time.Second)
		r.wantRefusal(second.Renew(ctx), "revoked")
	})
}

func TestOnlyOneOfManyMachinesWinsAJoinToken(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		token, outcomes, won := r.token("collector-0", time.Hour), make(chan error), 0
		for range 12 {
			m := r.machine()
			go func() { outcomes <- m.Join(t.Context(), token) }()
		}
		for range 12 {
			if err := <-outcomes; err == nil {
				won++
			} else {
				r.wantRefusal(err, "has been used")
			}
		}
		if won != 1 {
			t.Errorf("%d machines joined with one token", won)
		}
	})
}

// deafConn crashes its caller when the answer comes. That follows the two writes of the handshake, and the request.
type deafConn struct {
	net.Conn
	writes int
	crash  func()
}

func (c *deafConn) Write(b []byte) (int, error) { c.writes++; return c.Conn.Write(b) }

func (c *deafConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.writes >= 3 {
		c.crash()
		return 0, io.ErrUnexpectedEOF
	}
	return n, err
}

func TestAJoinWhoseAnswerWasLostIsFinishedAfterItsTokenExpires(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		for name, givenAgain := range map[string]bool{"collector-0": true, "collector-1": false} {
			m, token := r.machine(), r.token(name, 20*time.Second)
			ctx, crash := context.WithCancel(t.Context())
			deaf := m
			deaf.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := m.Dial(ctx, network, address)
				return &deafConn{Conn: conn, crash: crash}, err
			}
			if err := deaf.Join(ctx, token); !errors.Is(err, context.Canceled) {
				t.Fatalf("the join gave %v", err)
			}
			r.wantRefusal(r.machine().Join(t.Context(), token), "has been used")
			if time.Sleep(20 * time.Second); !givenAgain {
				token = ""
			}
			must.Do(m.Join(t.Context(), token))
			r.awaitServed(m.Dir)
		}
	})
}

func TestARestoreBringsBackNoJoinTokenOrReplacedKey(t *testing.T) {
	lengthy.Test(t)
	for name, lost := range map[string][]int{"its folder knows": nil, "only another folder knows": {0, 1}, "only the collector knows": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
				const name = "collector-0"
				owner, tokens := r.inPlace(name), []string{r.token(name, time.Hour), r.token(name, time.Hour), r.token(name, 30*time.Second)}
				old := []func() int{r.served(owner.Dir)}
				restoreBefore(t, r.Cluster, false, func() {
					old = append(old, r.served(r.joined(tokens[0]).Dir))
					must.Do(owner.Join(t.Context(), tokens[2]))
				})
				time.Sleep(time.Minute)
				for restarts := range 2 { // The second time, only the log knows.
					for _, index := range lost {
						must.Do(os.Remove(filepath.Join(folder.AggregatorDir(r.Dir, index), "renewed.json")))
					}
					start(r.Aggregators)
					if restarts == 0 && len(lost) == len(r.Aggregators) {
						r.run(owner, name)()
					}
					r.awaitServed(owner.Dir)
					if a, b := old[0](), old[1](); a+b > 0 {
						t.Errorf("%d aggregators serve the key from init, and %d the first that joined", a, b)
					}
					for _, token := range tokens {
						r.wantRefusal(r.machine().Join(t.Context(), token), "make another")
					}
					time.Sleep(5 * time.Second)
					for _, a := range r.Aggregators {
						a.Stop()
					}
					lost = r.Indexes()
				}
			})
		})
	}
}

func TestAUsedJoinTokenStaysUsedThoughARestoreLostItsPin(t *testing.T) {
	lengthy.Test(t)
	for name, returns := range map[string]bool{"no folder knows": false, "the folder that knows is late": true} {
		t.Run(name, func(t *testing.T) {
			runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
				var owner join.Client
				token := r.token("collector-0", time.Hour)
				restoreBefore(t, r.Cluster, false, func() { owner = r.joined(token) })
				late := filepath.Join(folder.AggregatorDir(r.Dir, 2), "renewed.json")
				pins := must.Get(os.ReadFile(late))
				for _, index := range r.Indexes() {
					must.Do(os.Remove(filepath.Join(folder.AggregatorDir(r.Dir, index), "renewed.json")))
				}
				start(r.Aggregators)
				r.wantRefusal(r.machine().Join(t.Context(), token), "before the cluster was restored")
				if returns {
					r.Aggregators[2].Stop()
					must.Do(os.WriteFile(late, pins, 0o600))
					start(r.Aggregators[2:])
				} else {
					must.Do(owner.Renew(t.Context()))
				}
				r.awaitServed(owner.Dir)
				r.awaitServed(r.joined(r.token("collector-0", time.Hour)).Dir)
			})
		})
	}
}

// selfCertified returns a machine whose folder was made with a join token and an aggregator's key, and no word to the cluster.
func (r joinRig) selfCertified(token string, aggregator int) join.Client {
	m := r.machine()
	must.Do(r.misled(m, aggregator, func(*join.Answer) {}).Join(r.t.Context(), token))
	return m
}

func TestARemovedAggregatorsKeyRevivesNoExpiredJoinToken(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		honest, dial := r.machine(), r.machine().Dial
		honest.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
			return dial(ctx, network, r.Aggregators[2].Address)
		}
		must.Do(honest.Join(t.Context(), r.token("collector-1", 30*time.Second)))
		thief := r.selfCertified(r.token("collector-0", time.Second), 2)
		changeMembers(t, r.Cluster, client.Membership{Action: "remove", Index: 2})
		r.Aggregators[2].Stop()
		time.Sleep(time.Minute)
		r.wantRefusal(thief.Renew(t.Context()), "expired")
		honest.Dial = dial
		must.Do(honest.Renew(t.Context()))
	})
}

func TestAPresentAggregatorsSignatureRevivesNoExpiredJoinToken(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		early := r.selfCertified(r.token("collector-0", time.Second), 2)
		time.Sleep(time.Minute)
		r.wantRefusal(early.Renew(t.Context()), "expired")

		var honest join.Client // It is off during two restores, and the first loses its pin.
		restoreBefore(t, r.Cluster, false, func() { honest = r.joined(r.token("collector-1", 10*time.Second)) })
		for _, index := range r.Indexes() {
			must.Do(os.Remove(filepath.Join(folder.AggregatorDir(r.Dir, index), "renewed.json")))
		}
		time.Sleep(time.Minute)
		start(r.Aggregators)
		time.Sleep(time.Minute)
		between := r.selfCertified(r.token("collector-2", time.Second), 2)
		time.Sleep(time.Minute)
		restoreBefore(t, r.Cluster, false, func() {})
		start(r.Aggregators)
		r.Await("the restored cluster", r.Whole)
		r.wantRefusal(early.Renew(t.Context()), "expired")
		r.wantRefusal(between.Renew(t.Context()), "expired")
		must.Do(honest.Renew(t.Context()))
		r.awaitServed(honest.Dir)
	})
}

// Aggregators take each other's word for a pin, as they do for any command of the log.
func TestKnownIssueAStolenAggregatorPinsTheKeyOfAnExpiredJoinToken(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		thief := r.selfCertified(r.token("collector-0", time.Second), 2)
		time.Sleep(time.Minute)
		r.Aggregators[2].Stop()
		forged := map[string]any{"version": 1, "cluster": r.ID, "pins": map[string]principal.Pin{"collector-0": identity.PinOf(must.Get(identity.Load(thief.Dir)).Leaf())}}
		must.Do(os.WriteFile(filepath.Join(folder.AggregatorDir(r.Dir, 2), "renewed.json"), must.Get(json.Marshal(forged)), 0o600))
		r.Aggregators[2].Start()
		time.Sleep(30 * time.Second)
		served := r.served(thief.Dir)()
		knownbug.Shows(t, served > 1, "%d aggregators serve the key of an expired token", served)
	})
}

// Take two worlds with one backup. In the first the collector joins after it, and in the second it keeps its key from init.
// With every renewed.json lost, the restored clusters are the same, byte for byte. The first must refuse that key, and the second serve it.
func TestLimitWithEveryPinLostAReplacedKeyWorksUntilItsCollectorIsBack(t *testing.T) {
	lengthy.Test(t)
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		var owner join.Client
		fromInit := r.served(folder.CollectorDir(r.Dir, "collector-0"))
		restoreBefore(t, r.Cluster, false, func() { owner = r.joined(r.token("collector-0", time.Hour)) })
		for _, index := range r.Indexes() {
			must.Do(os.Remove(filepath.Join(folder.AggregatorDir(r.Dir, index), "renewed.json")))
		}
		start(r.Aggregators)
		r.Await("the key from init to be served", func() bool { time.Sleep(3 * time.Second); return fromInit() > 0 })
		r.Await("a renewal", func() bool { return owner.Renew(t.Context()) == nil })
		if r.awaitServed(owner.Dir); fromInit() > 0 {
			t.Error("it still is, with the collector back")
		}
	})
}

// Take two worlds in which a collector goes off, and after 100 days its key asks for a certificate. In the first it is the
// collector, which must come back by itself. In the second it is a thief with a copy of its folder. The requests are the same.
func TestLimitACopiedKeyRenewsUntilItIsReplaced(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		thief := r.machine()
		must.Do(os.CopyFS(thief.Dir, os.DirFS(r.joined(r.token("collector-0", time.Hour)).Dir)))
		r.age(thief.Dir, -70*24*time.Hour)
		if err := thief.Renew(t.Context()); err != nil {
			t.Errorf("an expired certificate was not renewed: %v", err)
		}
		r.awaitServed(r.joined(r.token("collector-0", time.Hour)).Dir)
		r.wantRefusal(thief.Renew(t.Context()), "a later token")
	})
}

func TestACollectorWhoseFolderWasRestoredStillRenews(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		m, backup := r.joined(r.token("collector-0", time.Hour)), t.TempDir()
		r.age(m.Dir, -time.Hour)
		must.Do(os.CopyFS(backup, os.DirFS(m.Dir)))
		must.Do(m.Renew(t.Context()))
		r.awaitServed(m.Dir)
		must.Do(errors.Join(os.RemoveAll(m.Dir), os.CopyFS(m.Dir, os.DirFS(backup))))
		r.Await("a renewal", func() bool { return m.Renew(t.Context()) == nil })
		r.awaitServed(m.Dir)
	})
}

// run starts a collector that renews its certificate, and returns once it has a link.
func (r joinRig) run(m join.Client, name string) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	collector := r.StartCollector(name, nil)
	var renewing sync.WaitGroup
	renewing.Go(func() { m.KeepRenewed(ctx, must.Get(identity.Load(m.Dir)), collector.Uplink) })
	r.Await("a link", func() bool { return collector.Assignment() != nil })
	return func() { cancel(); collector.Stop(); renewing.Wait() }
}

// age replaces a folder's certificate by one that has so long left.
func (r joinRig) age(dir string, left time.Duration) {
	home := folder.AggregatorDir(r.Dir, 0)
	signer := must.Get(tls.LoadX509KeyPair(filepath.Join(home, identity.CertFile), filepath.Join(home, identity.KeyFile)))
	leaf := must.Get(identity.Load(dir)).Leaf()
	leaf.NotAfter = time.Now().Add(left)
	var text bytes.Buffer
	for _, der := range [][]byte{must.Get(x509.CreateCertificate(rand.Reader, leaf, signer.Leaf, leaf.PublicKey, signer.PrivateKey)), signer.Leaf.Raw} {
		must.Do(pem.Encode(&text, &pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	must.Do(os.WriteFile(filepath.Join(dir, identity.CertFile), text.Bytes(), 0o600))
}

func TestACertificateRenewsItselfEvenAfterItHasExpired(t *testing.T) {
	lengthy.Test(t)
	const day = 24 * time.Hour
	runJoins(t, simcluster.Config{Mergers: 2}, func(t *testing.T, r joinRig) {
		for name, left := range map[string]time.Duration{"collector-0": 16 * day, "collector-1": 14 * day, "collector-2": -100 * day} {
			m := r.inPlace(name)
			must.Do(m.Join(t.Context(), r.token(name, time.Hour)))
			r.awaitServed(m.Dir)
			if r.age(m.Dir, left); left < 0 && r.served(m.Dir)() > 0 {
				t.Error("an expired certificate is served")
			}
			dial, want := m.Dial, identity.JoinedValidity
			m.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) { // A merger is enough.
				return dial(ctx, network, r.Aggregators[3].Address)
			}
			stop := r.run(m, name)
			time.Sleep(5 * time.Second)
			if stop(); left > want/2 {
				want = left
			}
			if got := time.Until(must.Get(identity.Load(m.Dir)).Expires()).Round(day); got != want {
				t.Errorf("a certificate that had %v left now has %v", left, got)
			}
		}
	})
}

// If the link lasted until its next report, every collector that had joined in a window would dial at its close.
func TestALinkEndsAsSoonAsItsKeyIsReplaced(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		m := r.inPlace("collector-0")
		r.awaitServed(m.Dir)
		link := tls.Client(must.Get(m.Dial(t.Context(), "tcp", r.Aggregators[0].Address)), steal(t, m.Dir).ClientTLS(wire.ReportProtocol))
		defer link.Close()
		must.Get(link.Read(make([]byte, 1)))
		must.Do(m.Join(t.Context(), r.token("collector-0", time.Hour)))
		must.Do(link.SetReadDeadline(time.Now().Add(time.Second)))
		if _, err := io.Copy(io.Discard, link); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("a second later, the old key's link is open")
		}
	})
}

func TestACollectorRenewsAtNoAggregatorThatItKnowsWasRemoved(t *testing.T) {
	runJoins(t, simcluster.Config{}, func(t *testing.T, r joinRig) {
		m := r.joined(r.token("collector-0", time.Hour))
		r.age(m.Dir, time.Hour)
		credentials := must.Get(identity.Load(m.Dir))
		credentials.AlsoDistrust(identity.NewDistrust(r.Indexes(), nil), "the assignment")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if m.KeepRenewed(ctx, credentials, uplink.New(uplink.Config{})); time.Until(credentials.Expires()) > time.Hour {
			t.Error("it took a certificate, and a list of aggregators, from one")
		}
	})
}
