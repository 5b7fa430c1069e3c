package aggregator

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/quorvet/quorvet/internal/aggregator/ingest"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/window"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// runMerger runs a node that has no log.
func runMerger(ctx context.Context, config Config) error {
	s := new(node)
	if err := s.openFolder(config, state.NewExcerpt()); err != nil {
		return err
	}
	f := newFollower(s)
	s.wireOwner(f, relay{f}, window.Config{})
	s.ingest.Anchors, s.scorers.Alerted = relay{f}, relay{f}.alerted
	s.chores = append(s.chores, f.keepTime, s.copyRevocations, s.offerRevocations, func(ctx context.Context) {
		s.listen(ctx, func() bool { return true }, http.HandlerFunc(noAPI), nil)
	})
	if s.PaceGarbage {
		s.chores = append(s.chores, func(ctx context.Context) { s.paceGarbage(ctx, f.storm.Load) })
	}
	return s.run(ctx, f.run)
}

// noAPI answers with the status that sends a client on to its next address.
func noAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": "this aggregator is a merger, and only takes reports: ask a voter"}) // The caller may have gone.
}

// copyRevocations keeps the folder's copy, so that after a start the merger does not follow a voter that was removed.
func (s *node) copyRevocations(ctx context.Context) {
	for clock.Sleep(ctx, contactEvery) == nil {
		if err := s.addCommitted(); err != nil {
			s.Logger.Warn("cannot save the revocations", "error", err)
		}
	}
}

// relay has a merger's voter do what a replica does itself.
type relay struct{ *follower }

// ask calls the voter. The call ends with its feed, so it never waits long for one that is dead.
func ask[Request, Reply any](r relay, method peer.Method[Request, Reply], request Request) (none Reply, _ error) {
	now := r.current.Load()
	if now == nil {
		return none, errNoVoter
	}
	ctx, cancel := context.WithTimeout(now, wire.Cutoff)
	defer cancel()
	select {
	case r.calls <- struct{}{}:
		defer func() { <-r.calls }()
	case <-ctx.Done():
		return none, errNoVoter
	}
	return method.Call(ctx, r.node.mesh, now.voter, request)
}

// Assignment implements ingest.Voter.
func (r relay) Assignment(q ingest.Query) ([]byte, error) { return ask(r, assignmentCall, q) }

// Faulty implements ingest.Voter.
func (r relay) Faulty(q ingest.Query) ([2][]string, error) { return ask(r, faultyCall, q) }

// Names implements ingest.Voter.
func (r relay) Names(lines []uint32) ([]string, error) { return ask(r, namesCall, lines) }

// Question implements ingest.Anchors.
func (r relay) Question(head *state.Head, collector uint32) *wire.Anchors {
	if committee, _, seated := head.Current.Seat(collector); seated {
		return (*r.polls.Load())[committee]
	}
	return nil
}

// Take implements ingest.Anchors. A question that gets no answer is asked again, and so is a poll.
func (r relay) Take(_ *state.Head, collector uint32, message wire.Anchors) *wire.Anchors {
	if message.Poll {
		r.answers.add(relayed{collector, &message}, func(answers []relayed) { r.current.Load().Send(word{Answers: answers}) })
		return nil
	}
	answer, _ := ask(r, anchorsCall, relayed{collector, &message})
	return answer.Message
}

// alerted implements suspects.Scorers' Alerted.
func (r relay) alerted(window int64) lineset.Bitmap {
	packed, err := ask(r, alertedCall, recentAlerts{window, r.wanted()})
	if err != nil {
		r.node.Logger.Warn("cannot read the recent alerts for suspects", "window", window, "error", err)
	}
	lines, _, _ := lineset.DecodePacked(nil, packed, topology.MaxLines) // There are none after an error.
	alerted := lineset.NewBitmap(int(slices.Max(append(lines, 0))) + 1)
	alerted.Add(lines...)
	return alerted
}
