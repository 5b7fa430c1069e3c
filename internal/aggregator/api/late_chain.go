package api

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// walkLate is walk for the chain of late lists, whose links are the windows with undecided lines.
func (s *server) walkLate(from, through int64, contents bool) (client.ChainSpan, error) {
	head := s.Store.Head()
	w := chainWalk{head: head, fold: sha256.New()}
	from, to, err := s.Store.Unbroken(max(from, head.Oldest), min(through, head.Final)+1, true)
	if w.From, w.Through, w.Final = from, to-1, head.Final; err != nil {
		return w.ChainSpan, err
	}
	var walked []int64
	cost := 0
	err = s.Store.LateLinks(w.From, w.Through+1, func(window int64, undecided []byte, list *wire.LateList) bool {
		w.addLate(window, undecided, list)
		cost += 40 + len(undecided)/8
		if contents && list != nil {
			_, lines, _, _ := lineset.FindPacked(undecided, 0) // If they are malformed, their check says so.
			walked, cost = append(walked, window), cost+100+lines
		}
		if cost >= maxWalkCost {
			w.Through = window
		}
		return cost < maxWalkCost
	})
	if err != nil {
		return w.ChainSpan, err
	}
	if oldest := s.Store.Head().Oldest; oldest > w.From { // Its first windows expired meanwhile.
		return s.walkLate(oldest, through, contents)
	}
	if w.Through == head.Final && w.Windows > 0 && w.Digest != head.LateDigest.String() {
		w.problem(w.Through, "the last late list is missing")
	}
	w.Fold = hex.EncodeToString(w.fold.Sum(nil))
	err = s.checkContents(&w, walked, "late or undecided lines", s.lateMatches)
	return w.ChainSpan, err
}

func (w *chainWalk) addLate(window int64, undecided []byte, list *wire.LateList) {
	fmt.Fprintln(w.fold, window, len(undecided))
	w.fold.Write(undecided)
	switch {
	case list == nil:
		if !errors.Is(w.head.LateAbsent(window), state.ErrLost) {
			w.problem(window, "its late list is missing")
		}
		return
	case w.Windows == 0:
		w.Previous = list.Previous.String()
	case list.Previous.String() != w.Digest:
		w.problem(window, "its late list does not follow the digest of the one before")
	}
	fmt.Fprintln(w.fold, list.Status, list.Complete, list.Previous, list.Digest)
	w.Windows, w.Digest = w.Windows+1, list.Digest.String()
}

func (s *server) lateMatches(head *state.Head, window int64) (bool, error) {
	undecided, err := s.Store.Undecided(window)
	if err != nil {
		return false, err
	}
	list, err := s.Store.Late(window)
	return err == nil && list.Sum(head.Cluster, undecided, head.Current.Inventory.Name) == list.Digest, err
}
