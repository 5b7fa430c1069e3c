package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// answering stages every change as epoch 5, and then gives one progress, and one answer to dry runs.
// Its epochs are those given, and the one that the progress tells of.
func answering(t *testing.T, progress client.ChangeProgress, left client.ChangePlan, between ...client.StagedChange) terminal {
	c := terminal{apitest.New(t, apitest.Options{Replicas: 1, Wrap: func(api http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request client.ChangeRequest
			switch {
			case r.URL.Path != "/v1/changes":
				api.ServeHTTP(w, r)
			case r.Method == http.MethodGet:
				must.Do(json.NewEncoder(w).Encode(progress))
			case json.NewDecoder(r.Body).Decode(&request) == nil && request.DryRun:
				must.Do(json.NewEncoder(w).Encode(left))
			default:
				must.Do(json.NewEncoder(w).Encode(client.ChangePlan{Epoch: 5, Steps: 1, ChangedLines: map[bool][]string{true: {"new"}}[request.ListLines]}))
			}
		})
	}}), t}
	latest := client.StagedChange{Epoch: max(progress.Epoch, progress.Staged), What: progress.What, By: progress.By}
	stage(c.Cluster, slices.Concat([]client.StagedChange{{Epoch: min(5, latest.Epoch-1)}}, between, []client.StagedChange{latest})...)
	return c
}

// stage commits epochs that change nothing.
func stage(c *apitest.Cluster, changes ...client.StagedChange) {
	for _, change := range changes {
		epoch := placement.Cancel(c.Head().Current.Epoch, nil)
		epoch.Number, epoch.Change = change.Epoch, placement.Change{What: change.What, By: change.By, Ready: change.ReadyWindow, Unfinished: change.Unfinished, After: change.After}
		epoch.Edit.Move = change.Move
		c.Commit(&state.Stage{Epoch: must.Get(epoch.MarshalBinary()), After: 1})
	}
}

func TestAWaitSucceedsThoughALaterChangeAddedLines(t *testing.T) {
	list := filepath.Join(t.TempDir(), "lines.csv")
	must.Do(os.WriteFile(list, []byte("line\nnew\n"), 0o600))
	c := answering(t, client.ChangeProgress{Epoch: 6, Done: true, What: "lines"}, client.ChangePlan{ChangedLines: []string{"later"}})
	c.expect("apply "+c.Dir+" --wait --lines "+list, "", "Staged as epoch 5")
}

func TestAWaitFailsOnlyIfOneOfItsOwnLinesDiffers(t *testing.T) {
	own := client.ChangePlan{Epoch: 5, LinesRetired: client.Names{Count: 200}}
	for i := range own.LinesRetired.Count {
		own.ChangedLines = append(own.ChangedLines, fmt.Sprint("old-", i))
	}
	for name, fails := range map[string]bool{"other": false, "old-150": true} {
		one := client.Names{Count: 1, First: []string{name}}
		for _, left := range []client.ChangePlan{{LinesAdded: one}, {LinesRetired: one}, {LinesRewired: one}} {
			left.ChangedLines = one.First
			c := answering(t, client.ChangeProgress{Epoch: 6, Done: true, What: "lines"}, left)
			if err := awaitOwnChange(t.Context(), c.Client(principal.Operator), client.ChangeRequest{Lines: []byte("line\na\n")}, own); (err != nil) != fails {
				t.Errorf("with the line %s, got %v", name, err)
			}
		}
	}
}

// Epoch 5 took effect, and then 6 was staged and cancelled.
func TestAWaitThatSleepsThroughALaterCancelSucceeds(t *testing.T) {
	c := answering(t, client.ChangeProgress{Epoch: 7, Done: true, What: "cancel", By: "ana"}, client.ChangePlan{}, client.StagedChange{Epoch: 6, What: "collectors", After: 5})
	if err := awaitOwnChange(t.Context(), c.Client(principal.Operator), client.ChangeRequest{Rotate: true}, client.ChangePlan{Epoch: 5}); err != nil {
		t.Error(err)
	}
}

func TestAWaitIsNotEndedByAnEditThatOvertakesItsMove(t *testing.T) {
	c := apitest.New(t, apitest.Options{Replicas: 1})
	stage(c, client.StagedChange{Epoch: 2, What: "collectors", After: 1},
		client.StagedChange{Epoch: 3, What: "lines", Move: 1}, client.StagedChange{Epoch: 4, What: "collectors", After: 1, Move: 2})
	trail := changeTrail{cluster: c.Client(principal.Operator), own: 2, cancellable: true}
	for _, progress := range []client.ChangeProgress{{Epoch: 3, Staged: 4}, {Epoch: 4, Done: true}} {
		if done, err := trail.follow(t.Context(), progress); done != progress.Done || err != nil {
			t.Errorf("in epoch %d, got %v, %v", progress.Epoch, done, err)
		}
	}
}

