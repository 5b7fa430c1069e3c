package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/admin"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/relays"
	"github.com/quorvet/quorvet/internal/model/state"
)

const (
	changesPath = "/v1/changes"
	// maxInventoryBytes bounds the JSON of an edit or a change. A change that states its length may have maxFileBytes,
	// which is 40 gzipped bytes for each of 20 million lines.
	maxInventoryBytes = 256 << 20
	maxFileBytes      = 1 << 30
	// adminTimeout allows for a large inventory, or a new aggregator that has a long history to fetch.
	adminTimeout = 4 * time.Minute
)

// Admin is what the administrative routes need of the aggregator. A
// state.Refusal or an admin.Invalid says that nothing was changed.
type Admin interface {
	Change(ctx context.Context, request client.ChangeRequest, mark state.Mark) (client.ChangePlan, error)
	Edit(ctx context.Context, edit client.InventoryEdit, rows admin.Puts, mark state.Mark) (client.InventoryResult, error)
	Progress(ctx context.Context) (client.ChangeProgress, error)
	ChangeMembers(ctx context.Context, step client.Membership, mark state.Mark) error
	FinishRenewals(ctx context.Context, request client.Renewal, mark state.Mark) error
	Backup(ctx context.Context, w io.Writer) error
}

// adminRoutes are the operations that change the fleet, the inventory and the membership.
func (s *server) adminRoutes() []route {
	const get, post = http.MethodGet, http.MethodPost
	return []route{
		{post, changesPath, operators, fresh, s.change},
		{get, changesPath, operators, fresh, s.progress},
		{get, changesPath + "/{epoch}", operators, fresh, s.stagedChange},
		{get, "/v1/committees", operators, fresh, s.committees},
		{post, "/v1/revocations", operators, fresh, s.revoke},
		{post, "/v1/renewals", operators, fresh, s.finishRenewals},
		{post, "/v1/aggregators", operators, fresh, s.changeMembers},
		{get, "/v1/retention", operators, fresh, s.retention},
		{post, "/v1/retention", operators, fresh, s.retain},
		{get, "/v1/backup", operators, fresh, s.backup},
	}
}

// outcome tells a change that was refused from one that may have been made.
func outcome(err error) error {
	if _, invalid := errors.AsType[admin.Invalid](err); invalid {
		return refuse(http.StatusBadRequest, "%v", err)
	}
	if err != nil && !isRefusal(err) {
		return unconfirmed(err)
	}
	return err
}

func (s *server) change(c *call) (any, error) {
	var request client.ChangeRequest
	if c.decode(&request); c.invalid != nil {
		return nil, c.invalid
	}
	ctx, cancel := context.WithTimeout(c.Context(), adminTimeout)
	defer cancel()
	plan, err := s.Admin.Change(ctx, request, s.mark(c, ""))
	if err == nil && plan.Epoch == 0 && !request.DryRun { // Asking for things as they are overtakes an older request too.
		_, err = s.Cluster.Submit(ctx, &state.Touch{Topic: new(state.Stage).Kind()})
	}
	return plan, outcome(err)
}

func (s *server) progress(c *call) (any, error) { return s.Admin.Progress(c.Context()) }

func (s *server) stagedChange(c *call) (any, error) {
	number := c.pathNumber("epoch")
	if c.invalid != nil {
		return nil, c.invalid
	}
	epoch, err := s.Store.EpochHeading(uint64(number))
	if errors.Is(err, state.ErrNoEpoch) {
		absent := refuse(http.StatusNotFound, "%v: it has not been staged, has expired, or was lost in a restore", err)
		next, err := s.Store.EpochAfterSkip(uint64(number))
		if err != nil {
			return nil, err
		}
		absent.Next = int64(next)
		return nil, absent
	} else if err != nil {
		return nil, err
	}
	change := epoch.Change
	return client.StagedChange{
		Epoch: epoch.Number, What: change.What, By: change.By, ReadyWindow: change.Ready, Unfinished: change.Unfinished,
		LearntWindow: change.Learnt, After: change.After, Move: epoch.Edit.Move,
	}, nil
}

func (s *server) committees(c *call) (any, error) {
	head := s.Store.Head()
	var watching []int
	for index, committee := range head.Current.Committees {
		if len(committee.Lines) > 0 {
			watching = append(watching, index)
		}
	}
	return pageUp(c, watching, func(index int) client.Committee {
		committee := head.Current.Committees[index]
		return client.Committee{Index: index, Region: committee.Region, Lines: len(committee.Lines), Members: convert(committee.Members, func(id uint32) client.Member {
			return seated(head, id)
		})}
	})
}

func seated(head *state.Head, id uint32) client.Member {
	collector := head.Current.Collectors[id]
	member := client.Member{Name: collector.Name, Host: collector.Host, Region: collector.Region, State: "seated"}
	switch _, quarantined := head.Quarantined[id]; {
	case head.IsRevoked(principal.Identity{Role: principal.Collector, Name: collector.Name}):
		member.State = "revoked"
	case quarantined:
		member.State = "quarantined"
	case collector.Leaving:
		member.State = "leaving"
	case collector.Doubtful:
		member.State = "doubtful"
	}
	return member
}

