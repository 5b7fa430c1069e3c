package api

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// walkAddenda is walk for the addenda that have ended. They have no digests, so only the fold shows a wrong one.
func (s *server) walkAddenda(from, through int64, _ bool) (client.ChainSpan, error) {
	head := s.Store.Head()
	w := chainWalk{head: head, fold: sha256.New()}
	from, to, err := s.Store.Unbroken(max(from, head.Oldest), min(through, head.Final)+1, true)
	if w.From, w.Through, w.Final = from, to-1, head.Final; err != nil {
		return w.ChainSpan, err
	}
	var incomplete []int64
	cost := 0
	err = s.Store.LateLinks(from, to, func(link state.LateLink) bool {
		if link.List != nil && !link.List.Complete {
			incomplete, cost = append(incomplete, link.Window), cost+contentsCost(link)
		}
		if cost += linkCost(link); cost >= maxWalkCost {
			w.Through = link.Window
		}
		return cost < maxWalkCost
	})
	if err != nil {
		return w.ChainSpan, err
	}
	err = s.checkContents(&w, incomplete, "addendum", func(_ *state.Head, window int64) (bool, error) {
		addendum, err := s.Store.Addendum(window)
		if err == nil {
			w.Windows++
			fmt.Fprintln(w.fold, window, addendum.Complete)
			w.fold.Write(wire.AppendAlerts(nil, addendum.Alerts))
		}
		return true, err
	})
	if oldest := s.Store.Head().Oldest; oldest > w.From { // Its first windows expired meanwhile.
		return s.walkAddenda(oldest, through, false)
	}
	w.Fold = hex.EncodeToString(w.fold.Sum(nil))
	return w.ChainSpan, err
}