// Epoch 3 is the change's last step. An edit that calls for a further move comes during its warm-up.
func TestAWaitEndsThoughAnEditCallsForAnotherMove(t *testing.T) {
	c := apitest.New(t, apitest.Options{Replicas: 1})
	stage(c, client.StagedChange{Epoch: 2, After: 1, Unfinished: true}, client.StagedChange{Epoch: 3, After: 2},
		client.StagedChange{Epoch: 4, After: 1, Move: 2, Unfinished: true}, client.StagedChange{Epoch: 5, After: 2, Move: 3, Unfinished: true})
	trail := changeTrail{cluster: c.Client(principal.Operator), own: 2, cancellable: true}
	for _, progress := range []client.ChangeProgress{{Epoch: 2, Staged: 3}, {Epoch: 4, Staged: 5}, {Epoch: 5}} {
		if done, err := trail.follow(t.Context(), progress); done != (progress.Epoch == 5) || err != nil {
			t.Errorf("in epoch %d, got %v, %v", progress.Epoch, done, err)
		}
	}
}

func TestAWaitFailsIfALaterChangeDroppedItsNewCollector(t *testing.T) {
	for refusal, dropped := range map[string]bool{`collector "new" is not enrolled, or is already leaving`: true, "too few collectors would be left": false} {
		c := apitest.New(t, apitest.Options{Replicas: 1, Wrap: func(api http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path != "/v1/changes":
					api.ServeHTTP(w, r)
				case r.Method == http.MethodGet:
					must.Do(json.NewEncoder(w).Encode(client.ChangeProgress{Epoch: 3, Done: true}))
				default:
					w.WriteHeader(http.StatusBadRequest)
					must.Do(json.NewEncoder(w).Encode(client.Error{Message: refusal}))
				}
			})
		}})
		stage(c, client.StagedChange{Epoch: 2, What: "collectors"}, client.StagedChange{Epoch: 3, What: "collectors"})
		request := client.ChangeRequest{Enrol: []client.Enrolment{{Name: "new", Replaces: "old"}}}
		err := awaitOwnChange(t.Context(), c.Client(principal.Operator), request, client.ChangePlan{Epoch: 2, Enrolled: []string{"new"}})
		if (err != nil) != dropped || dropped && !strings.Contains(err.Error(), "a later change") {
			t.Errorf("after %q, got %v", refusal, err)
		}
	}
}

// The change was cancelled, and some lines were added, between two of its questions.
func TestAWaitSeesACancelThatAnotherChangeFollows(t *testing.T) {
	c := answering(t, client.ChangeProgress{Epoch: 7, Done: true, What: "lines"}, client.ChangePlan{Epoch: 8, Steps: 1},
		client.StagedChange{Epoch: 6, What: "cancel", By: "ana"})
	cluster := c.Client(principal.Operator)
	err := awaitOwnChange(t.Context(), cluster, client.ChangeRequest{PerLine: 9}, client.ChangePlan{Epoch: 5})
	if err == nil || !strings.Contains(err.Error(), "ana cancelled") {
		t.Errorf("got %v", err)
	}
}

func TestAWaitFailsIfItsChangeWasDropped(t *testing.T) {
	list := filepath.Join(t.TempDir(), "lines.csv")
	must.Do(os.WriteFile(list, []byte("line\nnew\n"), 0o600))
	for want, end := range map[string]struct {
		progress client.ChangeProgress
		left     []string
	}{
		"Staged as epoch 5":         {client.ChangeProgress{Epoch: 6, Done: true, What: "lines"}, nil},
		"error: ana cancelled":      {client.ChangeProgress{Epoch: 4, Staged: 6, What: "cancel", By: "ana"}, nil},
		"error: the change is gone": {client.ChangeProgress{Epoch: 4, Done: true}, nil},
		"error: a later change":     {client.ChangeProgress{Epoch: 6, Done: true, What: "lines"}, []string{"new"}},
	} {
		c := answering(t, end.progress, client.ChangePlan{ChangedLines: end.left})
		c.expect("apply "+c.Dir+" --wait --lines "+list, "", want)
	}
}

