package aggregator_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// callAs opens a connection for calls from one aggregator to another, and returns a way to see if they are answered.
func callAs(t *testing.T, c *simcluster.Cluster, from, to int, lineage uint64) (answered func() bool) {
	socket := must.Get(c.Network.Start(c.Aggregators[from].Host).Dial(t.Context(), "tcp", c.Aggregators[to].Address))
	conn := tls.Client(socket, must.Get(folder.LoadAggregator(folder.AggregatorDir(c.Dir, from))).Credentials.ClientTLS("quorvet-peer/7"))
	must.Get(conn.Write(binary.BigEndian.AppendUint64(nil, lineage)))
	answers := bufio.NewReader(conn)
	return func() bool {
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: peer\r\n\r\n")
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			return false
		}
		defer answer.Body.Close()
		must.Get(io.Copy(io.Discard, answer.Body))
		return true
	}
}

func TestARemovedAggregatorIsNotHeardOnAConnectionThatWasOpen(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
		leader := c.Leader()
		removed, kept := callAs(t, c, (leader+1)%5, leader, 0), callAs(t, c, (leader+2)%5, leader, 0)
		if !removed() {
			t.Fatal("a member was not answered")
		}
		must.Do(c.Operator((leader+1)%5).ChangeMembers(t.Context(), client.Membership{Action: "remove", Index: (leader + 1) % 5}))
		if removed() || !kept() || callAs(t, c, (leader+1)%5, leader, 0)() {
			t.Error("the removed aggregator was answered, or a member was not")
		}
	})
}

func TestAnAggregatorFromBeforeARestoreIsNotHeard(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 6}, func(t *testing.T, c *simcluster.Cluster) {
		const stale = 5 // It has no vote, so the others resume without it.
		c.StartCollectors(simcluster.Faulty("line-7"))
		time.Sleep(21 * time.Second)
		var backup bytes.Buffer
		must.Get(c.Operator().Backup(t.Context(), &backup, false))
		for _, a := range c.Aggregators[:stale] {
			a.PowerOff()
			a.Disk = simcluster.NewDisk()
		}
		must.Do(c.Aggregators[1].Restore(backup.Bytes()))
		for _, a := range c.Aggregators {
			a.Start()
		}
		c.Await("the restored cluster to decide", func() bool {
			status, _ := c.Aggregators[0].Status()
			return status.LastWindow == c.Schedule.LastClosed(time.Now())
		})
		time.Sleep(30 * time.Second)
		if callAs(t, c, stale, 0, 0)() {
			t.Error("a call from the old lineage was answered")
		}
		status, _ := c.Aggregators[0].Status()
		if row, _ := status.Aggregator(stale); row.Serving || row.Applied > 0 || row.Phase != raftlog.PhaseSuperseded {
			t.Errorf("the aggregator that was left running shows as %+v", row)
		}
	})
}
