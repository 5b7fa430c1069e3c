package state

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Streams 1 to 15 are for windows and epochs, and 16 to 31 for incidents.
const (
	streamRecords raftlog.Stream = 1 // by window
	streamBlind   raftlog.Stream = 2 // by the window that first used it
	streamEpochs  raftlog.Stream = 3 // by epoch
	// These are by window, and have an item only for some.
	streamUndecided raftlog.Stream = 4
	streamLate      raftlog.Stream = 5
	streamKept      raftlog.Stream = 6

	streamLateNews    raftlog.Stream = 7  // by Chain.LateSeq
	streamLateMissed  raftlog.Stream = 8  // by Chain.MissedSeq
	streamCheckpoints raftlog.Stream = 12 // by epoch
	streamSpells      raftlog.Stream = 13 // by a chapter's last window
	streamReasons     raftlog.Stream = 14 // by the window after which they were asked for
	streamOff         raftlog.Stream = 15 // as streamBlind
)

var (
	keySetup   = []byte("setup")
	keyChain   = []byte("chain")
	keyPending = []byte("pending")
)

// Why a window has no record. Only ErrUndecided can change, and a replica
// knows it to be true only after a barrier.
var (
	ErrUndecided = errors.New("the window is not decided yet")
	ErrUnborn    = errors.New("the window is before the cluster's first")
	ErrExpired   = errors.New("the window has expired")
	ErrLost      = raftlog.ErrLost
)

// Store is the state machine, and the way to read it. Its reading methods are
// safe for concurrent use.
type Store struct {
	read      func(func(raftlog.Reader) error) error
	published atomic.Pointer[publication]
	issued    sync.Map // by the number of a past epoch that has been read: its line ids
	postings  pastPostings
	lastRead  atomic.Pointer[weak.Pointer[placement.Epoch]]
	inForce   silencesInForce

	// Only the log's calls touch these.
	head     Head
	bases    bases
	missed   []MissedWindow // that have keys
	owners   addressIndex
	silences silenceBook
	journal  incidentJournal
	position Position
}

type publication struct {
	head     *Head
	silences silenceBook
	journal  incidentJournal
	position Position
	outdated chan struct{}
}

// NewStore returns an empty store that reads through read, which is a log's Read.
func NewStore(read func(func(raftlog.Reader) error) error) *Store {
	s := &Store{read: read, owners: indexAddresses(nil)}
	s.published.Store(&publication{head: &Head{}, outdated: make(chan struct{})})
	return s
}

// Load implements raftlog.Machine.
func (s *Store) Load(r raftlog.Reader) error {
	var head Head
	missed, err := head.loadChain(r)
	if err := errors.Join(err, load(r, keySetup, &head.Setup), load(r, keyMetricConfigs, &head.MetricConfigs), load(r, keyPolicy, &head.Policy), load(r, keyRelays, &head.Relays)); err != nil {
		return err
	}
	if err := head.recoverLateChain(r); err != nil {
		return err
	}
	owners, err := head.loadLines(r)
	if err != nil {
		return err
	}
	s.lastRead.Store(nil)
	s.journal.forget()
	if head.advanceFinal(); head.Pending {
		decided, served, err := head.pendingDecision(r)
		if err != nil {
			return err
		}
		if set := decided.Set; served {
			head.unlabelled = &set
		}
	}
	if head.Renewals, err = loadRenewals(r); err != nil {
		return err
	}
	if head.Sessions, err = loadSessions(r); err != nil {
		return err
	}
	if head.Pins, err = loadPins(r); err != nil {
		return err
	}
	if err := errors.Join(head.loadRevisions(r), load(r, keyTallies, &head.tallies)); err != nil {
		return err
	}
	if err := s.silences.load(r, head.silenceHorizon()); err != nil {
		return err
	}
	bases, err := lastBases(r, head.Last)
	s.head, s.bases, s.missed, s.owners = head, bases, missed, owners
	return errors.Join(err, s.loadPosition(r))
}

// LoadOutline publishes a head that says only which aggregators may be heard. Load must follow.
func (s *Store) LoadOutline(r raftlog.Reader) error {
	renewals, err := loadRenewals(r)
	s.head = Head{Renewals: renewals}
	if err := errors.Join(err, load(r, keySetup, &s.head.Setup)); err != nil {
		return err
	}
	s.Publish()
	return nil
}

