package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var chainCommands = []func() Command{
	func() Command { return new(Decide) },
	func() Command { return new(AppendRecord) },
	func() Command { return new(SealedRecord) },
	func() Command { return new(Late) },
	func() Command { return new(Defer) },
	func() Command { return new(Miss) },
	func() Command { return new(RankLate) },
	func() Command { return new(Extend) },
	func() Command { return new(Narrow) },
	func() Command { return new(Shelve) },
	func() Command { return new(Unshelve) },
	func() Command { return new(Conclude) },
	func() Command { return new(hiddenDecide) },
	func() Command { return new(timedAppendRecord) },
	func() Command { return new(expiringAppendRecord) },
	func() Command { return new(expiringAbandon) },
	func() Command { return new(Abandon) },
	func() Command { return new(Lose) },
	func() Command { return new(Noop) },
}

// Noop changes nothing. A leader commits it to learn how long a commit takes.
type Noop struct{}

// Kind implements Command.
func (*Noop) Kind() Kind { return 930 }

func (*Noop) apply(*change) ([]byte, error) { return nil, nil }

// AppendRecord labels the pending window and makes its record readable. A proposal
// can commit long after it was made, so only a leader that has seen the set
// committed can say whether that was in time. Its result is the label.
type AppendRecord struct {
	Window int64 `json:"window"`
	// NowMS is the cluster's time at a moment when the set was known to be
	// committed, or to be too late.
	NowMS int64 `json:"now_ms"`
	// Deferred gives that label whatever NowMS is, when this command's own commit cannot be expected by the deadline.
	Deferred bool `json:"deferred,omitempty"`
}

// Kind implements Command.
func (*AppendRecord) Kind() Kind { return 898 }

// expiringAppendRecord is a retired kind of AppendRecord, which expired windows that incidents had yet to follow.
type expiringAppendRecord struct{ AppendRecord }

// Kind implements Command.
func (*expiringAppendRecord) Kind() Kind { return 513 }

func (s *expiringAppendRecord) apply(c *change) ([]byte, error) { return s.append(c, c.expireFinal) }

// timedAppendRecord is the kind before that, which went by NowMS alone.
type timedAppendRecord struct{ expiringAppendRecord }

// Kind implements Command.
func (*timedAppendRecord) Kind() Kind { return 2 }

// Label returns the label that s gives.
func (s *AppendRecord) Label(schedule wire.Schedule) wire.Label {
	return label(schedule, s.Window, s.NowMS, s.Deferred)
}

func label(schedule wire.Schedule, window, nowMS int64, deferred bool) wire.Label {
	if !deferred && latencyMS(schedule, window, nowMS) <= wire.Deadline.Milliseconds() {
		return wire.Published
	}
	return wire.Deferred
}

func latencyMS(schedule wire.Schedule, window, nowMS int64) int64 {
	return max(0, nowMS-schedule.Close(window).UnixMilli())
}

func (s *AppendRecord) apply(c *change) ([]byte, error) { return s.append(c, c.expireTracked) }

func (s *AppendRecord) append(c *change, expire func(window int64) error) ([]byte, error) {
	record, err := s.draft(c.head, c.tx)
	if err != nil {
		return nil, err
	}
	return []byte{byte(record.Status)}, c.extend(record, expire)
}

// draft returns the record that s makes of the pending set, or a Refusal.
func (s *AppendRecord) draft(h *Head, r raftlog.Reader) (*PackedRecord, error) {
	if !h.Pending || s.Window != h.Last+1 {
		return nil, Refusal(fmt.Sprintf("window %d does not wait for its label", s.Window))
	}
	decided, _, err := h.pendingDecision(r)
	if err != nil {
		return nil, err
	}
	if decided.Window != s.Window { // Outside the apply loop, the store may be ahead of h.
		return nil, Refusal(fmt.Sprintf("window %d has its label", s.Window))
	}
	record := h.nextRecord(s.NowMS)
	record.Alerts = decided.alerts
	record.AlertLines, record.BlindLines, record.DegradedLines = decided.AlertLines, decided.BlindLines, decided.DegradedLines
	record.AllBlind = record.BlindLines == h.Current.Inventory.Count()
	if !record.AllBlind {
		record.Blind = decided.blind.IDs()
	}
	record.Status, record.Annex = s.Label(h.Schedule), decided.annex
	return record, nil
}

// Abandon defers the windows up to Through, for whose reports the cluster
// no longer waits, with every line blind. It lets a cluster catch up after a long outage.
type Abandon struct {
	Through int64 `json:"through"`
	NowMS   int64 `json:"now_ms"`
}

// MaxAbandoned is the most windows that one Abandon or Defer may cover.
const MaxAbandoned = 8192

// Kind implements Command.
func (*Abandon) Kind() Kind { return 899 }

// expiringAbandon is the retired kind of Abandon, which expired windows that incidents had yet to follow.
type expiringAbandon struct{ Abandon }

// Kind implements Command.
func (*expiringAbandon) Kind() Kind { return 3 }

func (a *expiringAbandon) apply(c *change) ([]byte, error) { return a.abandon(c, c.expireFinal) }

func (a *Abandon) apply(c *change) ([]byte, error) { return a.abandon(c, c.expireTracked) }

