package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"time"
)

// ChangeRequest asks for a change to the lines, the collectors or their
// placement. Its parts may be combined, except for Cancel.
type ChangeRequest struct {
	// Lines and Collectors are whole inventories as CSV, plain or gzipped.
	// Whatever they leave out is retired.
	Lines      []byte `json:"lines,omitempty"`
	Collectors []byte `json:"collectors,omitempty"`
	// Enrol and Remove edit the list of collectors instead.
	Enrol  []Enrolment `json:"enrol,omitempty"`
	Remove []string    `json:"remove,omitempty"`
	// Trust declares that no collector, new or old, is a liar who left a seat
	// and came back. Without it a committee takes at most one who might be.
	Trust bool `json:"trust,omitempty"`
	// PerLine raises the size of every committee to this.
	PerLine int `json:"per_line,omitempty"`
	// Regroup deals the lines afresh, with each port's on one committee and each node's on few.
	Regroup bool `json:"regroup,omitempty"`
	// Rotate draws every seat again under a new key, in Batch committees at a time.
	Rotate bool `json:"rotate,omitempty"`
	Batch  int  `json:"batch,omitempty"`
	// Evacuate quarantines these committees' members and moves their lines.
	Evacuate []int `json:"evacuate,omitempty"`
	// Force goes ahead although collectors are not ready, or the anchors of faulty lines are not stored.
	Force bool `json:"force,omitempty"`
	// Cancel drops the moves that have not yet taken effect.
	Cancel bool `json:"cancel,omitempty"`

	// WarmUpMS is the least time that collectors get to learn new lines.
	WarmUpMS int64 `json:"warm_up_ms,omitempty"`
	DryRun   bool  `json:"dry_run,omitempty"`
	// AcceptRisks goes ahead with a change whose plan lists risks.
	AcceptRisks bool `json:"accept_risks,omitempty"`
	// ListLines asks for the plan's ChangedLines.
	ListLines bool `json:"list_lines,omitempty"`
}

// Enrolment is a new collector. It inherits the seat of the one that it Replaces, if any.
type Enrolment struct {
	Name     string `json:"name"`
	Host     string `json:"host,omitempty"`
	Replaces string `json:"replaces,omitempty"`
	// Region is where it stands, and Reaches the further regions whose lines it can measure. With
	// neither it has those of the one that it replaces, or else reaches every line. With Reaches alone it has that one's region.
	Region  string   `json:"region,omitempty"`
	Reaches []string `json:"reaches,omitempty"`
}

// Names is a count of things, with the names of the first hundred.
type Names struct {
	Count int      `json:"count"`
	First []string `json:"first,omitempty"`
}

// ChangePlan is what a change does by its last step, with any earlier change
// that is still under way, if no line is held back.
type ChangePlan struct {
	// Epoch is the one with which the change begins, or 0 if nothing was changed.
	Epoch uint64 `json:"epoch"`
	// FirstWindow is the first that has the new list of lines, if any were added, retired or given another place.
	FirstWindow int64 `json:"first_window,omitempty"`
	// Steps is how many epochs the change takes, and WarmUpMS the least warm-up of one that needs it.
	Steps    int   `json:"steps"`
	WarmUpMS int64 `json:"warm_up_ms"`

	LinesAdded   Names `json:"lines_added"`
	LinesRetired Names `json:"lines_retired"`
	// LinesMoved go to another committee, and LinesRewired to another place in the topology or another address or ping limit.
	LinesMoved   Names `json:"lines_moved"`
	LinesRewired Names `json:"lines_rewired"`
	// LinesDisplaced list an address that another line was given later. They are blind until they get one of their own.
	LinesDisplaced Names `json:"lines_displaced"`
	// ChangedLines lists in full those that are added, retired or rewired.
	ChangedLines []string `json:"changed_lines,omitempty"`
	// AlertsAtRisk are faulty, and are evacuated or forced to another committee without
	// their baselines. They stay blind until they improve or are accepted.
	AlertsAtRisk Names `json:"alerts_at_risk"`
	// Enrolled lists in full the collectors that this request adds.
	Enrolled []string `json:"enrolled,omitempty"`
	Retired  Names    `json:"retired"`
	// Skipped are listed collectors that have retired. A name is never enrolled twice.
	Skipped Names `json:"skipped"`
	Seats   int   `json:"seats_changed"`

	// UnknownRegions are named by some collector, but have no lines. They may be misspelt.
	UnknownRegions []string `json:"unknown_regions,omitempty"`

	Committees int `json:"committees"`
	PerLine    int `json:"per_line"`
	Spares     int `json:"spares"`
	// Spreads has, by region, the most seats that one region's collectors will hold in one of its committees.
	Spreads map[string]int `json:"most_seats_from_one_region,omitempty"`
	// Doubtful counts the spares that get no seat only because they are not trusted.
	Doubtful           int      `json:"doubtful_spares"`
	CaptureProbability float64  `json:"capture_probability"`
	Risks              []string `json:"risks,omitempty"`
}

