package demo

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/pace"
	"github.com/quorvet/quorvet/internal/sim/score"
)

// mostPuts bounds the lines that the demo puts in a second.
const mostPuts = 100_000

// Edits is what the demo did to the inventory.
type Edits struct {
	AddressesChanged int `json:"addresses_changed,omitempty"`
	LinesAdded       int `json:"lines_added,omitempty"`
	// EditLatencyP99 is from sending an edit until it was confirmed, with any repeats.
	EditLatencyP99 float64 `json:"edit_latency_p99_ms,omitempty"`
}

// An editor changes the inventory as a carrier's provisioning system would, in one edit a second.
// No collector of the demo probes, so the addresses are never used.
type editor struct {
	cluster   *client.Client
	inventory *topology.Inventory
	key       chance.Key
	// address is the last one that was given out.
	address netip.Addr

	Edits
	latencies []float64
}

// run changes so many addresses a second until ctx ends, and adds so many lines in its second edit.
func (e *editor) run(ctx context.Context, addresses, lines int) error {
	e.address = netip.MustParseAddr("2001:db8::") // This prefix is reserved for documentation.
	for began, second := time.Now(), 0; pace.Sleep(ctx, time.Until(began.Add(time.Duration(second)*time.Second))); second++ {
		if done, err := e.send(ctx, e.readdress(e.key.At(uint64(second)), addresses)); !done {
			return err
		}
		if e.AddressesChanged += addresses; second == 1 {
			if done, err := e.send(ctx, e.newLines(lines)); !done {
				return err
			}
			e.LinesAdded = lines
		}
	}
	return nil
}

// readdress picks lines at random, each from its own stretch of the inventory, since an edit may name a line only once.
func (e *editor) readdress(key chance.Key, count int) (puts []client.LinePut) {
	for i := range count {
		stretch := e.inventory.Len() / count
		e.address = e.address.Next()
		puts = append(puts, client.LinePut{Line: e.inventory.Name(uint32(i*stretch + key.At(uint64(i)).Below(stretch))), Address: new(e.address.String())})
	}
	return puts
}

// newLines puts each on the port of some line that is there already. No fault is planted on them.
func (e *editor) newLines(count int) (puts []client.LinePut) {
	for i := range count {
		place := e.inventory.Place(uint32(e.key.Named("ports").At(uint64(i)).Below(e.inventory.Len())))
		puts = append(puts, client.LinePut{Line: fmt.Sprint("line-", e.inventory.Len()+i), Region: &place.Region, Node: &place.Node, Port: &place.Port})
	}
	return puts
}

// send repeats an edit until it is confirmed or refused, or ctx ends.
func (e *editor) send(ctx context.Context, puts []client.LinePut) (done bool, _ error) {
	for began := time.Now(); len(puts) > 0; {
		switch _, err := e.cluster.EditInventory(ctx, client.InventoryEdit{Put: puts, AcceptRisks: true}); {
		case err == nil:
			e.latencies = append(e.latencies, float64(time.Since(began).Milliseconds()))
			return true, nil
		case !pace.Sleep(ctx, 100*time.Millisecond):
			return false, nil
		case !errors.Is(err, client.ErrUncertain) && !errors.Is(err, client.ErrUnavailable):
			return false, fmt.Errorf("editing the inventory: %w", err)
		}
	}
	return true, nil
}

// result must be called after run has returned.
func (e *editor) result() Edits {
	slices.Sort(e.latencies)
	e.EditLatencyP99 = score.Percentile(e.latencies, 0.99)
	return e.Edits
}
