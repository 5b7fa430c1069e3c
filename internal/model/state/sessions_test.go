package state_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestSessionsAreBoundedAndSurviveARestartButNoRestore(t *testing.T) {
	r := newChain(t, 48)
	open := func(name string, minute int) {
		began := time.Unix(int64(minute)*60, 0).UTC()
		r.Must(t, &state.OpenSession{Key: fmt.Sprint(name, minute), Session: state.Session{Name: name, Role: principal.Reader, Began: began, Expires: began.Add(time.Hour)}})
	}
	want := func(name string, keys ...string) {
		t.Helper()
		for _, head := range []*state.Head{r.Head(), r.Restarted(t).Head()} {
			if got := head.Sessions.Of(name); !slices.Equal(got, keys) {
				t.Fatalf("the sessions of %q are %q, not %q", name, got, keys)
			}
		}
	}
	open("cy", 0)
	published := r.Head()
	var newestFirst []string
	for minute := range state.MostSessions + 3 {
		open("bo", minute)
		open("bo", minute) // An attempt whose answer was lost is repeated.
		newestFirst = slices.Insert(newestFirst, 0, fmt.Sprint("bo", minute))
	}
	want("bo", newestFirst[:state.MostSessions]...)
	want("cy", "cy0")
	if len(published.Sessions) != 1 {
		t.Error("a head changed after it was published")
	}
	open("di", 600)
	want("", "di600")
	r.Must(t, &state.Restore{Lineage: 1})
	want("")
}

func TestSessionsOpenTogetherButALateAttemptReopensNone(t *testing.T) {
	r := newChain(t, 48)
	guard := func(command state.Command) state.Command {
		return must.Get(state.Guard(state.WithPosition(t.Context(), r.Position()), command))
	}
	bo, cy := guard(&state.OpenSession{Key: "bo"}), guard(&state.OpenSession{Key: "cy"})
	r.Must(t, cy, bo)
	r.Must(t, guard(&state.EndSessions{Key: "bo"}))
	if _, err := r.Commit(bo); !errors.Is(err, state.ErrOvertaken) {
		t.Errorf("the late attempt: %v", err)
	}
}
