package state

import (
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

const (
	// mostWatchers bounds the committees that are found for a line.
	mostWatchers = 32
	// mostWholeEpochs bounds the whole epochs that are read for them. Only 0.4.0 and earlier stored one for each change.
	mostWholeEpochs = 8
	// keepPostings is how long what was read is held for the next reader.
	keepPostings = 10 * time.Minute
)

// pastPostings has what WatchersSince has lately read.
type pastPostings struct {
	sync.Mutex
	byEpoch map[uint64]*placement.Postings
}

func (p *pastPostings) forget() {
	p.Lock()
	defer p.Unlock()
	p.byEpoch = nil
}

// WatchersSince returns the members of the committees that have had a line since a window, the latest first. The ids are those that
// its name has had. It leaves out a committee that was evacuated. It never decodes an old inventory, which may take gigabytes.
func (s *Store) WatchersSince(ids []uint32, from int64) (found [][]uint32, _ error) {
	head := s.Head()
	current := head.Current.Epoch
	note := func(committee int, members []uint32) (more bool) {
		evacuated := committee < len(current.Committees) && current.Committees[committee].Evacuated
		if !evacuated && !slices.ContainsFunc(found, func(later []uint32) bool { return slices.Equal(later, members) }) {
			found = append(found, members)
		}
		return len(found) < mostWatchers
	}
	retired := false
	for _, id := range ids {
		if c, _, watched := current.Position(id); watched {
			note(c, current.Committees[c].Members)
		} else {
			retired = true
		}
	}
	past, err := s.epochsSince(head, from)
	if err != nil || len(past) == 0 {
		return found, err
	}
	if !retired { // It can have changed hands only in a move.
		if earliest, err := s.EpochHeading(past[len(past)-1]); err == nil && earliest.Move() == current.Move() {
			return found, nil
		}
	}
	if err := s.eachWatcher(ids, past, note); !Gone(err) { // Without an epoch that is lost, the present committee still has a graph.
		return found, err
	}
	return found, nil
}

// epochsSince returns the epochs before the current one that windows have had since some window, the latest first.
func (s *Store) epochsSince(head *Head, from int64) ([]uint64, error) {
	epochs := []uint64{head.Current.Number}
	err := s.Summaries(from, head.Last+1, true, func(summary wire.Summary) bool {
		if summary.Epoch != 0 && summary.Epoch != epochs[len(epochs)-1] {
			epochs = append(epochs, summary.Epoch)
		}
		return true
	})
	return epochs[1:], err
}

// eachWatcher visits the committees of some lines in some epochs, which are given the latest first.
func (s *Store) eachWatcher(ids []uint32, epochs []uint64, visit func(committee int, members []uint32) (more bool)) error {
	s.postings.Lock()
	defer s.postings.Unlock()
	if s.postings.byEpoch == nil {
		s.postings.byEpoch = map[uint64]*placement.Postings{}
		time.AfterFunc(keepPostings, s.postings.forget)
	}
	_, err := view(s, func(r raftlog.Reader) (any, error) {
		// All are followed back to the earliest's checkpoint, since a later one is slower to read than the differences before it.
		source, err := openEpochs(r, epochs[len(epochs)-1])
		reader := &postingsReader{source: source, known: s.postings.byEpoch, whole: map[uint64]bool{}, err: err}
		homes, seats := tracer(reader, (*placement.Postings).Home), tracer(reader, (*placement.Postings).Members)
		for _, number := range epochs {
			for _, id := range ids {
				c := homes(number, id)
				members := seats(number, c)
				if reader.err != nil || c >= 0 && !visit(c, members) || len(reader.whole) >= mostWholeEpochs {
					return nil, reader.err
				}
			}
		}
		return nil, reader.err
	})
	return err
}

// A postingsReader reads nothing after its first error.
type postingsReader struct {
	source epochSource
	known  map[uint64]*placement.Postings
	// whole has the whole epochs that it has been asked for.
	whole map[uint64]bool
	err   error
}

// read returns nil after an error.
func (r *postingsReader) read(number uint64) *placement.Postings {
	if r.err == nil && r.known[number] == nil {
		r.known[number], r.err = r.load(number)
	}
	if r.err != nil {
		return nil
	}
	if r.known[number].Base == 0 {
		r.whole[number] = true
	}
	return r.known[number]
}

func (r *postingsReader) load(number uint64) (*placement.Postings, error) {
	encoded, err := r.source.encoded(number)
	if err != nil {
		return nil, err
	}
	return placement.ReadPostings(encoded)
}

// tracer returns a function that follows an epoch's bases back until one states something. It takes no step twice.
func tracer[K comparable, V any](r *postingsReader, stated func(*placement.Postings, K) (V, bool)) (trace func(epoch uint64, key K) V) {
	type question struct {
		epoch uint64
		key   K
	}
	answers := map[question]V{}
	return func(epoch uint64, key K) V {
		answer, known := answers[question{epoch, key}]
		if postings := r.read(epoch); !known && postings != nil {
			if answer, known = stated(postings, key); !known {
				answer = trace(postings.Base, key)
			}
			answers[question{epoch, key}] = answer
		}
		return answer
	}
}
