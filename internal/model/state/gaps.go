package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A backup leaves out the history that corrupt blocks hide on every aggregator. After its restore,
// a read that needs any of that fails with ErrLost. Listings and walks of the chain go round it.

// DescribeGap names what a backup lacks.
func DescribeGap(g raftlog.Gap) string {
	what, known := map[raftlog.Stream]string{
		streamRecords:    "windows",
		streamBlind:      "the blind lines that were first listed in windows",
		streamOff:        "the off lines that were first listed in windows",
		streamEpochs:     "epochs",
		streamUndecided:  "the undecided lines of windows",
		streamLate:       "the late alerts of windows",
		streamKept:       "the unlabelled sets of windows",
		streamLateNews:   "the notices of late alerts",
		streamLateMissed: "the late alerts of missed windows, by the order of their ends,",
		streamSpells:     "the spells, which only speed up reports, of windows",
		streamReasons:    "the reasons that were kept in windows",
		streamEvents:     "events",
	}[g.Stream]
	if g.Stream == streamEpochs { // Held has put a bundle in place of the first.
		g.From--
	} else if !known {
		what = fmt.Sprintf("stream %d's items", g.Stream)
	}
	return fmt.Sprintf("%s %d to %d", what, g.From, g.To-1)
}

// Held implements raftlog.Holder. The epochs in use may be derived from any epoch or checkpoint that is
// corrupt. So a bundle of them all takes the place of the first.
func (s *Store) Held(stream raftlog.Stream, from, _ uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		if stream != streamEpochs && stream != streamCheckpoints {
			return
		}
		if bundle, err := s.Head().bundleInUse(); err == nil {
			yield(from, bundle)
		}
	}
}

// largestBundle is the size at which a bundle is given up, before it takes the aggregator's memory.
const largestBundle = 1 << 30

// bundleInUse returns the bundle of all the epochs that take reports.
func (h *Head) bundleInUse() ([]byte, error) {
	var whole []*placement.Epoch
	for active := range h.Epochs {
		whole = append(whole, active.Epoch)
	}
	bundle, err := bundleOf(whole...)
	for _, tenure := range h.Earlier {
		if _, folded := h.folded.find(tenure.Epoch); !folded {
			continue
		}
		if err != nil || len(bundle) > largestBundle {
			return nil, cmp.Or(err, errors.New("the epochs in use are too many to bundle"))
		}
		var part []byte
		part, err = bundleOf(h.earlierEpoch(tenure).Storable())
		bundle = append(bundle, bytes.TrimPrefix(part, []byte(bundleMagic))...)
	}
	return bundle, err
}

// Unbroken returns the first run of windows in [from, to) whose records, or else late lists, have no gap. If there is none, the run is empty.
func (s *Store) Unbroken(from, to int64, late bool) (int64, int64, error) {
	runs, err := view(s, func(r raftlog.Reader) ([]Span, error) {
		if late {
			return runsOf(r, from, to, streamUndecided, streamLate)
		}
		return runsOf(r, from, to, streamRecords)
	})
	if len(runs) == 0 {
		return max(from, to), to, err
	}
	return runs[0].From, runs[0].Through + 1, err
}

// runsOf splits the windows in [from, to) at the gaps of some streams.
func runsOf(r raftlog.Reader, from, to int64, streams ...raftlog.Stream) (runs []Span, _ error) {
	var all []raftlog.Gap
	for _, stream := range streams {
		gaps, err := r.Gaps(stream)
		if err != nil {
			return nil, err
		}
		all = append(all, gaps...)
	}
	slices.SortFunc(all, func(a, b raftlog.Gap) int { return cmp.Compare(a.From, b.From) })
	for _, g := range append(all, raftlog.Gap{From: uint64(to), To: uint64(to)}) {
		if end := min(to, int64(g.From)); from < end {
			runs = append(runs, Span{From: from, Through: end - 1})
		}
		if from = max(from, int64(g.To)); g.Stream == streamRecords {
			from = max(from, int64(g.To)+1) // A record's digest needs that of the one before.
		}
	}
	return runs, nil
}

// keptItems is Reader.Items, but goes round the gaps.
func keptItems(r raftlog.Reader, stream raftlog.Stream, from, to uint64, reverse bool, visit func(seq uint64, value []byte) bool) error {
	for {
		err := r.Items(stream, from, to, reverse, visit)
		switch gap, met := errors.AsType[raftlog.Gap](err); {
		case !met:
			return err
		case reverse:
			to = max(from, gap.From)
		default:
			from = min(to, gap.To)
		}
	}
}

// tableLateGaps has, by the end of each gap in streamLate, the digest of its last list. The empty lists after it carry that.
const tableLateGaps table = "late-gap/"

// bridgeLateGaps takes those digests from the links that followed them.
func (c *change) bridgeLateGaps() error {
	gaps, err := c.tx.Gaps(streamLate)
	for _, gap := range gaps {
		var after lateLink
		consider := func(link lateLink) {
			if follows := uint64(link.follows); gap.From <= follows && follows < gap.To && link.follows > after.follows {
				missed, failed := c.tx.Get(missedLinkKey(link.follows))
				if err = errors.Join(err, failed); missed == nil {
					after = link
				}
			}
		}
		consider(lateLink{follows: c.head.LateLast, LateList: wire.LateList{Previous: c.head.LateDigest}})
		scan := func(stream raftlog.Stream, from uint64) error {
			return c.tx.Items(stream, from, math.MaxUint64, false, func(seq uint64, value []byte) bool {
				link, failed := decodeLateLink(int64(seq), value)
				if err = errors.Join(err, failed); stream == streamLate {
					link.follows = cmp.Or(link.follows, int64(gap.To)-1)
				}
				consider(link)
				return stream == streamLateMissed // Those end in any order.
			})
		}
		scanErr := errors.Join(scan(streamLate, gap.To), scan(streamLateMissed, 0))
		before, readErr := lastLateLink(c.tx, int64(gap.From)) // The gap may have had no list.
		err = errors.Join(err, scanErr, readErr, c.save(tableLateGaps.key(gap.To), cmp.Or(after.Previous, before.Digest)))
	}
	return err
}
