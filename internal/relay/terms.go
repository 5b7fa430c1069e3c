package relay

import (
	"context"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// While a node is not a relay's, its states change without that relay. So whenever the relay is given a node,
// it forgets what it holds of the node's lines. They are then blind until their states are sent again, and never wrong.

const (
	// heardWithin is the time that a change of the table may take to reach the relay. The poller may have been quicker, so what has come in it is kept.
	heardWithin = 2 * (askEvery + answerTimeout)
	// firstAnswerWithin is the longest that members wait, after a start, for the relay to learn of new terms.
	firstAnswerWithin = answerTimeout + askEvery
)

// forgetEarlierTermsLocked drops the series of the nodes whose terms are new, and returns the streams that have lost any.
func (r *Relay) forgetEarlierTermsLocked(before, told wire.RelayDuty) map[wire.StreamID]bool {
	now, forgot := secondOf(unixNow()), map[wire.StreamID]bool{}
	isNew := make([]bool, len(told.Nodes))
	for at, node := range told.Nodes {
		isNew[at] = told.Terms[node] != before.Terms[node]
	}
	if !slices.Contains(isNew, true) {
		return nil
	}
	for _, listed := range told.Streams {
		for at, node := range listed.NodeOf[:min(len(listed.NodeOf), len(listed.Lines))] { // A saved duty may be damaged.
			l := r.lines[listed.Lines[at]]
			if l == nil || uint(node) >= uint(len(isNew)) || !isNew[node] {
				continue
			}
			forgot[listed.StreamID] = true // A line that moves is in two streams, so the other may have dropped its series.
			for _, s := range slices.Clone(l.series) {
				if !s.heardInRun || now.since(s.heard) > heardWithin {
					r.drop(s)
					r.forgotten = append(r.forgotten, s.number)
				}
			}
		}
	}
	return forgot
}

// logForgotten returns nil once no restart can bring those series back. It must not run beside adopt.
func (r *Relay) logForgotten() error {
	if len(r.forgotten) == 0 {
		return nil
	}
	r.mu.Lock()
	place := r.logDroppedLocked(r.forgotten)
	r.mu.Unlock()
	err := r.awaitDisk(place, place)
	if err == nil {
		r.forgotten = nil
	}
	return err
}

// logDroppedLocked has the journal drop some series too, and returns the place of that.
func (r *Relay) logDroppedLocked(all []uint64) (place uint64) {
	r.commitLocked()
	r.seal(r.place + 1)
	for numbers := range slices.Chunk(all, relayed.FullChunk/16) {
		var chunk relayed.Chunk
		for _, number := range numbers {
			chunk.Add(&relayed.Entry{Series: number})
		}
		r.journal.add(recordForgotten, r.place, chunk.Bytes)
	}
	return r.place
}

// awaitFirstAnswer keeps a relay that was down from serving the states of an earlier term. It cannot wait for good, since the cluster may be out.
func (r *Relay) awaitFirstAnswer(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-r.asked:
	case <-time.After(firstAnswerWithin):
	}
}
