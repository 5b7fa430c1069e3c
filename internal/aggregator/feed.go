package aggregator

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/anchors"
	"github.com/quorvet/quorvet/internal/aggregator/ingest"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// This file is all that a voter does for mergers. follower.go is the other side.
//
// Each merger follows one voter, which feeds it whatever a window or a Status needs, so that neither waits for a call.
// The merger calls for the rest: whatever has lines' names or is read from the disk.

const (
	feedSession    peer.Session[word, briefing]           = "feed"
	assignmentCall peer.Method[ingest.Query, []byte]      = "assignment"
	faultyCall     peer.Method[ingest.Query, [2][]string] = "faulty"
	namesCall      peer.Method[[]uint32, []string]        = "names"
	anchorsCall    peer.Method[relayed, relayed]          = "anchors"
	// alertedCall returns a packed set.
	alertedCall peer.Method[recentAlerts, []byte] = "alerted"
	barrierCall peer.Method[keeping, keeping]     = "barrier"
)

// A word goes from a merger to its voter.
type word struct {
	// Lineage and Epochs, in the first, say what the merger has already.
	Lineage uint64
	Epochs  []uint64
	// Wanted, unless it is nil, says by committee which report to the merger.
	Wanted []bool
	// Answers are collectors' to polls.
	Answers []relayed
}

// A briefing goes the other way.
type briefing struct {
	Lineage uint64
	News    *state.News
	Storm   bool
	// Opened has the new polls about anchors, and Closed the committees whose polls are over.
	Opened map[int]*wire.Anchors
	Closed []int
}

// relayed is a message about anchors, from a collector or for it.
type relayed struct {
	Collector uint32
	Message   *wire.Anchors
}

// recentAlerts asks for some committees' part of Server.alertedBefore.
type recentAlerts struct {
	Window int64
	Wanted []bool
}

// feedPause lets a run of commits go in one briefing.
const feedPause = 25 * time.Millisecond

func (s *Server) wireFeeds(exchange *anchors.Exchange) {
	feedSession.Serve(s.mesh, func(_ uint64, merger *peer.End[briefing, word]) { s.feed(merger, exchange) })
	s.wireHandOver()
	s.duties = append(s.duties, duty{"calling lost mergers", s.callLostMergers})
	assignmentCall.Serve(s.mesh, atOnce(s.ingest.Assignment))
	faultyCall.Serve(s.mesh, atOnce(s.ingest.Faulty))
	namesCall.Serve(s.mesh, atOnce(s.ingest.Names))
	barrierCall.Serve(s.mesh, func(ctx context.Context, _ keeping) (keeping, error) { return keeping{}, s.Barrier(ctx) })
	reading := make(chan struct{}, 1) // Each merger has a budget for these, but their sum must not take this voter's cores.
	anchorsCall.Serve(s.mesh, atOnce(func(question relayed) (relayed, error) {
		reading <- struct{}{}
		defer func() { <-reading }()
		return relayed{Message: exchange.Take(s.store.Head(), question.Collector, *question.Message)}, nil
	}))
	alertedCall.Serve(s.mesh, atOnce(s.recentAlerts))
}

// callLostMergers tells the mergers that are not heard who the replicas are. All those that they know may have left while they were away.
func (s *Server) callLostMergers(leading context.Context) error {
	for clock.Tick(leading, contactEvery) == nil {
		if lost := slices.DeleteFunc(asMembers(s.store.Head().Mergers()), func(m raftlog.Member) bool { return s.windows.Hears(m.ID) }); len(lost) > 0 {
			s.swapAll(leading, lost, withoutPins)
		}
	}
	return nil
}

func atOnce[Request, Reply any](answer func(Request) (Reply, error)) func(context.Context, Request) (Reply, error) {
	return func(_ context.Context, request Request) (Reply, error) { return answer(request) }
}

func (s *Server) recentAlerts(asked recentAlerts) ([]byte, error) {
	if !s.ready() {
		return nil, errNoVoter
	}
	all, committees := s.alertedBefore(asked.Window), s.store.Head().Current.Committees
	some := make(lineset.Bitmap, len(all))
	for c, wanted := range asked.Wanted[:min(len(asked.Wanted), len(committees))] {
		for i := 0; wanted && i < len(committees[c].Lines); i++ {
			if line := committees[c].Lines[i]; all.Has(line) {
				some.Add(line)
			}
		}
	}
	return some.AppendPacked(nil), nil
}

// feed briefs a merger for as long as this aggregator could take reports itself.
func (s *Server) feed(merger *peer.End[briefing, word], exchange *anchors.Exchange) {
	var first word
	select {
	case first = <-merger.Received:
	case <-merger.Done():
		return
	}
	// After a barrier this replica has all that any other has told the merger, whose state therefore never goes back.
	limited, cancel := context.WithTimeout(merger, 2*pulse)
	defer cancel()
	if !s.ready() || s.Barrier(limited) != nil {
		return
	}
	if lineage := s.lineage(); first.Lineage != noLineage && first.Lineage != lineage {
		merger.Send(briefing{Lineage: lineage})
		<-limited.Done()
		return
	}
	var wanted atomic.Pointer[[]bool]
	wanted.Store(&first.Wanted)
	go s.heed(merger, &wanted, exchange)
	teller, polls := state.NewTeller(first.Epochs), map[int]*wire.Anchors{}
	for storm := false; s.ready(); {
		head, changed := s.store.Watch()
		b := briefing{Lineage: head.Lineage, News: teller.Tell(head, *wanted.Load(), time.Now())}
		if b.News != nil && b.News.Chain != nil {
			storm = s.strain() == inStorm
		}
		b.Storm, polls = storm, b.tellPolls(polls, exchange.Polls(), *wanted.Load())
		if (b.News != nil || len(b.Opened)+len(b.Closed) > 0) && !merger.Send(b) || clock.Sleep(merger, feedPause) != nil {
			return
		}
		select {
		case <-changed:
		case <-time.After(clock.UntilTick(pulse / 2)):
		case <-merger.Done():
		}
	}
}

func (s *Server) heed(merger *peer.End[briefing, word], wanted *atomic.Pointer[[]bool], exchange *anchors.Exchange) {
	for {
		select {
		case <-merger.Done():
			return
		case w := <-merger.Received:
			if w.Wanted != nil {
				wanted.Store(&w.Wanted)
			}
			for _, answer := range w.Answers {
				exchange.Take(s.store.Head(), answer.Collector, *answer.Message)
			}
		}
	}
}

// tellPolls notes how the wanted committees' open polls differ from those that were told, and returns them.
func (b *briefing) tellPolls(told, open map[int]*wire.Anchors, wanted []bool) map[int]*wire.Anchors {
	maps.DeleteFunc(open, func(committee int, _ *wire.Anchors) bool { return committee >= len(wanted) || !wanted[committee] })
	b.Opened = maps.Clone(open)
	for committee, question := range told {
		switch open[committee] {
		case nil:
			b.Closed = append(b.Closed, committee)
		case question:
			delete(b.Opened, committee)
		}
	}
	return open
}
