package aggregator_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// steal returns a node's present credentials, which no renewal reaches.
func steal(t *testing.T, dir string) *identity.Credentials {
	stolen := t.TempDir()
	must.Do(os.CopyFS(stolen, os.DirFS(dir)))
	return must.Get(identity.Load(stolen))
}

// finish ends the certificates from before those in some folders.
func finish(t *testing.T, c *simcluster.Cluster, dirs ...string) (err error) {
	var renewal client.Renewal
	for _, dir := range dirs {
		renewal.Certificates = append(renewal.Certificates, string(must.Get(os.ReadFile(filepath.Join(dir, identity.CertFile)))))
	}
	for range 3 { // The answer may be on a connection that this ends.
		err = c.Operator(0).FinishRenewal(t.Context(), renewal)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != http.StatusGatewayTimeout {
			break
		}
	}
	return err
}

// fetcher returns whether credentials get an assignment from an aggregator. It keeps its connections open.
func fetcher(t *testing.T, c *simcluster.Cluster, credentials *identity.Credentials) func(aggregator int) bool {
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(""), DialContext: c.Network.Start("thief").Dial}
	t.Cleanup(transport.CloseIdleConnections)
	return func(aggregator int) bool {
		answer, err := transport.RoundTrip(must.Get(http.NewRequest(http.MethodGet, "https://"+c.Aggregators[aggregator].Address+"/v1/assignment", nil)))
		if err != nil {
			return false
		}
		defer answer.Body.Close()
		_, err = io.Copy(io.Discard, answer.Body)
		return err == nil && answer.StatusCode == http.StatusOK
	}
}

// The two renewals come within one second.
func TestAFinishedRenewalEndsTheOldCertificate(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		home, names := must.Get(folder.LoadOperator(c.Dir)), c.CollectorNames()
		c.StartCollectors(simcluster.Faulty())
		must.Do(home.WriteCollectors(names))
		thief := fetcher(t, c, steal(t, folder.CollectorDir(c.Dir, names[0])))
		must.Do(home.WriteCollectors(names))
		if !thief(0) || !thief(1) {
			t.Fatal("the old certificate was refused before the renewal was finished")
		}
		var dirs []string
		for _, name := range names {
			dirs = append(dirs, folder.CollectorDir(c.Dir, name))
		}
		must.Do(finish(t, c, dirs...))
		if thief(0) || thief(1) || thief(2) {
			t.Error("the old certificate still opens a connection, or keeps one")
		}
		time.Sleep(time.Minute) // The collectors' links and tickets were made with older certificates still.
		if w := must.Get(c.Operator().Latest(t.Context())); w.BlindLines+w.DegradedLines > 0 {
			t.Errorf("afterwards, %d lines are blind and %d degraded", w.BlindLines, w.DegradedLines)
		}
		must.Do(home.WriteCollectors(names[:1]))
		if !fetcher(t, c, steal(t, dirs[0]))(0) {
			t.Error("the next renewal's certificate is refused")
		}
	})
}

func TestARestoreBringsBackNoOldCertificate(t *testing.T) {
	lengthy.Test(t)
	for name, uninformed := range map[string]bool{"its folder knows": false, "only the other folders know": true} {
		t.Run(name, func(t *testing.T) {
			simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
				dir := folder.CollectorDir(c.Dir, c.CollectorNames()[0])
				thief := fetcher(t, c, steal(t, dir))
				forget := func(index int) { must.Do(os.Remove(filepath.Join(folder.AggregatorDir(c.Dir, index), "renewed.json"))) }
				restoreBefore(t, c, false, func() {
					must.Do(must.Get(folder.LoadOperator(c.Dir)).WriteCollectors(c.CollectorNames()[:1]))
					must.Do(finish(t, c, dir))
				})
				if uninformed {
					forget(1)
				}
				owner := fetcher(t, c, steal(t, dir))
				for restarts := range 2 { // The second time, only the log knows.
					start(c.Aggregators)
					c.Await("the new certificate to be served", func() bool {
						if thief(1) {
							t.Fatalf("the old certificate was served after %d restarts", restarts)
						}
						return owner(1)
					})
					time.Sleep(5 * time.Second)
					for index, a := range c.Aggregators {
						a.Stop()
						forget(index)
					}
				}
			})
		})
	}
}

