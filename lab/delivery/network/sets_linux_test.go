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
	"github.com/quorvet/quorvet/internal/api/apitest"
	"github.com/quorvet/quorvet/internal/folder"
	"github.com/quorvet/quorvet/internal/identity"
	"github.com/quorvet/quorvet/internal/must"
	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/state"
)

var mtu = flag.Int("mtu", 60000, "the largest packet")

const lines = 2_000_000

func dialFar(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, strings.Replace(address, "127.0.0.1", "127.0.0.2", 1))
}

// BenchmarkSets times from the start of a set's commit, which applies it to one replica after another, until each reader has it decoded.
func BenchmarkSets(b *testing.B) {
	link(b, *mtu)
	c := apitest.New(b, apitest.Options{Inventory: placement.SyntheticInventory(lines), Replicas: 5})
	access, names := must.Get(folder.LoadClient(c.Dir, identity.Reader)), new(client.NameCache)
	for _, way := range []string{"json", "one-replica", "parts", "parts-one-frozen"} {
		for _, alerts := range []int{6000, lines / 2, lines} {
			b.Run(fmt.Sprintf("%s/alerts=%d", way, alerts), func(b *testing.B) {
				readers := make([]*client.Client, 40)
				for i := range readers {
					config := client.Config{Addresses: access.Addresses, CA: access.CA, Token: c.Token(identity.Reader), Dial: dialFar, Names: names}
					switch way {
					case "json":
						config.Names = nil
					case "one-replica": // as evenly as can be
						config.Addresses = config.Addresses[i%5:][:1]
					}
					readers[i] = must.Get(client.New(config))
					defer readers[i].Close()
				}
				if way != "json" {
					must.Do(readers[0].LoadNames(b.Context()))
				}
				if way == "parts-one-frozen" {
					c.Replicas[2].Set(apitest.Paused)
					defer c.Replicas[2].Set(apitest.Healthy)
				}
				measure(b, c, readers, alerts)
			})
		}
	}
}

func measure(b *testing.B, c *apitest.Cluster, readers []*client.Client, count int) {
	alerts := apitest.Scatter(count, lines)
	var all []time.Duration
	var first time.Duration
	for b.Loop() {
		window, times := c.Head().Last+1, make([]time.Time, len(readers))
		var reading sync.WaitGroup
		for i, reader := range readers {
			reading.Go(func() {
				if set, err := reader.Set(b.Context(), window, time.Minute); err != nil || set.AlertCount != count {
					b.Errorf("window %d: %v", window, err)
				}
				times[i] = time.Now()
			})
		}
		decide := state.NewDecide(window, 1, alerts, nil, nil, 0)
		time.Sleep(1200 * time.Millisecond) // TCP takes the connections for idle, as it does between windows.
		began := time.Now()
		c.Commit(decide)
		reading.Wait()
		for _, at := range times {
			all = append(all, at.Sub(began))
		}
		if first == 0 {
			first = slices.Max(all)
		}
		c.Commit(&state.Settle{Window: window})
	}
	slices.Sort(all)
	for unit, d := range map[string]time.Duration{"p50-ms": all[len(all)/2], "p99-ms": all[len(all)*99/100], "first-window-ms": first, "ns/op": 0} {
		b.ReportMetric(float64(d.Milliseconds()), unit)
	}
}
