package notify

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
)

// Releases up to 0.4.0 had no outbox, and kept each acknowledgement as a silence in Alertmanager. This file migrates both.

// lastPage is the longest that those releases went on firing an acknowledged alert after its incident's end, with Alertmanager's defaults.
const lastPage = 6 * time.Minute

// formerNotices returns the alerts that such a release had sent for an incident, by the time that it stopped.
// They have no witness, so one that is over fires before it ends.
func formerNotices(i *standing, stopped time.Time) []state.Notice {
	n := state.Notice{
		Name: names[i.Kind], Severity: i.Severity, Region: i.firstRegion, Number: int64(i.Repages) + 1,
		State: state.NoticeFiring, From: i.Opened, Repages: i.Repages,
	}
	switch {
	case i.held: // It has only just opened.
		return nil
	case i.Muted.By != 0:
		n.State, n.Until = state.NoticeEnded, slices.MaxFunc([]time.Time{i.Muted.Since, i.Opened}, time.Time.Compare)
	case i.State.Live():
	case i.acknowledged && stopped.Sub(i.Ended) < lastPage:
		n.State, n.Until = state.NoticeEnding, i.Ended
	default:
		n.State, n.Until = state.NoticeEnded, i.Ended
	}
	return []state.Notice{n}
}

// muteFormer mutes an incident that silences cover, unless it has been sent since the upgrade. Releases up to
// 0.3.0 did not store that, and it would page if the notifier started before the tracker.
func (n *Notifier) muteFormer(s *standing, outbox state.Outbox) (*standing, error) {
	notices := outbox.Notices[s.ID]
	former := outbox.Revision == 0 || len(notices) == 1 && notices[0].State == state.NoticeEnded && !notices[0].Followed
	if !former || !s.State.Live() || s.Muted.By != 0 {
		return s, nil
	}
	latest, err := n.Store.Incident(s.ID, n.Now())
	if err != nil || latest.SilencedBy == 0 {
		return s, err
	}
	latest.Muted.By = latest.SilencedBy
	muted := *s
	muted.Muted.By, muted.annotations = latest.SilencedBy, annotationsOf(latest)
	return &muted, nil
}

// succeeded reports whether a run has taken the page that follows one of such a release. It will then pass the former's end on
// with that page. To wait for a witness would send the end by itself, and ring for the new page once more.
func (p *planner) succeeded(r report, s *standing, n state.Notice) bool {
	return !n.Followed && !n.Orphaned && len(n.Witnesses) == 0 && n.State == state.NoticeEnding && slices.ContainsFunc(p.before, func(next state.Notice) bool {
		return next.Severity == n.Severity && next.Name == n.Name && next.Number > n.Number && r.taken[s.labelsOf(p.cluster, &next)]
	})
}

// liftFormerSilences lifts the silences of such a release, under which no end would reach a pager. People's own are never touched.
func (m *manager) liftFormerSilences(ctx context.Context) (lifted bool, err error) {
	type matcher struct{ Name, Value string }
	var silences []struct {
		ID, CreatedBy string
		Matchers      []matcher
		Status        struct{ State string }
	}
	err = m.call(ctx, Request{Method: http.MethodGet, Path: "silences", Filter: m.ownMatcher()}, &silences)
	for _, s := range silences {
		if s.CreatedBy == "quorvet" && s.Status.State != "expired" && slices.Contains(s.Matchers, matcher{"cluster", m.cluster}) {
			failed := m.call(ctx, Request{Method: http.MethodDelete, Path: "silence/" + s.ID}, nil)
			lifted, err = lifted || failed == nil, errors.Join(err, failed)
		}
	}
	return lifted, err
}
