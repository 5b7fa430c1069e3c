package api

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	// maxWalkCost ends one walk of the chain after about a tenth of a second. It
	// counts work and not time, so that replicas that agree stop at the same window.
	maxWalkCost = 4_000_000
	maxProblems = 20
	walkTimeout = time.Minute
)

// walkCost is a record's share of a walk. Hashing one line costs 1.
func walkCost(s wire.Summary, contents bool) int {
	switch {
	case !contents:
		return 40 + s.AlertLines/8 // Its lists are still read from the disk.
	case s.AllBlind:
		return 100
	}
	return 100 + s.AlertLines + s.BlindLines + s.Link.OffLines
}

// chainWalk checks that consecutive records link up, and folds them into one hash.
type chainWalk struct {
	client.ChainSpan
	head *state.Head
	fold hash.Hash
	row  []byte
	// expected is the window that should come next, and last the record before it.
	expected int64
	last     wire.Summary
	// These are the first and the last record with an annex.
	firstAnnexed, lastAnnexed wire.Summary
}

func (w *chainWalk) problem(window int64, format string, args ...any) {
	if len(w.Problems) < maxProblems {
		w.Problems = append(w.Problems, client.ChainProblem{Window: window, Problem: fmt.Sprintf(format, args...)})
	}
}

func (w *chainWalk) add(s wire.Summary) {
	switch {
	case s.Window != w.expected:
		w.problem(w.expected, "its record is missing")
	case w.Windows > 0 && s.Previous != w.last.Digest:
		w.problem(s.Window, "it does not follow the digest of window %d", w.last.Window)
	case s.Window == w.head.First && s.Previous != wire.Digest{}:
		w.problem(s.Window, "it is the first, but follows a digest")
	}
	if w.Windows == 0 {
		w.Previous = s.Previous.String()
	}
	w.row = append(append(w.row[:0], s.Previous[:]...), s.Digest[:]...)
	for _, field := range [...]int64{s.Window, int64(s.Epoch), int64(s.Status), s.LatencyMS,
		int64(s.AlertLines), int64(s.BlindLines), int64(s.DegradedLines)} {
		w.row = binary.AppendVarint(w.row, field)
	}
	w.addAnnex(s)
	w.fold.Write(w.row)
	w.Windows++
	w.last, w.expected = s, nextHeld(w.head, s.Window+1)
}

// chain walks this replica's own records, for verify.
func (s *server) chain(c *call) (any, error) {
	from, through, contents := c.number("from", 0), c.number("through", maxNumber), c.flag("contents")
	walk := s.walk
	if c.flag("late") {
		walk = s.walkLate
	}
	if c.flag("addenda") {
		walk = s.walkAddenda
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	allow(c.writer, walkTimeout)
	return readingHistory(c.Context(), s, func() (any, error) { return walk(from, through, contents) })
}

func (s *server) walk(from, through int64, contents bool) (client.ChainSpan, error) {
	head := s.Store.Head()
	from, to, err := s.Store.Unbroken(nextHeld(head, from), min(through, head.Last)+1, false)
	if err != nil {
		return client.ChainSpan{}, err
	}
	w := chainWalk{head: head, fold: sha256.New(), expected: nextHeld(head, from)}
	w.From, w.Through = w.expected, to-1
	var walked []int64
	cost, reached := 0, true
	err = s.Store.Summaries(w.From, w.Through+1, false, func(summary wire.Summary) bool {
		w.add(summary)
		if contents {
			walked = append(walked, summary.Window)
		}
		if cost += walkCost(summary, contents); cost >= maxWalkCost {
			w.Through, reached = summary.Window, false
		}
		return reached
	})
	if err != nil {
		return w.ChainSpan, err
	}
	if oldest := s.Store.Head().Oldest; oldest > w.From { // Its first windows expired meanwhile.
		return s.walk(oldest, through, contents)
	}
	if reached && w.expected <= w.Through {
		w.problem(w.expected, "its record is missing")
	}
	if w.Windows > 0 {
		w.Digest, w.Fold = w.last.Digest.String(), hex.EncodeToString(w.fold.Sum(nil))
	}
	err = errors.Join(s.checkFirstAnnex(&w), s.checkContents(&w, walked, "contents", s.recordMatches))
	return w.ChainSpan, err
}

func (s *server) recordMatches(head *state.Head, window int64) (bool, error) {
	record, err := s.Store.PackedRecord(window)
	if err != nil {
		return false, err
	}
	name := head.Current.Inventory.Name
	if record.Sum(head.Cluster, name) != record.Digest || !pooled.Known(head.Current.Inventory, record.Places) {
		return false, nil
	}
	noAnnex := record.Link == wire.AnnexLink{} && record.Empty()
	return noAnnex || record.AnnexSum(head.Cluster, name, pooled.Namer(head.Current.Inventory)) == record.Link.Digest, nil
}

// checkContents recomputes each window's digest from its stored lists.
func (s *server) checkContents(w *chainWalk, windows []int64, what string, matches func(*state.Head, int64) (bool, error)) error {
	for _, window := range windows {
		matching, err := matches(w.head, window)
		switch {
		case errors.Is(err, state.ErrExpired), errors.Is(err, state.ErrLost):
		case err != nil && !s.Cluster.Serving():
			return errRecovering
		case err != nil:
			w.problem(window, "it cannot be read: %v", err)
		case !matching:
			w.problem(window, "its %s do not match its digest", what)
		}
	}
	return nil
}