func (s *server) revoke(c *call) (any, error) {
	var request client.Revocation
	c.decode(&request, "role", "name")
	role := choice(c, "role", request.Role, principal.Collector, principal.Reader, principal.Responder, principal.Editor, principal.Operator)
	switch {
	case role == "" || request.Name == "" || max(len(request.Name), len(request.Reason)) > 255:
		c.reject("give a role and a name; the name and the reason must each fit in 255 bytes")
	case role != principal.Collector && c.who.Name == request.Name:
		c.reject("a token cannot revoke itself: use another operator's")
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	if role == principal.Collector {
		if err := s.mayRevoke(request); err != nil {
			return nil, err
		}
	}
	c.describe(fmt.Sprintf("revoked %s credentials", role), []string{request.Name}, request.Reason)
	if _, err := s.submit(c, &state.Revoke{Role: role, Name: request.Name, Mark: s.mark(c, request.Reason)}); err != nil {
		return nil, err
	}
	return struct{}{}, outcome(s.Cluster.SaveRevocations(c.Context()))
}

func (s *server) finishRenewals(c *call) (any, error) {
	var request client.Renewal
	if c.decode(&request, "certificates"); len(request.Certificates) == 0 || len(request.Certificates) > client.MaxRenewals {
		c.reject("give from 1 to %d certificates", client.MaxRenewals)
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	c.describe(fmt.Sprintf("ended the old certificates of %d nodes", len(request.Certificates)), nil, "")
	ctx, cancel := context.WithTimeout(c.Context(), 2*submitTimeout)
	defer cancel()
	return struct{}{}, outcome(s.Admin.FinishRenewals(ctx, request, s.mark(c, "")))
}

// mayRevoke refuses a collector that is unknown, or that a committee cannot do without.
func (s *server) mayRevoke(request client.Revocation) error {
	head, known, blinded := s.Store.Head(), false, 0
	for _, active := range []*state.ActiveEpoch{head.Current, head.Next} {
		if active == nil {
			continue
		}
		if id, ok := active.CollectorID(request.Name); ok {
			known, blinded = true, max(blinded, blindedBy(head, active, []uint32{id}, nil))
		}
	}
	if name, isRelay := relays.HeldBy(request.Name); isRelay && !head.ListsRelay(request.Name) {
		return refuse(http.StatusNotFound, "there is no relay %q in the table", name)
	} else if !known && !isRelay {
		return refuse(http.StatusNotFound, "there is no collector %q, or it has retired", request.Name)
	}
	if blinded > request.AcceptBlindLines {
		conflict := refuse(http.StatusConflict, "this would leave %d lines with too few collectors to alert", blinded)
		conflict.BlindLines = blinded
		return conflict
	}
	return nil
}

func (s *server) changeMembers(c *call) (any, error) {
	var step client.Membership
	c.decode(&step, "action", "index")
	if choice(c, "action", step.Action, "add", "promote", "remove", "set-site") == "" || step.Index < 0 || step.Index > 1<<20 {
		c.reject("give an action and an aggregator's index")
	}
	if c.invalid != nil {
		return nil, c.invalid
	}
	ctx, cancel := context.WithTimeout(c.Context(), adminTimeout)
	defer cancel()
	action := strings.Replace(step.Action, "set-site", "set the site of", 1)
	c.describe(strings.TrimSpace(fmt.Sprintf("began to %s aggregator %d %.255s", action, step.Index, strings.TrimSuffix(step.Address+"@"+step.Site, "@"))), nil, "")
	return struct{}{}, outcome(s.Admin.ChangeMembers(ctx, step, s.mark(c, "")))
}

func (s *server) retention(*call) (any, error) {
	return client.Retention{Windows: s.Store.Head().Retention}, nil
}

func (s *server) retain(c *call) (any, error) {
	var request client.Retention
	if c.decode(&request, "windows"); c.invalid != nil {
		return nil, c.invalid
	}
	if c.describe(fmt.Sprintf("set the retention to %d windows", request.Windows), nil, ""); request.Windows == 0 {
		c.describe("lifted the retention", nil, "")
	}
	_, err := s.submit(c, &state.Retain{Windows: request.Windows, Mark: s.mark(c, "")})
	return request, err
}

// backup is recorded first, since a download that is cut short has still shown a part.
func (s *server) backup(c *call) (any, error) {
	s.Cluster.Record(c.Context(), s.act(c, incident.EventDownloaded, "downloaded a backup"))
	return backupStream{s, c}, nil
}

type backupStream struct {
	*server
	call *call
}

func (b backupStream) send(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/octet-stream")
	if err := b.Admin.Backup(b.call.Context(), patientWriter{w}); err != nil {
		b.Logger.Warn("backup failed", "error", err)
		panic(http.ErrAbortHandler) // The reader must not take a part for the whole.
	}
}
