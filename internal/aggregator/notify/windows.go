package notify

import (
	"errors"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// verdicts is what one window and its late alerts say.
type verdicts struct {
	faulty, blind lineset.Mask
	deferred      bool
}

// windows reads the decided windows as of one moment, each once.
type windows struct {
	store *state.Store
	head  *state.Head
	known map[int64]verdicts
}

func newWindows(store *state.Store) *windows {
	return &windows{store, store.Head(), map[int64]verdicts{}}
}

func (w *windows) read(window int64) (verdicts, error) {
	if _, found := w.known[window]; !found {
		trouble, err := w.store.Trouble(window)
		deferred := trouble.AllBlind
		if err = errors.Join(err, w.store.Summaries(window, window+1, false, func(summary wire.Summary) bool {
			deferred = summary.Status == wire.Deferred
			return false
		})); err != nil {
			return verdicts{}, err
		}
		faulty, blind := lineset.SetOf(trouble.Faulty...), lineset.Mask(lineset.SetOf(trouble.Blind...).Word)
		if trouble.AllBlind {
			blind = func(at int) uint64 { return ^faulty.Word(at) }
		}
		w.known[window] = verdicts{faulty.Word, blind, deferred}
	}
	return w.known[window], nil
}

// deferredAny reports whether a window in [from, to) is known to be deferred. It reads no lines.
func (w *windows) deferredAny(from, to int64) (deferred bool) {
	err := w.store.Summaries(from, to, true, func(summary wire.Summary) bool {
		deferred = summary.Status == wire.Deferred
		return !deferred
	})
	return deferred && err == nil
}
