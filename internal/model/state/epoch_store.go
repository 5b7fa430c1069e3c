package state

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"weak"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// streamEpochs has an item for each epoch. The first is whole, as are all of 0.4.0 and earlier. Any other is its
// difference from an earlier one. So an epoch is read by following its bases back to one that is whole, that
// has a checkpoint (checkpoint.go), or that is in memory.

// ErrNoEpoch says that an epoch has not been staged, or has expired.
var ErrNoEpoch = errors.New("there is no epoch")

func (c *change) storeDifference(number uint64, data []byte) {
	c.tx.Append(streamEpochs, number, data)
	c.head.Differences += len(data)
}

// epochReader reads epochs, and remembers them.
type epochReader struct {
	raftlog.Reader
	known     map[uint64]*placement.Epoch
	unmarshal func(whole []byte) (*placement.Epoch, error)
}

func (r epochReader) read(wanted uint64) (*placement.Epoch, error) {
	source, err := openEpochs(r, wanted)
	if err != nil {
		return nil, err
	}
	epoch, err := r.follow(&source, wanted)
	if errors.Is(err, ErrLost) { // It may have come upon a bundle that has one of the epochs on its way.
		epoch, err = r.follow(&source, wanted)
	}
	r.known[wanted] = epoch
	return epoch, err
}

func (r epochReader) follow(source *epochSource, number uint64) (*placement.Epoch, error) {
	var differences [][]byte
	for r.known[number] == nil {
		encoded, err := source.encoded(number)
		if err != nil {
			return nil, err
		}
		if base := placement.BaseOf(encoded); base != 0 && base < number {
			differences, number = append(differences, encoded), base
		} else if r.known[number], err = r.unmarshal(encoded); err != nil {
			return nil, err
		}
	}
	slices.Reverse(differences)
	return r.known[number].After(differences...)
}

// keptWhileLoading is how far apart the folded epochs are that stay whole until all are loaded. A move is
// a difference from the epoch in which it was staged, and without a base nearby it would share no memory.
const keptWhileLoading = 128

// loadEpochs reads those that the setup and the chain locate. It folds as it goes, since they may not all fit in memory.
func (h *Head) loadEpochs(r raftlog.Reader) error {
	tenures := slices.Concat(h.formerTenures(), h.Earlier, h.Tenures[:], h.Coming)
	slices.SortFunc(tenures, func(a, b Tenure) int { return cmp.Compare(a.Epoch, b.Epoch) }) // Each is then the base of the next.
	reader, loaded := epochReader{r, map[uint64]*placement.Epoch{}, placement.UnmarshalEpoch}, map[Tenure]*ActiveEpoch{}
	if header, err := r.Get(keyFacts); err != nil {
		return err
	} else if header != nil { // The stored table replaces any facts that came with the lines.
		reader.unmarshal = placement.UnmarshalWithoutFacts
	}
	var previous *ActiveEpoch
	var lastFormer uint64
	if len(h.Former) > 0 {
		lastFormer = h.Former[len(h.Former)-1].Epoch
	}
	for i, tenure := range tenures {
		if tenure.Epoch == 0 {
			continue
		}
		epoch, err := reader.read(tenure.Epoch)
		if gone := errors.Is(err, ErrNoEpoch) || errors.Is(err, ErrLost); gone && tenure.Epoch <= lastFormer {
			h.folded, previous = folds{}, nil // Those before it go too, since each fold rests on the next.
			clear(loaded)
			continue
		}
		if err != nil {
			return err
		}
		if edited := reader.known[epoch.Edit.Epoch]; edited != nil { // A staged move has the same lines.
			epoch.Inventory = edited.Inventory
		}
		if loaded[tenure], err = activeEpoch(epoch, tenure.First); err != nil {
			return err
		}
		if previous != nil && (h.folds(previous, loaded[tenure]) || previous.Number <= lastFormer && previous.FoldsInto(epoch)) {
			h.folded.add(new(previous.Fold(epoch)))
			delete(loaded, previous.tenure())
			if i%keptWhileLoading != 0 {
				delete(reader.known, previous.Number)
			}
		}
		if tenure.Epoch < h.Tenures[0].Epoch {
			previous = loaded[tenure]
		} else {
			previous = nil
		}
	}
	h.place(loaded)
	return nil
}

// place puts epochs where the setup and the chain say.
func (h *Head) place(loaded map[Tenure]*ActiveEpoch) {
	h.Current, h.Next, h.former, h.earlier, h.coming = loaded[h.Tenures[0]], loaded[h.Tenures[1]], nil, nil, nil
	for _, former := range h.Former {
		if _, folded := h.folded.find(former.Epoch); !folded && loaded[former.Tenure] != nil {
			h.former = append(h.former, loaded[former.Tenure])
		}
	}
	for _, tenure := range h.Earlier {
		if _, folded := h.folded.find(tenure.Epoch); !folded {
			h.earlier = append(h.earlier, loaded[tenure])
		}
	}
	for _, tenure := range h.Coming {
		h.coming = append(h.coming, loaded[tenure])
	}
}

// Epoch returns an epoch by its number, unless all its windows have expired. One that has been over for long
// is decoded anew, unless the caller still holds the one before it.
func (s *Store) Epoch(number uint64) (*placement.Epoch, error) {
	head, known := s.Head(), map[uint64]*placement.Epoch{}
	if last := s.lastRead.Load(); last != nil {
		if epoch := last.Value(); epoch != nil {
			known[epoch.Number] = epoch
		}
	}
	for _, over := range head.recent {
		known[over.Number] = over.Epoch
	}
	for active := range head.Epochs {
		known[active.Number] = active.Epoch
	}
	if epoch := known[number]; epoch != nil {
		return epoch, nil
	}
	epoch, err := view(s, func(r raftlog.Reader) (*placement.Epoch, error) {
		return epochReader{r, known, placement.UnmarshalEpoch}.read(number)
	})
	s.lastRead.Store(new(weak.Make(epoch)))
	return epoch, err
}

// EpochHeading returns an epoch's number, rule and reason, without its lines.
func (s *Store) EpochHeading(number uint64) (*placement.Epoch, error) {
	return view(s, func(r raftlog.Reader) (*placement.Epoch, error) {
		encoded, err := (&epochSource{Reader: r}).encoded(number)
		if err != nil {
			return nil, err
		}
		return placement.ReadHeading(encoded)
	})
}

// LinesIn lists the lines that were active in the epoch of a decided window. It reads nothing, unless that epoch is of 0.4.0 or earlier.
func (s *Store) LinesIn(number uint64) ([]uint32, error) {
	inventory := s.Head().Newest().Inventory
	wasActive, known := inventory.ActiveIn(number)
	if !known {
		epoch, err := s.Epoch(number)
		if err != nil {
			return nil, err
		}
		return epoch.Inventory.ActiveIDs(), nil
	}
	lines := make([]uint32, 0, inventory.Count())
	for line := range uint32(inventory.Len()) {
		if wasActive(line) {
			lines = append(lines, line)
		}
	}
	return lines, nil
}

// EpochAfterSkip returns the first epoch after a number that a restore has skipped, or 0 for any other number.
func (s *Store) EpochAfterSkip(number uint64) (uint64, error) {
	floor := s.Head().Floor
	return view(s, func(r raftlog.Reader) (next uint64, _ error) {
		expired, err := r.Trimmed(streamEpochs)
		if err != nil || number < expired || number > floor {
			return 0, err
		}
		err = keptItems(r, streamEpochs, number+1, math.MaxUint64, false, func(seq uint64, _ []byte) bool {
			next = seq
			return false
		})
		return next, err
	})
}