func TestNobodyTrustsAnAggregatorsOldCertificateOnceItsRenewalIsFinished(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		home, dir := must.Get(folder.LoadOperator(c.Dir)), folder.AggregatorDir(c.Dir, 2)
		c.StartCollector(c.CollectorNames()[0], nil)
		stolen, reader := steal(t, dir), c.Client(principal.Reader, 0)
		swaps := func() bool {
			conn := tls.Client(must.Get(c.Network.Start("thief").Dial(t.Context(), "tcp", c.Aggregators[0].Address)), stolen.ClientTLS("quorvet-revoked/2"))
			defer conn.Close()
			_, _ = conn.Write([]byte("{}"))
			_, err := conn.Read(make([]byte, 1))
			return err == nil
		}
		must.Do(home.WriteAggregator(home.Aggregators[2]))
		if !swaps() {
			t.Fatal("the old certificate was refused before the renewal was finished")
		}
		must.Do(finish(t, c, dir))
		c.Await("the cluster to be whole", c.Whole)
		if swaps() {
			t.Error("the old certificate is still heard as a peer")
		}
		must.Get(reader.Me(t.Context()))
		must.Get(reader.Pin(c.Aggregators[2].Address).Me(t.Context()))
		time.Sleep(time.Minute)
		c.Aggregators[2].PowerOff()
		heard := poseAs(t, c, c.Aggregators[2], stolen, wire.ReportProtocol, "quorvet-log/5", "http/1.1")
		if time.Sleep(time.Minute); !refused(reader.Pin(c.Aggregators[2].Address).Me(t.Context())) || heard() > 0 {
			t.Errorf("the reader did not refuse the thief, or %d callers spoke to it", heard())
		}
	})
}

func refused(_ client.Identity, err error) bool {
	return err != nil && strings.Contains(err.Error(), "which the cluster lists as")
}

// poseAs answers at an aggregator's address with other credentials, and counts the callers that say anything.
func poseAs(t *testing.T, c *simcluster.Cluster, a *simcluster.Aggregator, stolen *identity.Credentials, protocols ...string) (heard func() int32) {
	thief := c.Network.Start(a.Host)
	t.Cleanup(thief.Kill)
	var count atomic.Int32
	go func() {
		for door := tls.NewListener(thief.Listen(a.Address), stolen.ServerTLS(protocols...)); ; {
			conn, err := door.Accept()
			if err != nil {
				return
			}
			_, _ = conn.Write(wire.Frame(wire.KindStatus, wire.Status{NowMS: time.Now().UnixMilli()}.Encode()))
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				count.Add(1)
			}
			conn.Close()
		}
	}()
	return count.Load
}

func TestARenewalIsNotFinishedIfThatWouldShutOutARunningAggregator(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		home := must.Get(folder.LoadOperator(c.Dir))
		time.Sleep(time.Second)
		home.Dir = t.TempDir() // These files are never copied.
		for index, member := range home.Aggregators {
			must.Do(home.WriteAggregator(member))
			if err := finish(t, c, folder.AggregatorDir(home.Dir, index)); err == nil || !strings.Contains(err.Error(), "still uses its old certificate") {
				t.Errorf("for aggregator %d, it gave %v", index, err)
			}
		}
		foreign := must.Get(must.Get(identity.NewAuthority(c.ID)).Issue(principal.Identity{Role: principal.Collector, Name: "x"}, time.Hour))
		for _, text := range []string{string(foreign.Cert), "no PEM", string(must.Get(folder.LoadClient(c.Dir, principal.Reader)).CA)} {
			if err := c.Operator().FinishRenewal(t.Context(), client.Renewal{Certificates: []string{text}}); err == nil || !strings.Contains(err.Error(), "certificate 1") {
				t.Errorf("%.30q gave %v", text, err)
			}
		}
	})
}

// Its connection to the removed one is already open.
func TestAReaderWithAnOldCAFileLearnsOfARemovalFromAnyOtherAggregator(t *testing.T) {
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		reader := c.Client(principal.Reader, 0)
		removed := reader.Pin(c.Aggregators[2].Address)
		must.Get(removed.Me(t.Context()))
		changeMembers(t, c, client.Membership{Action: "remove", Index: 2})
		must.Get(reader.Status(t.Context()))
		if !refused(removed.Me(t.Context())) {
			t.Error("it still sends its token to the removed aggregator")
		}
	})
}
