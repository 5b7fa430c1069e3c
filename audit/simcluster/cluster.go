// Package simcluster runs whole clusters in simulated time: real aggregators with TLS,
// Raft and Pebble, real uplinks and clients, and a stand-in Alertmanager, on a network
// and disks in memory. Minutes pass in about a second.
//
//	simcluster.Run(t, simcluster.Config{}, func(t *testing.T, c *simcluster.Cluster) {
//		c.StartCollectors(simcluster.Faulty("line-0"))
//		c.Aggregators[c.Leader()].PowerOff()
//		time.Sleep(time.Minute)
//		window, err := c.Operator().Latest(t.Context())
//	})
//
// Time stands still while any goroutine runs or waits for a sync.Mutex. So work costs
// no time, and code that sleeps or reads a socket under a contended mutex hangs the test.
// A seed fixes the placement and the network's draws, but not Go's scheduler.
package simcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/support/must"
)

// Config describes a cluster. Any field may be left zero.
type Config struct {
	// The defaults are 5 aggregators, and 9 collectors that test 300 lines in committees of 3.
	Aggregators, Collectors, Lines, PerLine int
	// Sites, if set, puts aggregator i at "site-N", where N is i%Sites. Up to 5 vote by default, and they are the first.
	Sites, Voters int
	// Mergers follow the Aggregators, and are dealt to the sites in the same way.
	Mergers int
	// Regions, if set, are those of [placement.SyntheticRegions], and ports stay whole. Otherwise lines are scattered, so that committees are equal.
	Regions int
	// LinesFile and CollectorsFile, if set, are CSV files that take the place of the made-up ones. Ports then stay whole.
	LinesFile, CollectorsFile []byte
	// Window is 10 s by default.
	Window time.Duration
	// Network has a round trip of 2 ms by default.
	Network simnet.Conditions
	Seed    uint64
	// Log gets the aggregators' logs. By default they go to the test's output.
	Log io.Writer
}

// Cluster is a running cluster. Its methods are for one goroutine at a time.
type Cluster struct {
	// Cluster has the id and the schedule.
	folder.Cluster
	// Dir is the operator's folder, which is on the real disk.
	Dir          string
	Network      *simnet.Network
	Aggregators  []*Aggregator
	Alertmanager *Alertmanager
	// Why, if set before they start, gives the collectors' reasons. It may sleep to be late.
	Why func(collector string, window int64, line string) []wire.Reason
	// ByteTime, if set before they start, is how long each link of a collector takes to send a byte.
	ByteTime time.Duration

	t      *testing.T
	logger *slog.Logger
	// life ends with the test, which then waits for what is running.
	life    context.Context
	running sync.WaitGroup
}

// OperatorHost is the host from which a Cluster's clients dial.
const OperatorHost = "operator"

// patience is how long the cluster may take to do what a helper waits for.
const patience = 2 * time.Minute

// RunHere founds a cluster, waits until all its aggregators serve, and calls test. A process may do so once.
func RunHere(t *testing.T, config Config, test func(*testing.T, *Cluster)) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "cluster")
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(10 * time.Minute) // Time stops with this goroutine, and others may still await a timeout.
		runIn(t, dir, config, func(c *Cluster) { test(t, c) })
	})
}

// Beside runs another cluster for as long as test does. It has the same clock, and a network of its own.
func (c *Cluster) Beside(config Config, test func(*Cluster)) {
	c.t.Helper()
	runIn(c.t, c.Dir+"-beside", config, test)
}

func runIn(t *testing.T, dir string, config Config, test func(*Cluster)) {
	t.Helper()
	life, end := context.WithCancel(context.Background())
	c := &Cluster{Dir: dir, t: t, life: life}
	c.found(config)
	defer func() {
		for _, a := range c.Aggregators {
			a.Kill()
		}
		end()
		c.Network.Close()
		c.running.Wait()
	}()
	for _, a := range c.Aggregators {
		a.Start()
	}
	c.Await("every aggregator to serve", c.Whole)
	test(c)
}

