package network

import (
	"context"
	"flag"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/support/must"
)

var mtu = flag.Int("mtu", 60000, "the largest packet")

const lines = 2_000_000

func dialFar(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, strings.Replace(address, "127.0.0.1", "127.0.0.2", 1))
}

// BenchmarkSets times from the start of a set's commit, which applies it to one replica after another, until each reader has it decoded.
func BenchmarkSets(b *testing.B) {
	link(b, *mtu)
	c := apitest.New(b, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 5})
	access, names := must.Get(folder.LoadClient(c.Dir, principal.Reader)), new(client.NameCache)
	must.Do(must.Get(client.New(client.Config{Addresses: access.Addresses, CA: access.CA, Token: c.Token(principal.Reader), Dial: dialFar, Names: names})).LoadNames(b.Context()))
	for _, way := range []string{"json", "one-replica", "parts", "parts-one-frozen"} {
		for _, alerts := range []int{6000, lines / 2, lines} {
			b.Run(fmt.Sprintf("%s/alerts=%d", way, alerts), func(b *testing.B) {
				var all []time.Duration
				var busiest int64
				for b.Loop() {
					readers := make([]*client.Client, 40)
					for i := range readers {
						config := client.Config{Addresses: access.Addresses, CA: access.CA, Token: c.Token(principal.Reader), Dial: dialFar, Names: names}
						switch way {
						case "json":
							config.Names = nil
						case "one-replica": // as evenly as can be
							config.Addresses = config.Addresses[i%5:][:1]
						}
						readers[i] = must.Get(client.New(config))
					}
					deliver(b, c, readers, 6000) // A storm finds connections that have only carried calm windows.
					if way == "parts-one-frozen" {
						c.Replicas[2].Set(apitest.Paused)
					}
					mostSent()
					all = append(all, deliver(b, c, readers, alerts)...)
					busiest += mostSent()
					c.Replicas[2].Set(apitest.Healthy)
					for _, reader := range readers {
						reader.Close()
					}
				}
				slices.Sort(all)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(busiest)/1e6/float64(b.N), "busiest-MB")
				b.ReportMetric(float64(all[len(all)/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(all[len(all)*99/100].Milliseconds()), "p99-ms")
			})
		}
	}
}

// mostSent returns the bytes that the busiest replica has sent since the last call.
func mostSent() (most int64) {
	for port := range carried {
		most = max(most, carried[port].Swap(0))
	}
	return most
}

// deliver commits a window for which the readers wait, and returns how long each took to have it.
func deliver(b *testing.B, c *apitest.Cluster, readers []*client.Client, alerts int) (took []time.Duration) {
	window, times := c.Head().Last+1, make([]time.Time, len(readers))
	var reading sync.WaitGroup
	for i, reader := range readers {
		reading.Go(func() {
			if set, err := reader.Set(b.Context(), window, time.Minute); err != nil || set.AlertCount != alerts {
				b.Errorf("window %d: %v", window, err)
			}
			times[i] = time.Now()
		})
	}
	decide := state.NewDecide(window, 1, apitest.Scatter(alerts, lines), nil, nil, 0)
	time.Sleep(time.Second) // TCP takes the connections for idle, as it does between windows.
	began := time.Now()
	c.Commit(decide)
	reading.Wait()
	c.Commit(&state.AppendRecord{Window: window})
	for _, at := range times {
		took = append(took, at.Sub(began))
	}
	return took
}