// loadLines reads all that grows with the lines. That is nearly all of a start, so it takes two cores.
func (h *Head) loadLines(r raftlog.Reader) (owners addressIndex, _ error) {
	var beside errgroup.Group
	beside.Go(func() (err error) {
		if err := h.loadFacts(r); err != nil {
			return err
		}
		owners = indexAddresses(h.Facts)
		h.Faults, err = loadFaults(r)
		return err
	})
	if err := cmp.Or(h.loadEpochs(r), beside.Wait()); err != nil {
		return owners, err
	}
	if listed := h.takeListed(); h.Facts == nil { // Up to 0.4.0 the epochs held the addresses, and no table was stored.
		h.Facts, h.factsUnstored = listed, listed != nil
		return indexAddresses(listed), nil
	}
	return owners, h.loadLargeEdit(r)
}

// Apply implements raftlog.Machine.
func (s *Store) Apply(tx raftlog.Tx, data []byte) ([]byte, error) {
	command, err := Decode(data)
	if err != nil {
		return nil, err
	}
	c := &change{tx: tx, head: &s.head, bases: &s.bases, missed: &s.missed, owners: &s.owners, silences: &s.silences, journal: &s.journal}
	if s.head.factsUnstored {
		if err := c.storeFacts(); err != nil {
			return nil, err
		}
	}
	result, err := command.apply(c)
	if refusal, ok := errors.AsType[Refusal](err); ok {
		return append([]byte{refused}, refusal...), s.loadPosition(tx)
	}
	return append([]byte{applied}, result...), errors.Join(err, s.loadPosition(tx))
}

// Publish implements raftlog.Machine.
func (s *Store) Publish() {
	head := s.head
	head.ranked = s.Head().ranked.forHead(&head)
	s.silences.letGo(head.silenceHorizon())
	close(s.published.Swap(&publication{head: &head, silences: s.silences, journal: s.journal, position: s.position, outdated: make(chan struct{})}).outdated)
}

// Head returns the state as last published.
func (s *Store) Head() *Head { return s.published.Load().head }

// Watch returns the head, and a channel that is closed when more has been applied.
func (s *Store) Watch() (*Head, <-chan struct{}) {
	p := s.published.Load()
	return p.head, p.outdated
}

// Absent returns why a window has no record, or nil if it has one.
func (h *Head) Absent(window int64) error {
	switch {
	case h.Current == nil || window > h.Last:
		return ErrUndecided
	case window < h.First:
		return ErrUnborn
	case window < h.Oldest:
		return ErrExpired
	case covers(h.Lost, window):
		return ErrLost
	}
	return nil
}

// Record returns a decided window, or the error of Head.Absent. Name its lines
// by the inventory of a Head taken afterwards.
func (s *Store) Record(window int64) (*wire.Record, error) {
	packed, err := s.PackedRecord(window)
	if err != nil {
		return nil, err
	}
	record := packed.Record
	record.Alerts = packed.Alerts.Slice()
	return &record, nil
}

// PackedRecord is Record, for a caller that needs no slice of the alerts.
func (s *Store) PackedRecord(window int64) (*PackedRecord, error) {
	head := s.Head()
	if err := head.Absent(window); err != nil {
		return nil, err
	}
	return view(s, func(r raftlog.Reader) (*PackedRecord, error) {
		return readRecord(r, window, head.Current.Inventory.Len())
	})
}

// Annex returns that of a decided window, or the error of Head.Absent. It leaves the record's other lists encoded.
func (s *Store) Annex(window int64) (wire.Annex, error) {
	head := s.Head()
	if err := head.Absent(window); err != nil {
		return wire.Annex{}, err
	}
	return view(s, func(r raftlog.Reader) (wire.Annex, error) {
		stored, err := loadRecord(r, window)
		if err != nil {
			return wire.Annex{}, err
		}
		return stored.readAnnex(r, head.Current.Inventory.Len())
	})
}

// Summaries visits the records of the windows in [from, to), in order or in
// reverse, until visit returns false. It does not decode their lists.
func (s *Store) Summaries(from, to int64, reverse bool, visit func(wire.Summary) bool) error {
	head := s.Head()
	from, to = max(from, head.Oldest), min(to, head.Last+1)
	if from >= to {
		return nil
	}
	return s.read(func(r raftlog.Reader) error {
		runs, err := runsOf(r, from, to, streamRecords)
		if reverse {
			slices.Reverse(runs)
		}
		for more := true; err == nil && more && len(runs) > 0; runs = runs[1:] {
			err = scanSummaries(r, runs[0].From, runs[0].Through+1, reverse, func(summary wire.Summary) bool {
				more = visit(summary)
				return more
			})
		}
		return err
	})
}
