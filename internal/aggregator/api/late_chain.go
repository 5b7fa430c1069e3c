package api

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
)

// walkLate is walk for the chain of late lists, whose links are the windows with undecided lines.
func (s *server) walkLate(from, through int64, contents bool) (client.ChainSpan, error) {
	head := s.Store.Head()
	w := chainWalk{head: head, fold: sha256.New()}
	final := head.Passed
	if backlog := head.Backlog(); len(backlog) > 0 {
		final = min(final, backlog[0]-1)
	}
	final = max(final, head.Final)
	from, to, err := s.Store.Unbroken(max(from, head.Oldest), min(through, final)+1, true)
	if w.From, w.Through, w.Final = from, to-1, final; err != nil {
		return w.ChainSpan, err
	}
	var walked []int64
	cost, sawLast := 0, false
	err = s.Store.LateLinks(w.From, w.Through+1, func(link state.LateLink) bool {
		w.addLate(link)
		cost, sawLast = cost+linkCost(link), sawLast || link.List != nil && link.List.Digest == head.LateDigest
		if contents && link.List != nil {
			walked, cost = append(walked, link.Window), cost+contentsCost(link)
		}
		if cost >= maxWalkCost {
			w.Through = link.Window
		}
		return cost < maxWalkCost
	})
	if err != nil {
		return w.ChainSpan, err
	}
	if oldest := s.Store.Head().Oldest; oldest > w.From { // Its first windows expired meanwhile.
		return s.walkLate(oldest, through, contents)
	}
	if w.From <= head.LateLast && head.LateLast <= w.Through && !sawLast {
		if _, err := s.Store.Late(head.LateLast); !errors.Is(err, state.ErrLost) {
			w.problem(w.Through, "the last late list is missing")
		}
	}
	w.Fold = hex.EncodeToString(w.fold.Sum(nil))
	err = s.checkContents(&w, walked, "late or undecided lines", s.lateMatches)
	return w.ChainSpan, err
}

func linkCost(link state.LateLink) int { return 40 + len(link.Undecided)/8 }

func contentsCost(link state.LateLink) int {
	_, lines, _, _ := lineset.FindPacked(link.Undecided, 0) // If they are malformed, their check says so.
	return 100 + lines
}

func (w *chainWalk) addLate(link state.LateLink) {
	fmt.Fprintln(w.fold, link.Window, len(link.Undecided))
	w.fold.Write(link.Undecided)
	list := link.List
	if list == nil {
		if !errors.Is(w.head.LateAbsent(link.Window), state.ErrLost) {
			w.problem(link.Window, "its late list is missing")
		}
		return
	}
	if link.Broken {
		w.problem(link.Window, "its late list does not follow the digest of the one before")
	}
	if w.Windows == 0 {
		w.Previous = list.Previous.String()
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