func (a *Abandon) abandon(c *change, expire func(window int64) error) ([]byte, error) {
	h := c.head
	switch {
	case !h.comeNext(a.Through):
		return refuse("the windows up to %d are not the next to be decided", a.Through)
	case label(h.Schedule, a.Through, a.NowMS, false) == wire.Published:
		return refuse("window %d can still be published", a.Through)
	}
	for h.Last < a.Through {
		if err := c.extend(h.nextBlindRecord(a.NowMS), expire); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// comeNext reports whether the windows up to one are the next to be decided, and few enough for one command.
func (h *Head) comeNext(through int64) bool {
	return h.Current != nil && !h.Pending && h.Last < through && through <= h.Last+MaxAbandoned
}

// nextBlindRecord returns the next window's record, as deferred with every line blind.
func (h *Head) nextBlindRecord(nowMS int64) *PackedRecord {
	record, lines := h.nextRecord(nowMS), h.Current.Inventory.Count()
	record.AllBlind, record.BlindLines, record.DegradedLines = true, lines, lines
	return record
}

// Lose marks the undecided windows up to Through as lost. Resume applies
// it, since the cluster that was backed up may have decided them.
type Lose struct {
	Through int64 `json:"through"`
}

// Kind implements Command.
func (*Lose) Kind() Kind { return 4 }

func (l *Lose) apply(c *change) ([]byte, error) {
	h := c.head
	if h.Current == nil || l.Through <= h.Last {
		return refuse("no window up to %d is undecided", l.Through)
	}
	if err := c.loseUnfinished(); err != nil || l.Through == h.Last {
		return nil, err
	}
	return nil, c.lose(l.Through)
}

func (c *change) lose(through int64) error {
	h := c.head
	h.Lost = append(slices.Clip(h.Lost), Span{From: h.Last + 1, Through: through})
	if err := c.advance(through); err != nil {
		return err
	}
	_, err := c.saveSetup()
	return err
}

// nextRecord starts the next window's record, as deferred and empty.
func (h *Head) nextRecord(nowMS int64) *PackedRecord {
	window := h.Last + 1
	return &PackedRecord{Alerts: noAlerts, Record: wire.Record{Summary: wire.Summary{
		Window: window, Epoch: h.Current.Number, Status: wire.Deferred, Previous: h.Digest,
		LatencyMS: latencyMS(h.Schedule, window, nowMS),
	}}}
}

// extend seals a record and adds it to the chain. expire is given the last window that is past the retention.
func (c *change) extend(record *PackedRecord, expire func(window int64) error) error {
	record.link(c.head)
	record.hash(c.head)
	return c.addToChain(record, expire)
}

// addToChain is extend for a record that has its digests.
func (c *change) addToChain(record *PackedRecord, expire func(window int64) error) error {
	h := c.head
	if annex := record.Annex; !annex.Empty() {
		h.Annexed, h.AnnexDigest = record.Window, record.Link.Digest
	}
	c.appendRecord(record)
	if err := c.observe(record); err != nil {
		return err
	}
	h.Latest, h.Digest = record.Window, record.Digest
	if h.Retention > 0 {
		if err := expire(h.Grace.allow(record.Window - h.Retention)); err != nil {
			return err
		}
	}
	if h.Oldest-h.Trimmed >= trimStep {
		if err := c.trimExpired(); err != nil {
			return err
		}
	}
	return c.advance(record.Window)
}

func (c *change) trimExpired() error {
	h := c.head
	h.Trimmed = h.Oldest
	return errors.Join(c.trimMissedLinks(), c.tx.Tidy(func(tx raftlog.Tx) error { return trimRecords(tx, h.Oldest) }))
}

// expireFinal expires the windows up to one, as far as their late lists are final.
func (c *change) expireFinal(window int64) error {
	c.head.Oldest = max(c.head.Oldest, min(window, c.head.Final)+1)
	return nil
}

// expireTracked is expireFinal, but keeps the windows and late alerts that incidents have yet to follow.
func (c *change) expireTracked(window int64) error {
	var tracked int64
	var trackedLate uint64
	if err := errors.Join(load(c.tx, keyTracked, &tracked), load(c.tx, keyTrackedLate, &trackedLate)); err != nil {
		return err
	}
	if tracked == 0 { // A leader tracks a cluster's first window at once.
		return c.expireFinal(window)
	}
	window = min(window, tracked)
	err := c.tx.Items(streamLateNews, trackedLate+1, c.head.LateSeq+1, false, func(_ uint64, news []byte) bool {
		window = min(window, int64(binary.BigEndian.Uint64(news))-1)
		return true
	})
	return errors.Join(err, c.expireFinal(window))
}

// advance moves past a window, and into the next epoch if that starts there.
func (c *change) advance(last int64) error {
	h := c.head
	if h.Pending {
		c.tx.Delete(keyPending)
	}
	h.Last, h.Pending, h.unlabelled = last, false, nil
	c.dropStalledEdit()
	if err := c.closeTallies(); err != nil {
		return err
	}
	if err := c.enterEpoch(); err != nil {
		return err
	}
	h.advanceFinal()
	return c.saveChain()
}
