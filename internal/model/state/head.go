package state

import (
	"time"

	"github.com/quorvet/quorvet/internal/model/facts"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/paged"
)

// Head is the part of the state that is held in memory. A Head that a Store
// has returned never changes.
type Head struct {
	Setup
	Chain
	// Current is the epoch of the next window to be decided. It is nil until
	// the cluster's first epoch is active. Its inventory names every line of
	// every record, since ids are never reused.
	Current *ActiveEpoch
	// Next is the move that is staged to follow, or nil.
	Next *ActiveEpoch
	// Faults is nil until TrackFaults, which comes before the first window that this build decides.
	Faults *ActiveFaults
	// Facts has the lines' addresses, ping limits and labels. factsUnstored says that they came from an epoch, and the next command stores them.
	Facts         *facts.Table
	factsUnstored bool
	// secondSlots has the pages of Facts that are stored in theirs.
	secondSlots lineset.Bitmap
	// LargeEdit is the one that is being built, if any.
	LargeEdit *LargeEdit
	// rehearsal is no part of the state. Only commands use it.
	rehearsal *rehearsal
	// revised has each committee's own revisions, and lastRevised the greatest.
	revised     paged.List[Revisions]
	lastRevised uint64
	// Sessions has the people who have signed on.
	Sessions Sessions
	// MetricConfigs has those that operators have set.
	MetricConfigs MetricConfigs
	Policy        Policy
	Relays        Relays
	// tallies is by operator.
	tallies map[string]tally
	// Renewals has the nodes whose renewal was finished.
	Renewals Renewals
	// Pins has the collectors that have joined with a token.
	Pins Pins
	// earlier and folded hold the epochs before Current that have a window after Final, oldest first. See folded.go.
	earlier []*ActiveEpoch
	folded  folds
	// former holds the former epochs that are whole, and folded has the rest too. See former.go.
	former []*ActiveEpoch
	// coming holds the edits after Current, and recent some epochs that are over. Both are oldest first. See timeline.go.
	coming []*ActiveEpoch
	recent []recentEpoch
	// unlabelled is the set of window Last+1, while it awaits its label.
	unlabelled *wire.Set
	// ranked is set when the head is published.
	ranked *rankedOwners
	// bulletins is by committee. Only an excerpt has any. See excerpt.go.
	bulletins map[int]*Bulletin
}

// Setup is what changes seldom.
type Setup struct {
	Cluster  string        `json:"cluster"`
	Schedule wire.Schedule `json:"schedule"`
	// Revision grows whenever every collector's assignment may have changed. See RevisionsOf.
	Revision    uint64       `json:"revision"`
	Aggregators []Aggregator `json:"aggregators"`
	// Sites may also have an aggregator that is about to be added, or has just left.
	Sites placement.Sites `json:"sites,omitempty"`
	// Quarantined is keyed by collector id, and Revoked by role and name.
	Quarantined map[uint32]Mark `json:"quarantined,omitempty"`
	Revoked     map[string]Mark `json:"revoked,omitempty"`
	// Removals has, by id, each aggregator that an operator has asked to remove. Once it is no member, it is revoked.
	Removals map[uint64]Mark `json:"removals,omitempty"`
	// Notices prove the removals and the finished renewals.
	Notices Notices `json:"notices,omitzero"`
	// MemberTurn counts the changes of members that have begun.
	MemberTurn uint64 `json:"member_turn,omitempty"`
	// Accepted holds the recent acceptances, oldest first.
	Accepted []Acceptance `json:"accepted,omitempty"`
	// Retention is how many windows are kept. 0 keeps all.
	Retention int64 `json:"retention,omitempty"`
	// Lost lists the windows that a restore skipped.
	Lost []Span `json:"lost,omitempty"`
	// Restored is set from a Restore until its Resume.
	Restored bool `json:"restored,omitempty"`
	// Lineage is 0 until the cluster is restored from a backup. Each restore draws
	// another, so aggregators whose lineages differ do not share a history.
	Lineage uint64 `json:"lineage,omitempty"`
	// Floor is at least every number that was given out before the last restore. See numbers.go.
	Floor uint64 `json:"floor,omitempty"`
	// KeptRemovals says that the last restore left out the aggregators that had been removed, which 4fb5333 did not.
	KeptRemovals bool `json:"kept_removals,omitempty"`
	// Tenures locates Current and Next in the stream of epochs.
	Tenures [2]Tenure `json:"tenures"`
	// Coming locates Head.coming there.
	Coming []Tenure `json:"coming,omitempty"`
	// MovedAt is the first window of the last move, if Current is an edit.
	MovedAt int64 `json:"moved_at,omitempty"`
	// StrayAnchorsBelow exceeds every id that has anchors and was never issued. See carryAnchors.
	StrayAnchorsBelow int `json:"stray_anchors_below,omitempty"`
	// Checkpointed is the epoch of the last checkpoint, and Differences the bytes that epochs have taken since.
	Checkpointed uint64 `json:"checkpointed,omitempty"`
	Differences  int    `json:"differences,omitempty"`
}