func TestACancelFailsAWaitOnlyIfItsChangeHadStepsLeft(t *testing.T) {
	for _, unfinished := range []bool{false, true} {
		c := apitest.New(t, apitest.Options{Replicas: 1})
		stage(c, client.StagedChange{Epoch: 2, What: "collectors", Unfinished: unfinished},
			client.StagedChange{Epoch: 3, What: "lines"}, client.StagedChange{Epoch: 4, What: "cancel"})
		trail := changeTrail{cluster: c.Client(principal.Operator), own: 2, cancellable: true}
		if done, err := trail.follow(t.Context(), client.ChangeProgress{Epoch: 2, Staged: 4, What: "cancel"}); done == unfinished || (err != nil) != unfinished {
			t.Errorf("with steps left %v, got %v, %v", unfinished, done, err)
		}
	}
}

func TestAWaitTellsItsEpochsFromThoseOfARestoredCluster(t *testing.T) {
	own, step := client.StagedChange{Epoch: 2, What: "rotation", ReadyWindow: 40}, client.StagedChange{Epoch: 3, What: "rotation", ReadyWindow: 90}
	holding := func(epochs ...client.StagedChange) *client.Client {
		c := apitest.New(t, apitest.Options{Replicas: 1})
		stage(c, epochs...)
		return c.Client(principal.Operator)
	}
	for name, restored := range map[string]struct {
		epochs []client.StagedChange
		want   string
	}{
		"nothing was undone":     {[]client.StagedChange{own, step}, "<nil>"},
		"a step was undone":      {[]client.StagedChange{own}, "<nil>"},
		"a step was taken again": {[]client.StagedChange{own, {Epoch: 3, What: "rotation", ReadyWindow: 200}}, "<nil>"},
		"it was then cancelled":  {[]client.StagedChange{own, {Epoch: 3, What: "cancel", By: "ana"}, {Epoch: 4, What: "lines"}}, "ana cancelled"},
		"another has its number": {[]client.StagedChange{{Epoch: 2, What: "lines", ReadyWindow: 200}}, "the change is gone"},
		"an epoch is not kept":   {[]client.StagedChange{{Epoch: 4, What: "lines"}}, "could not be checked: there is no epoch 3"},
	} {
		trail := changeTrail{cluster: holding(own, step), own: own.Epoch, cancellable: true}
		must.Get(trail.follow(t.Context(), client.ChangeProgress{Epoch: 1, Staged: step.Epoch}))
		trail.cluster = holding(restored.epochs...)
		progress := client.ChangeProgress{Epoch: 1, Staged: restored.epochs[len(restored.epochs)-1].Epoch}
		if done, err := trail.follow(t.Context(), progress); done || !strings.Contains(fmt.Sprint(err), restored.want) {
			t.Errorf("%s: got %v, %v", name, done, err)
		}
	}
}

func TestAWaitDoesNotPrintItsProgressAgainForEachEdit(t *testing.T) {
	after := func(edits uint64) client.ChangeProgress {
		return client.ChangeProgress{What: "lines", Epoch: edits, Staged: edits + 1, FirstWindow: int64(100 + edits), LearntAt: time.Unix(int64(60*edits), 0)}
	}
	first, later := after(1), after(2)
	if gist(first) != gist(later) {
		t.Errorf("an edit turns\n%sinto\n%s", gist(first), gist(later))
	}
	if later.LearntAt = (time.Time{}); gist(first) == gist(later) {
		t.Error("the end of the warm-up is no news")
	}
}

// The backup has epoch 2, and the restore undid epoch 3.
func TestAWaitPassesTheEpochsThatARestoreSkips(t *testing.T) {
	c := apitest.New(t, apitest.Options{Replicas: 1})
	stage(c, client.StagedChange{Epoch: 2, What: "rotation", Unfinished: true})
	c.Commit(&state.Restore{}, &state.Resume{NowMS: time.Now().UnixMilli()})
	last := c.Head().NextNumber()
	stage(c, client.StagedChange{Epoch: last, What: "rotation"})
	for own, want := range map[uint64]error{2: nil, 3: errChangeGone} {
		trail := changeTrail{cluster: c.Client(principal.Operator), own: own}
		if done, err := trail.follow(t.Context(), client.ChangeProgress{Epoch: last, Done: true}); done != (want == nil) || !errors.Is(err, want) {
			t.Errorf("the wait for epoch %d gives %v, %v", own, done, err)
		}
	}
}
