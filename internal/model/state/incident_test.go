package state_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

// withIncidents runs a test on three incidents: a resolved port, an open line and an open node.
func withIncidents(t *testing.T, test func(*testing.T, *incidentstest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Lead()
		c.Play(2, incidentstest.Lines(48, 48, 1)...)
		c.Play(40, 5000)
		c.Play(1, append(incidentstest.Lines(960, 960, 1), 5000)...)
		test(t, c)
	})
}

func TestIncidentQueries(t *testing.T) {
	withIncidents(t, func(t *testing.T, c *incidentstest.Cluster) {
		c.Must(t, &state.AddNote{Incident: 2, Note: incident.Note{Text: "A Digger did it"}})
		now := time.Now()
		for name, q := range map[string]struct {
			state.IncidentQuery
			want []incident.ID
			more bool
		}{
			"all":         {state.IncidentQuery{}, []incident.ID{3, 2, 1}, false},
			"first page":  {state.IncidentQuery{Limit: 2}, []incident.ID{3, 2}, true},
			"last page":   {state.IncidentQuery{Limit: 1, Before: 2}, []incident.ID{1}, false},
			"open":        {state.IncidentQuery{States: []incident.State{incident.Open}}, []incident.ID{3, 2}, false},
			"resolved":    {state.IncidentQuery{States: []incident.State{incident.Resolved}}, []incident.ID{1}, false},
			"critical":    {state.IncidentQuery{Severity: incident.Critical}, []incident.ID{3, 1}, false},
			"blind":       {state.IncidentQuery{Kind: incident.Blind}, nil, false},
			"place":       {state.IncidentQuery{Place: incident.Place{Node: "node-5"}}, []incident.ID{2}, false},
			"former line": {state.IncidentQuery{Line: new(uint32(90))}, []incident.ID{1}, false},
			"line's name": {state.IncidentQuery{Search: "line-1500"}, []incident.ID{3}, false},
			"note":        {state.IncidentQuery{Search: "digger"}, []incident.ID{2}, false},
			"lately":      {state.IncidentQuery{From: now.Add(-time.Minute)}, []incident.ID{3, 2}, false},
			"earlier":     {state.IncidentQuery{To: now.Add(-time.Minute)}, []incident.ID{2, 1}, false},
		} {
			page, more, err := c.Incidents(q.IncidentQuery)
			var got []incident.ID
			for _, i := range page {
				got = append(got, i.ID)
			}
			if err != nil || !slices.Equal(got, q.want) || more != q.more {
				t.Errorf("%s: got %v, %v, %v; want %v, %v", name, got, more, err, q.want, q.more)
			}
		}
	})
}

func TestOperatorsActsAreRecordedOnce(t *testing.T) {
	withIncidents(t, func(t *testing.T, c *incidentstest.Cluster) {
		before, _ := c.LastEvent()
		ada, bob := incident.Stamp{By: "ada", At: time.Now()}, incident.Stamp{By: "bob", At: time.Now().Add(time.Minute)}
		for _, command := range []state.Command{
			&state.Acknowledge{Incident: 3, Stamp: ada},
			&state.Acknowledge{Incident: 3, Stamp: bob},
			&state.AddNote{Incident: 3, Note: incident.Note{Stamp: bob, Text: "crew sent"}},
			&state.AddSilence{Silence: incident.Silence{Place: incident.Place{Node: "node-1"}, Until: ada.At.Add(time.Hour), Created: ada}},
			&state.LiftSilence{ID: 1, Stamp: bob},
		} {
			c.Must(t, command, command) // A client may send a command again.
		}
		events, err := c.Events(before, 10)
		var got []string
		for n, event := range events {
			if got = append(got, event.By+" "+string(event.Type)); event.Seq != before+uint64(n)+1 {
				t.Errorf("event %d is numbered %d", n, event.Seq)
			}
		}
		if want := []string{"ada acknowledged", "bob noted", "ada silenced", "bob unsilenced"}; err != nil || !slices.Equal(got, want) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
		for at, want := range map[time.Time]uint64{ada.At: 1, bob.At: 0} {
			if i, err := c.Incident(3, at); err != nil || i.SilencedBy != want {
				t.Errorf("at %v: %+v, %v", at, i, err)
			}
		}
	})
}

