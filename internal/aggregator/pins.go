package aggregator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/join"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/clock"
)

// A pin is in the log, which lets only one of two uses of a token win. It is also in renewed.json, so that no restore lets
// the token work again. Each change rewrites that file, so a replica pins all the keys that are waiting at once, and then rests.

const (
	pinPause    = time.Second
	maxPinBatch = 2048
)

var errBehindPins = errors.New("this aggregator is behind the log")

// savePinsCall returns once the pins are in the folder of the aggregator that was called.
const savePinsCall peer.Method[state.Pins, bool] = "save-pins"

// pinned goes by the folder as well as the state, like isEnded. The state wins a tie, so that all aggregators agree.
func (s *node) pinned(collector string) principal.Pin {
	saved, logged := s.renewed.all().Pins[collector], s.store.Head().Pins[collector]
	if logged.Serial >= saved.Serial {
		return logged
	}
	return saved
}

type waitingApplication struct {
	application
	outcome chan error
}

func (s *Server) wirePins() {
	savePinsCall.Serve(s.mesh, func(_ context.Context, pins state.Pins) (bool, error) {
		return true, s.renewed.add(validKeys{Pins: pins})
	})
	waiting := make(chan waitingApplication, maxPinBatch)
	s.pin = func(ctx context.Context, a application) error {
		outcome := make(chan error, 1)
		select {
		case waiting <- waitingApplication{a, outcome}:
		default:
			return errors.New("too many collectors are joining at once")
		}
		select {
		case err := <-outcome:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	s.chores = append(s.chores, func(ctx context.Context) { s.pinInBatches(ctx, waiting) }, s.announceRelayKeys)
}

func (s *Server) pinInBatches(ctx context.Context, waiting <-chan waitingApplication) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-waiting:
			batch := []waitingApplication{first}
			for range len(waiting) {
				batch = append(batch, <-waiting)
			}
			s.pinBatch(ctx, batch)
			_ = clock.Sleep(ctx, pinPause) // The loop ends with ctx.
		}
	}
}

// pinBatch gives each application its outcome.
func (s *Server) pinBatch(ctx context.Context, batch []waitingApplication) {
	ctx, cancel := context.WithTimeout(ctx, join.Timeout/2)
	defer cancel()
	err := s.pinSound(ctx, batch)
	for _, a := range batch {
		outcome := cmp.Or(err, s.judge(a.application)) // Another use of its token may have come first.
		if outcome == nil && s.pinned(a.Collector) != a.Pin() {
			outcome = errBehindPins
		}
		a.outcome <- outcome
	}
}

// pinSound commits the pins of the applications that judge allows, and has most voters save those that won.
func (s *Server) pinSound(ctx context.Context, batch []waitingApplication) error {
	if err := s.Barrier(ctx); err != nil {
		return err
	}
	pins := state.Pins{}
	for _, a := range batch {
		if s.judge(a.application) == nil && a.Serial > pins[a.Collector].Serial {
			pins[a.Collector] = a.Pin()
		}
	}
	if len(pins) == 0 {
		return nil
	}
	fresh := pins.Beyond(s.store.Head().Pins) // A request that is repeated adds nothing to the log.
	if len(fresh) > 0 {
		if _, err := s.Submit(ctx, &state.PinKeys{Pins: fresh}); err != nil {
			return err
		}
	}
	for name, pin := range pins {
		switch pins[name] = s.pinned(name); {
		case pins[name].Serial < pin.Serial:
			return errBehindPins
		case pins[name] == fresh[name]:
			s.Logger.Info("a collector joined", "collector", name, "key", pin.Key)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, swapTimeout)
	defer cancel()
	return s.saveAtMajority(func(m raftlog.Member) bool {
		_, err := savePinsCall.Call(ctx, s.mesh, m.ID, pins)
		return err == nil
	})
}