func (c *Cluster) found(config Config) {
	inventory, collectors, err := placement.SyntheticRegions(cmp.Or(config.Lines, 300), cmp.Or(config.Collectors, 9), config.Regions)
	must.Do(err)
	if config.LinesFile != nil {
		inventory = must.Get(topology.ReadInventory(bytes.NewReader(config.LinesFile), nil))
		collectors = must.Get(placement.ReadCollectors(bytes.NewReader(config.CollectorsFile)))
	}
	options := folder.Options{
		Inventory: inventory, Collectors: collectors, Scatter: config.Regions == 0 && config.LinesFile == nil,
		PerLine: cmp.Or(config.PerLine, 3), Voters: config.Voters, Window: config.Window, Key: new(placement.Key),
	}
	binary.BigEndian.PutUint64(options.Key[:], config.Seed)
	replicas, addresses := cmp.Or(config.Aggregators, 5), []string{}
	for range replicas + config.Mergers {
		addresses = append(addresses, c.NewAggregator().Address)
	}
	addresses = folder.SyntheticSites(addresses, config.Sites)
	options.Aggregators, options.Mergers = addresses[:replicas], addresses[replicas:]
	for _, a := range c.Aggregators[replicas:] {
		a.Merger = true
	}
	if err := folder.Init(c.Dir, options); err != nil {
		c.t.Fatal(err)
	}
	c.Cluster = must.Get(folder.LoadCluster(c.Dir))
	c.logger = slog.New(slog.NewTextHandler(cmp.Or(config.Log, c.t.Output()), nil))
	c.Network = simnet.New(cmp.Or(config.Network, simnet.Conditions{RoundTrip: 2 * time.Millisecond}), config.Seed)
	c.Alertmanager = c.startAlertmanager()
}

// Client returns a new client with a role's token. It asks the given aggregators, or else all but the mergers.
func (c *Cluster) Client(role principal.Role, aggregators ...int) *client.Client {
	access := must.Get(folder.LoadClient(c.Dir, role))
	config := client.Config{CA: access.CA, Token: access.Token, Dial: c.Network.Start(OperatorHost).Dial}
	if len(aggregators) == 0 {
		aggregators = slices.DeleteFunc(c.Indexes(), func(index int) bool { return c.Aggregators[index].Merger })
	}
	for _, index := range aggregators {
		config.Addresses = append(config.Addresses, c.Aggregators[index].Address)
	}
	return must.Get(client.New(config))
}

// Operator is Client with an operator's token.
func (c *Cluster) Operator(aggregators ...int) *client.Client {
	return c.Client(principal.Operator, aggregators...)
}

// Indexes lists every aggregator.
func (c *Cluster) Indexes() (all []int) {
	for index := range c.Aggregators {
		all = append(all, index)
	}
	return all
}

// Hosts returns the aggregators' names in the network.
func Hosts(aggregators ...int) (names []string) {
	for _, index := range aggregators {
		names = append(names, fmt.Sprint("aggregator-", index))
	}
	return names
}

// Isolate cuts some aggregators from the other aggregators, until heal is called. Collectors and clients still reach all.
func (c *Cluster) Isolate(aggregators ...int) (heal func()) {
	among, across := simnet.Between(Hosts(c.Indexes()...), Hosts(c.Indexes()...)), simnet.Touching(Hosts(aggregators...)...)
	return c.Network.Cut(func(f simnet.Flow) bool { return among(f) && across(f) })
}

// Await waits until done says yes, and fails the test if that takes two minutes.
func (c *Cluster) Await(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); pace.Sleep(c.life, 250*time.Millisecond) {
		if time.Since(began) > patience {
			c.t.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// Leader waits until some aggregator says that it leads, and returns the one of the latest term.
func (c *Cluster) Leader() (index int) {
	c.t.Helper()
	c.Await("a leader", func() bool {
		index = client.NoLeader
		var term uint64
		for _, a := range c.Aggregators {
			if status, ok := a.Status(); ok && status.Leader == a.Index && status.Term > term {
				index, term = a.Index, status.Term
			}
		}
		return index != client.NoLeader
	})
	return index
}

// Whole reports whether every aggregator that runs serves, and knows of a leader and an epoch.
func (c *Cluster) Whole() bool {
	var status client.Status // A merger gives none, so it is judged by that of a replica before it.
	for _, a := range c.Aggregators {
		if a.Running() && !a.Merger {
			status, _ = a.Status()
		}
		if own, _ := status.Aggregator(a.Index); a.Running() && (!own.Serving || status.Leader == client.NoLeader || status.Epoch == 0) {
			return false
		}
	}
	return true
}

// CollectorNames lists the collectors that have folders.
func (c *Cluster) CollectorNames() (names []string) {
	for _, entry := range must.Get(os.ReadDir(folder.CollectorDir(c.Dir, ""))) {
		names = append(names, entry.Name())
	}
	return names
}
