package ingest

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// A collector that is sent away looks for another aggregator. When the whole cluster is out, a large fleet's dials
// keep every aggregator busy, and take the cores that the first set needs. So one that is out asks the others
// on its collectors' behalf, and tells them which are not worth a dial. It vouches for none that it cannot reach.

// askOthersEvery is how often it asks.
const askOthersEvery = time.Second / 2

// othersOut has the latest frame that tells of those.
type othersOut struct{ frame atomic.Value }

func (o *othersOut) latest() []byte {
	frame, _ := o.frame.Load().([]byte)
	return frame
}

// watch runs until ctx ends. All return at about the same moment, so one counts as out until two answers in a row have left it out.
func (o *othersOut) watch(ctx context.Context, ask func(context.Context) (addresses []string)) {
	for before := []string(nil); ask != nil && ctx.Err() == nil; _ = clock.Tick(ctx, askOthersEvery) {
		now := ask(ctx)
		var out wire.OthersOut
		for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(before, now)))) {
			out = out.With(address)
		}
		o.frame.Store(wire.Frame(wire.KindOthersOut, out))
		before = now
	}
}
