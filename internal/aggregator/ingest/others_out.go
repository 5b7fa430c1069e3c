package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// A collector that is sent away looks for another aggregator. When the whole cluster is out, a large fleet's dials
// keep every aggregator busy, and take the cores that the first set needs. So one that is out asks the others
// on its collectors' behalf, and tells them which are not worth a dial. It vouches for none that it cannot reach.

const (
	// askOthersEvery is how often it asks.
	askOthersEvery = time.Second / 2
	// returnsTogether is how soon after this aggregator the others say that they take reports again, if nothing keeps them.
	returnsTogether = time.Second
)

// Other is what another aggregator has just said of itself.
type Other struct {
	ID           uint64
	Address      string
	TakesReports bool
	// Linked is how long ago its process had its first link, or 0.
	Linked time.Duration
}

// Standing returns what this aggregator says of itself.
func (in *Server) Standing() Other {
	self := Other{TakesReports: in.Ready()}
	if first := in.firstLink.Load(); first != nil {
		self.Linked = time.Since(*first)
	}
	return self
}

// others has their latest answers. It is safe for concurrent use.
type others struct {
	mu sync.Mutex
	// out is the frame that tells collectors of them.
	out []byte
	// lasted are those that had links before this aggregator sent its collectors away, and have not restarted since.
	lasted []Other
}

// watch runs until ctx ends. All return at about the same moment, so one counts as out until two answers in a row have said otherwise.
func (o *others) watch(ctx context.Context, ask func(context.Context) []Other) {
	var before []string
	for began := time.Now(); ask != nil && ctx.Err() == nil; _ = clock.Tick(ctx, askOthersEvery) {
		away := time.Since(began)
		answers, out := ask(ctx), wire.OthersOut{}
		var now []string
		for _, other := range answers {
			if !other.TakesReports {
				now = append(now, other.Address)
			}
		}
		for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, now)))) {
			out = out.With(address)
		}
		before = now
		o.mu.Lock()
		o.out, o.lasted = wire.Frame(wire.KindOthersOut, out), slices.DeleteFunc(answers, func(other Other) bool { return other.Linked <= away })
		o.mu.Unlock()
	}
}

func (o *others) word() []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.out
}

// dependable returns those that will give the leader the reports that were left with them. This aggregator has taken reports for some time.
func (o *others) dependable(ready time.Duration) map[uint64]bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	ids := map[uint64]bool{}
	for _, other := range o.lasted {
		ids[other.ID] = other.TakesReports || ready < returnsTogether
	}
	return ids
}