// ChangeProgress says how far the changes under way have come.
type ChangeProgress struct {
	// Epoch is the current one. Done says that no other is to follow.
	Epoch uint64 `json:"epoch"`
	Done  bool   `json:"done"`
	What  string `json:"what,omitempty"`
	By    string `json:"by,omitempty"`
	// LastWindow is the last that was decided.
	LastWindow int64 `json:"last_window,omitempty"`
	// LearntAt is when the lines that were added will have had their warm-up.
	LearntAt time.Time `json:"learnt_at,omitzero"`
	// Staged is the epoch that is warming up, until ReadyAt at least.
	// FirstWindow is set once its start is committed.
	Staged      uint64    `json:"staged,omitempty"`
	ReadyAt     time.Time `json:"ready_at,omitzero"`
	FirstWindow int64     `json:"first_window,omitempty"`
	// WaitingFor are collectors that cannot take their seats yet: they are
	// not running, or get no samples. ColdLines lack verdicts in their new committees.
	WaitingFor Names `json:"waiting_for"`
	ColdLines  Names `json:"cold_lines"`
	// What remains to be done after the current epoch.
	Leaving     Names `json:"leaving"`
	StaleSeats  int   `json:"stale_seats"`
	LinesToMove Names `json:"lines_to_move"`
	// PerLine is the size to which committees are being widened, if they are.
	PerLine int `json:"per_line,omitempty"`
	// Holding are the faulty or blind lines whose baselines it waits for.
	Holding Names `json:"holding"`
}

// StagedChange says why an epoch was staged, whether or not it took effect.
type StagedChange struct {
	Epoch uint64 `json:"epoch"`
	What  string `json:"what,omitempty"`
	By    string `json:"by,omitempty"`
	// Move is set if the epoch only edits the lines. It is the epoch whose seats it keeps.
	Move uint64 `json:"move,omitempty"`
	// After is the latest epoch that was sure to take effect when those seats were staged.
	After uint64 `json:"after,omitempty"`
	// LearntWindow is the one by which the lines that were added have had their warm-up.
	LearntWindow int64 `json:"learnt_window,omitempty"`
	// ReadyWindow is the first after its warm-up.
	ReadyWindow int64 `json:"ready_window,omitempty"`
	// Unfinished says that more steps must follow it.
	Unfinished bool `json:"unfinished,omitempty"`
}

// Committee is one committee of the current epoch. Only operators may see it.
type Committee struct {
	Index   int      `json:"committee"`
	Lines   int      `json:"lines"`
	Members []Member `json:"members"`
	// Region is the one that it serves, if collectors have regions.
	Region string `json:"region,omitempty"`
}

// Member is a collector in a seat.
type Member struct {
	Name   string `json:"name"`
	Host   string `json:"host,omitempty"`
	Region string `json:"region,omitempty"`
	// State is "seated", "doubtful", "leaving", "quarantined" or "revoked".
	State string `json:"state"`
}

// Revocation ends, for good, the credentials of one collector, reader, responder or operator.
type Revocation struct {
	Role   string `json:"role"`
	Name   string `json:"name"`
	Reason string `json:"reason,omitempty"`
	// AcceptBlindLines is how many lines may be left with too few collectors to alert.
	AcceptBlindLines int `json:"accept_blind_lines,omitempty"`
}

// Membership is one step in changing the aggregators. Each is safe to repeat.
type Membership struct {
	// Action is "add" (as a non-voter, at Address), "promote", "remove" or "set-site".
	Action  string `json:"action"`
	Index   int    `json:"index"`
	Address string `json:"address,omitempty"`
	// Site is for "add" and "set-site". It may also follow the address, as HOST:PORT@SITE.
	Site string `json:"site,omitempty"`
	// Merger has "add" add an aggregator that has no log.
	Merger bool `json:"merger,omitempty"`
	// Notice is the root key's signature on a "remove". Only if one voter is left do collectors and readers need it to believe the removal.
	Notice string `json:"notice,omitempty"`
}

// Retention is how many windows are kept. 0 keeps all.
type Retention struct {
	Windows int64 `json:"windows"`
}

// adminPatience allows for a large inventory, or a step that must first take effect.
const adminPatience = 5 * time.Minute

func postSlowly[T any](ctx context.Context, c *Client, path string, change any) (T, error) {
	body, err := json.Marshal(change)
	if err == nil {
		body, err = c.change(ctx, request{method: http.MethodPost, path: path, body: body, wait: adminPatience})
	}
	return decode[T](body, err)
}

