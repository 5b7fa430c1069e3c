package state

import (
	"errors"
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// A merger has no log. Its Head is an excerpt of a replica's, which a Teller (teller.go) keeps up to date.
//
// An excerpt has the Setup, the Chain, the renewals, the pins, the metric configs, the revisions, and the outline of each epoch that takes reports.
// It has no Inventory, Facts, Faults or acceptances. In their place it has a Bulletin for each committee that reports to it.

// ErrExcerpt is the error of any read of a merger's Store.
var ErrExcerpt = errors.New("a merger stores nothing")

// A Bulletin is what a committee's members are told between assignments. Each pair is for Current and Next.
type Bulletin struct {
	Notices [2]wire.ActiveFaults
	// Retargeted has the lines whose facts have changed after the revision Since.
	Since      uint64
	Retargeted [2][]wire.LineFacts
}

// News takes an excerpt from one head to a later one. What is nil has not changed.
type News struct {
	Setup *Setup
	Chain *Chain
	// Decided comes with Chain.
	Decided  int64
	Renewals Renewals
	Pins     Pins
	Outlines []placement.Outline
	// Folds has the epochs that have been folded since, or all if Afresh is set. OldestFold comes with Chain, and is 0 if there is none.
	Folds      []*placement.Fold
	OldestFold uint64
	Revised    map[int]Revisions
	// MetricConfigs has all of them if Reconfigured is set, since gob makes nil of an empty map.
	MetricConfigs MetricConfigs
	Reconfigured  bool
	// Bulletins is by committee. Dropped lists the committees that get no more, and Afresh drops all that it does not have.
	Bulletins map[int]Bulletin
	Dropped   []int
	Afresh    bool
}

// NewExcerpt returns a Store that is empty until it takes News.
func NewExcerpt() *Store {
	return NewStore(func(func(raftlog.Reader) error) error { return ErrExcerpt })
}

// Take publishes the head that some News leads to. After an error the head is as it was.
func (s *Store) Take(news *News) error {
	head := s.head
	if news.Setup != nil {
		head.Setup = *news.Setup
	}
	if news.Chain != nil {
		if head.Chain, head.unlabelled = *news.Chain, nil; news.Decided > head.Last {
			head.unlabelled = &wire.Set{Window: news.Decided}
		}
	}
	head.takeFolds(news)
	if err := head.takeOutlines(news.Outlines); err != nil {
		return err
	}
	if len(news.Renewals) > 0 {
		head.Renewals = head.Renewals.With(news.Renewals)
	}
	head.Pins = head.Pins.With(news.Pins)
	if news.Reconfigured {
		head.MetricConfigs = news.MetricConfigs
	}
	head.revised = head.revised.Fork()
	for committee, r := range news.Revised {
		head.revised.Set(uint32(committee), r)
		head.lastRevised = max(head.lastRevised, r.Latest())
	}
	if news.Afresh {
		head.bulletins = map[int]*Bulletin{}
	} else if len(news.Bulletins)+len(news.Dropped) > 0 {
		head.bulletins = maps.Clone(head.bulletins)
	}
	for committee, bulletin := range news.Bulletins {
		head.bulletins[committee] = &bulletin
	}
	for _, committee := range news.Dropped {
		delete(head.bulletins, committee)
	}
	s.head = head
	s.Publish()
	return nil
}

// takeFolds has h keep folded just the epochs that its voter does.
func (h *Head) takeFolds(news *News) {
	if news.Afresh || news.Chain != nil && news.OldestFold == 0 {
		h.folded = folds{}
	}
	h.folded.dropBefore(news.OldestFold)
	h.folded.add(news.Folds...)
}

// takeOutlines gives h the epochs that its setup and its chain now locate.
func (h *Head) takeOutlines(outlines []placement.Outline) (err error) {
	epochs, loaded := map[uint64]*placement.Epoch{}, map[Tenure]*ActiveEpoch{}
	for active := range h.Listers {
		epochs[0], epochs[active.Number], loaded[active.tenure()] = active.Epoch, active.Epoch, active
	}
	for _, outline := range outlines {
		if epochs[outline.Number], err = outline.Epoch(epochs[outline.Base]); err != nil {
			return err
		}
	}
	known := slices.DeleteFunc(h.formerTenures(), func(t Tenure) bool { return epochs[t.Epoch] == nil })
	for _, tenure := range slices.Concat(known, h.Earlier, h.Tenures[:], h.Coming) {
		switch _, folded := h.folded.find(tenure.Epoch); {
		case tenure.Epoch == 0 || loaded[tenure] != nil || folded:
		case epochs[tenure.Epoch] == nil:
			return ErrNoEpoch
		default:
			if loaded[tenure], err = activeEpoch(epochs[tenure.Epoch], tenure.First); err != nil {
				return err
			}
		}
	}
	h.place(loaded)
	return nil
}

// bulletin returns a committee's, or nil, and the index of Current or Next in its pairs.
func (h *Head) bulletin(active *ActiveEpoch, committee int) (_ *Bulletin, which int) {
	if active == h.Next {
		which = 1
	}
	return h.bulletins[committee], which
}

// Retargeted returns the facts that have changed after a revision, for a committee's lines in Current or Next.
// An excerpt remembers only the latest changes. It then returns a later revision, after which the list is complete.
func (h *Head) Retargeted(active *ActiveEpoch, committee int, after uint64) (lines []wire.LineFacts, since uint64) {
	if bulletin, which := h.bulletin(active, committee); bulletin != nil {
		return bulletin.Retargeted[which], max(after, bulletin.Since)
	} else if active.Inventory == nil {
		return nil, max(after, h.CommitteeRevisions(committee).Facts)
	}
	known := h.Facts.Scanning()
	changed := known.RetargetedSince(after, active.Committees[committee].Lines)
	lines = slices.Grow(lines, len(changed))
	for _, line := range changed {
		lines = append(lines, lineFacts(active.Inventory.Name(line), known.Target(line)))
	}
	return lines, after
}

// RetargetedOver reports whether Retargeted returns over so many lines, and reads few more than that.
func (h *Head) RetargetedOver(most int, active *ActiveEpoch, committee int, after uint64) bool {
	if bulletin, which := h.bulletin(active, committee); bulletin != nil {
		return len(bulletin.Retargeted[which]) > most
	}
	known := h.Facts.Scanning()
	for some := range slices.Chunk(active.Committees[committee].Lines, most+1) {
		if most -= len(known.RetargetedSince(after, some)); most < 0 {
			return true
		}
	}
	return false
}

// LineFacts returns what a line's collectors are told of it.
func (h *Head) LineFacts(name string, line uint32) wire.LineFacts {
	return lineFacts(name, h.Facts.Target(line))
}

func lineFacts(name string, target facts.Target) wire.LineFacts {
	return wire.LineFacts{
		Line: name, Address: target.Address.String(), AddressSinceMS: int64(target.Since), PingLimit: target.PingLimit.PerSecond(),
		Displaced: target.Displaced || target.Shared, SharedIP: target.SharedIP,
	}
}