// The API stamps each attempt anew, and starts a silence of so many seconds from then.
func TestANoteOrASilenceSentAgainIsAddedOnce(t *testing.T) {
	withIncidents(t, func(t *testing.T, c *incidentstest.Cluster) {
		began := time.Now()
		note := func(by string, after time.Duration, text string) state.Command {
			return &state.AddNote{Incident: 3, Note: incident.Note{Stamp: incident.Stamp{By: by, At: began.Add(after)}, Text: text}}
		}
		silence := func(by string, after, length time.Duration) state.Command {
			at := began.Add(after)
			return &state.AddSilence{Silence: incident.Silence{From: at, Until: at.Add(length), Reason: "splicing", Created: incident.Stamp{By: by, At: at}}}
		}
		for n, step := range []struct {
			command state.Command
			adds    uint64
		}{
			{note("ada", 0, "no news"), 1},
			{note("ada", time.Minute, "no news"), 0},
			{note("ada", -time.Second, "no news"), 0}, // The first attempt may commit last.
			{note("bob", time.Minute, "no news"), 1},
			{note("ada", time.Minute, "fixed"), 1},
			{note("ada", time.Hour, "no news"), 1},

			{silence("ada", 0, time.Hour), 1},
			{silence("ada", time.Minute, time.Hour), 0},
			{silence("bob", time.Minute, time.Hour), 1},
			{silence("ada", time.Minute, 2*time.Hour), 1},
			{silence("eve", 0, time.Minute), 1},
			{silence("eve", 50*time.Second, time.Minute), 1}, // This prolongs it.
			{&state.LiftSilence{ID: 1, Stamp: incident.Stamp{By: "ada", At: began.Add(time.Minute)}}, 1},
			{silence("ada", 2*time.Minute, time.Hour), 1},
		} {
			before, _ := c.LastEvent()
			c.Must(t, step.command)
			if after, _ := c.LastEvent(); after-before != step.adds {
				t.Errorf("step %d added %d events, want %d", n, after-before, step.adds)
			}
		}
		if eves := must.Get(c.Silences())[3]; !eves.From.Equal(began) || !eves.Until.Equal(began.Add(110*time.Second)) {
			t.Errorf("the silence that was asked for twice is %+v", eves)
		}
	})
}

func TestASilenceChangesNoAlertSet(t *testing.T) {
	withIncidents(t, func(t *testing.T, c *incidentstest.Cluster) {
		c.Must(t, &state.AddSilence{Silence: incident.Silence{Until: time.Now().Add(time.Hour)}})
		c.Play(1, 9000)
		record, _ := c.Record(c.Head().Last)
		if i, err := c.Incident(4, time.Now()); err != nil || i.SilencedBy != 1 || len(record.Alerts) != 1 {
			t.Errorf("%+v, %v, with alerts %v", i, err, record.Alerts)
		}
	})
}

func TestBadIncidentCommandsAreRefused(t *testing.T) {
	withIncidents(t, func(t *testing.T, c *incidentstest.Cluster) {
		size, last := c.Size(), c.Head().Last
		for _, command := range []state.Command{
			&state.Acknowledge{Incident: 9},
			&state.KeepEvidence{Incident: 9},
			&state.AddNote{Incident: 1, Note: incident.Note{Text: " "}},
			&state.AddNote{Incident: 1, Note: incident.Note{Text: strings.Repeat("x", 5000)}},
			&state.AddSilence{Silence: incident.Silence{From: time.Now(), Until: time.Now()}},
			&state.LiftSilence{ID: 1},
			state.NewTrack(last-1, last, nil), // It is already tracked.
			state.NewTrack(last, last+1, nil), // It is not decided.
		} {
			_, err := c.Commit(command)
			if _, refused := errors.AsType[state.Refusal](err); !refused || c.Size() != size {
				t.Errorf("%T: %v, and %d bytes changed", command, err, c.Size()-size)
			}
		}
	})
}
