package collector

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A transactor is a second producer of node 0.
type transactor struct {
	*kgo.Client
	t testing.TB
}

func (p *plant) transactor() transactor {
	return transactor{must.Get(kgo.NewClient(kgo.SeedBrokers(p.brokers.ListenAddrs()...), kgo.Dialer(p.network.DialContext), kgo.ProducerLinger(0),
		kgo.DefaultProduceTopic(topic), kgo.TransactionalID("second"), kgo.TransactionTimeout(10*time.Minute))), p.t}
}

func (x transactor) begin(point string) {
	must.Do(x.BeginTransaction())
	must.Do(x.ProduceSync(x.t.Context(), kgo.KeyStringRecord(nodeName(0), point)).FirstErr())
}

func (x transactor) end(how kgo.TransactionEndTry) { must.Do(x.EndTransaction(x.t.Context(), how)) }

func TestAnAbortedRecordNeitherRaisesAFaultNorEndsOne(t *testing.T) {
	inPlant(t, nil, func(p *plant) {
		x := p.transactor()
		defer x.Close()
		set := func(state string, how kgo.TransactionEndTry) {
			x.begin(`interface,line=L0 oper-status="` + state + `"`)
			p.stream(2 * time.Second)
			x.end(how)
		}
		set("UP", kgo.TryCommit)
		p.warm()
		set("DOWN", kgo.TryAbort)
		p.wantStories(p.stream(3*window), `\.+`, nil)

		p.stop() // All three then come in one answer.
		set("UP", kgo.TryAbort)
		set("DOWN", kgo.TryCommit)
		set("UP", kgo.TryAbort)
		p.restartAfter(0)
		p.stream(window)
		p.wantStories(p.stream(4*window), `\.+`, map[uint32]string{0: `A+`})
	})
}

func TestATransactionThatStaysOpenCountsAsLag(t *testing.T) {
	lengthy.Test(t)
	inPlant(t, func(p *plant) { p.nodes, p.pollEvery = 4, 2*time.Minute }, func(p *plant) {
		p.warm()
		x := p.transactor()
		defer x.Close()
		x.begin("dsl,line=L0 link_up=0")
		wantStory(p.t, p.stream(9*window), 1, `\?+`)
		p.wantText("/explain", `L1 is blind: its samples from Kafka are`)
		x.end(kgo.TryAbort)
		p.wantStories(p.stream(15*window), `\?*\.+`, nil)
	})
}

func TestAProducerThatAlwaysHasATransactionOpenBlindsNothing(t *testing.T) {
	inPlant(t, func(p *plant) { p.nodes = 4 }, func(p *plant) {
		x := p.transactor()
		defer x.Close()
		var reports []wire.Report
		for range 20 {
			x.begin("port,line=L0 link_up=1")
			reports = append(reports, p.stream(9*time.Second)...)
			x.end(kgo.TryCommit)
		}
		p.wantStories(reports[4:], `\.+`, nil)
	})
}