// Change plans a change and, unless it is a dry run, starts it. One with risks
// that were not accepted fails with ErrConflict.
func (c *Client) Change(ctx context.Context, change ChangeRequest) (ChangePlan, error) {
	return postSlowly[ChangePlan](ctx, c, "/v1/changes", change)
}

// Progress says how far the changes under way have come.
func (c *Client) Progress(ctx context.Context) (ChangeProgress, error) {
	return decode[ChangeProgress](c.read(ctx, "/v1/changes", adminPatience))
}

// StagedChange returns the change that was staged as an epoch. It fails with ErrNotFound if there is none, or if it has expired.
// If a restore skipped that number, the error's Next is the first later epoch.
func (c *Client) StagedChange(ctx context.Context, epoch uint64) (StagedChange, error) {
	return decode[StagedChange](c.read(ctx, fmt.Sprint("/v1/changes/", epoch), adminPatience))
}

// Finished reports whether the changes that were under way at one progress are done at a later one.
// Unlike [ChangeProgress.Done], it does not wait for the moves that later edits keep calling for.
func (c *Client) Finished(ctx context.Context, then, now ChangeProgress) (bool, error) {
	asked := max(then.Epoch, then.Staged)
	if now.Done || now.Epoch < asked {
		return now.Done, nil
	}
	// A move that was staged as the last step completes all that was asked before it, whatever edits it has taken since.
	move, err := c.StagedChange(ctx, now.Epoch)
	if err == nil && move.Move >= asked {
		move, err = c.StagedChange(ctx, move.Move)
	}
	if errors.Is(err, ErrNotFound) { // It has expired, or a restore has taken it. A later move will tell.
		return false, nil
	}
	return err == nil && move.Move == 0 && !move.Unfinished && now.LastWindow >= move.LearntWindow, err
}

// Committees yields the committees that have lines.
func (c *Client) Committees(ctx context.Context) iter.Seq2[Committee, error] {
	return list[Committee](ctx, c, "/v1/committees", nil)
}

// Revoke refuses an identity from now on.
func (c *Client) Revoke(ctx context.Context, revocation Revocation) error {
	_, err := post[struct{}](ctx, c, "/v1/revocations", revocation)
	return err
}

// Renewal finishes the renewal of some nodes.
type Renewal struct {
	// Certificates are their new ones, each in PEM. A request takes at most MaxRenewals.
	Certificates []string `json:"certificates"`
	// DryRun only checks that it would not be refused.
	DryRun bool `json:"dry_run,omitempty"`
	// SkipJoined passes over collectors that have joined with a token, whose keys no renewal ends. Without it, they are refused.
	SkipJoined bool `json:"skip_joined,omitempty"`
}

// MaxRenewals is how many nodes one Renewal may have. They all connect again at once.
const MaxRenewals = 64

// FinishRenewal refuses, from now on, every certificate of those nodes that is older than the one given. It is safe to repeat.
func (c *Client) FinishRenewal(ctx context.Context, renewal Renewal) error {
	_, err := postSlowly[struct{}](ctx, c, "/v1/renewals", renewal)
	return err
}

// ChangeMembers adds, promotes or removes an aggregator. A promotion waits for it to catch up.
func (c *Client) ChangeMembers(ctx context.Context, step Membership) error {
	_, err := postSlowly[struct{}](ctx, c, "/v1/aggregators", step)
	return err
}

// Retention returns how many windows are kept.
func (c *Client) Retention(ctx context.Context) (Retention, error) {
	return get[Retention](ctx, c, "/v1/retention")
}

// Retain sets how many windows are kept. Older ones are gone for good.
func (c *Client) Retain(ctx context.Context, retention Retention) error {
	_, err := post[Retention](ctx, c, "/v1/retention", retention)
	return err
}

// backupPatience is how long an aggregator may take to begin a backup. It first reads all its keys, and searches round each corrupt block.
// Others are asked meanwhile, and the connection's pings notice one that freezes.
const backupPatience = 10 * time.Minute

// Backup copies the cluster's whole state to w while it runs. With stale, an
// aggregator that has lost its majority gives what it has.
func (c *Client) Backup(ctx context.Context, w io.Writer, stale bool) (int64, error) {
	path := "/v1/backup"
	if stale {
		path += "?stale=true"
	}
	answer, err := c.race(ctx, request{method: http.MethodGet, path: path, wait: backupPatience})
	if err != nil {
		return 0, err
	}
	defer answer.Close()
	answer.patience = c.timeout + time.Minute
	return io.Copy(w, answer)
}