// Chain is what changes with every window.
type Chain struct {
	// First is the cluster's first window, and Oldest the first that has not expired.
	First  int64 `json:"first"`
	Oldest int64 `json:"oldest"`
	// Last is the last window that is decided or lost: First-1 at the start.
	Last int64 `json:"last"`
	// Latest is the last window that has a record, or 0, and Digest is that record's.
	Latest int64       `json:"latest"`
	Digest wire.Digest `json:"digest"`
	// Pending says that the set of window Last+1 is committed, and its label is not.
	Pending bool `json:"pending,omitempty"`
	// Trimmed is the window below which records have been deleted.
	Trimmed int64 `json:"trimmed"`
	// BlindSpent and OffSpent count the lines that records have listed as differences from the newest bases.
	BlindSpent int `json:"blind_spent"`
	OffSpent   int `json:"off_spent,omitempty"`
	// AnnexFrom is the first window that was decided with an annex, or 0. See HasAnnex.
	AnnexFrom int64 `json:"annex_from,omitempty"`
	// Annexed is the last window whose annex is not empty, or 0, and AnnexDigest is that annex's.
	Annexed     int64       `json:"annexed,omitempty"`
	AnnexDigest wire.Digest `json:"annex_digest,omitzero"`

	// Final is the last window up to which every late list and addendum is final or lost. Collectors keep their reports until then.
	Final int64 `json:"final"`
	// Passed is the last window up to which that is so of all but the missed windows. Final <= Passed <= Decided.
	Passed int64 `json:"passed,omitempty"`
	// Open lists the windows that have undecided lines and can still get alerts, ascending. Missed has some of them, and all up to Passed.
	Open   []int64        `json:"open,omitempty"`
	Missed []MissedWindow `json:"missed,omitempty"`
	// Shelves has the missed windows that are in neither of those, ascending.
	Shelves []Shelf `json:"shelves,omitempty"`
	Grace   Grace   `json:"grace,omitzero"`
	// MissedSeq counts the lists of missed windows that have ended.
	MissedSeq uint64 `json:"missed_seq,omitempty"`
	// LateSeq counts the commands that added late alerts.
	LateSeq uint64 `json:"late_seq,omitempty"`
	// LateDigest is that of the last list with undecided lines to end, and LateLast its window.
	LateDigest wire.Digest `json:"late_digest,omitzero"`
	LateLast   int64       `json:"late_last,omitempty"`
	// Earlier locates Head.earlier and Head.folded in the stream of epochs.
	Earlier []Tenure `json:"earlier,omitempty"`
	// Former locates the epochs before those, whose lists of lines a backlog's reports may name.
	Former []FormerTenure `json:"former,omitempty"`
	// Kept lists the lost windows whose sets a restore kept, and LateLost those whose late lists it lost.
	Kept     []Span `json:"kept,omitempty"`
	LateLost []Span `json:"late_lost,omitempty"`
	// LateKept lists those of LateLost that keep the alerts which they had at the backup.
	LateKept []Span `json:"late_kept,omitempty"`
}

// Aggregator is a member of the cluster. Its ID is its index plus one.
type Aggregator struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	// Level is the KnownCommandLevel of the build that listed it, or of an earlier one: see Head.OldestLevel.
	Level    int  `json:"level"`
	NonVoter bool `json:"non_voter,omitempty"`
	// Merger says that it has no log. It is then a NonVoter too.
	Merger bool `json:"merger,omitempty"`
}

// Mark records an operator's act.
type Mark struct {
	By     string `json:"by"`
	AtMS   int64  `json:"at_ms"`
	Reason string `json:"reason,omitempty"`
}

// Span is a range of windows, both ends included.
type Span struct {
	From    int64 `json:"from"`
	Through int64 `json:"through"`
}

// Gathering reports whether an undecided window is in its lull at some time, or about to be.
func (h *Head) Gathering(now time.Time) bool {
	if h.Current == nil { // An empty disk has no schedule yet.
		return false
	}
	lull := h.Schedule.Lull()
	window := h.Schedule.LastClosed(now.Add(lull / 10))
	return window > h.Decided() && now.Before(h.Schedule.Close(window).Add(lull))
}

// Address returns an aggregator's address, or "" if it is not a member.
func (h *Head) Address(id uint64) string {
	for _, a := range h.Aggregators {
		if a.ID == id {
			return a.Address
		}
	}
	return ""
}

// IsRevoked reports whether an identity's credentials must be refused.
func (h *Head) IsRevoked(who principal.Identity) bool {
	for _, role := range RevokedTogether(who.Role) {
		if _, revoked := h.Revoked[RevocationKey(principal.Identity{Role: role, Name: who.Name})]; revoked {
			return true
		}
	}
	return false
}

// RevokedTogether returns the roles that share their names with a role. A token's name is one holder, whatever its role.
func RevokedTogether(role principal.Role) []principal.Role {
	if role == principal.Collector || role == principal.Aggregator {
		return []principal.Role{role}
	}
	return principal.TokenRoles
}

// RevocationKey returns the key of an identity in Revoked.
func RevocationKey(who principal.Identity) string { return string(who.Role) + "/" + who.Name }

// Excluded returns the seats of a committee whose reports count as missing:
// those of quarantined, revoked and retired collectors.
func (h *Head) Excluded(active *ActiveEpoch, committee int) (seats uint64) {
	for seat, id := range active.Committees[committee].Members {
		if h.Excludes(active, id) {
			seats |= 1 << seat
		}
	}
	return seats
}

// Excludes reports whether a collector's word does not count.
func (h *Head) Excludes(active *ActiveEpoch, id uint32) bool {
	if int(id) >= len(active.Collectors) { // A restore has undone its enrolment.
		return true
	}
	collector := active.Collectors[id]
	_, quarantined := h.Quarantined[id]
	return quarantined || collector.Retired ||
		len(h.Revoked) > 0 && h.IsRevoked(principal.Identity{Role: principal.Collector, Name: collector.Name})
}
