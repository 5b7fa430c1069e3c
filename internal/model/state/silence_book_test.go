package state_test

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/aggregator/incidents/incidentstest"
	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheSilencesInMemoryAreThoseOnDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random := incidentstest.New(t), rand.New(rand.NewPCG(1, 76))
		c.Lead()
		for range 60 {
			now, line := time.Now().UTC(), random.Uint32N(4)
			stamp, from := incident.Stamp{By: "ada", At: now}, now.Add(time.Duration(random.IntN(300)-50)*time.Second)
			plan := incident.Plan{Listed: incident.ListOf(line), Every: time.Duration(random.IntN(4)/3) * time.Hour}
			c.Must(t, &state.AddSilence{Silence: incident.Silence{From: from, Until: from.Add(5 * time.Minute), Created: stamp, Plan: plan}})
			if listed := must.Get(c.Silences()); random.IntN(3) == 0 {
				c.Must(t, &state.LiftSilence{ID: listed[random.IntN(len(listed))].ID, Stamp: stamp})
			}
			c.Play(random.IntN(15))
			stored := must.Get(c.Restarted(t).Silences())
			if held := must.Get(c.Silences()); !reflect.DeepEqual(held, stored) {
				t.Fatalf("it holds %+v, and has stored %+v", held, stored)
			}
			for range 5 {
				at, inventory := time.Now().Add(time.Duration(random.IntN(600)-300)*time.Second), c.Head().Current.Inventory
				want := incident.IndexSilences(incident.InForce(stored, at)).Cover(lineset.SetOf(line), inventory, nil)
				if got := must.Get(c.SilencesInForce(at)).Cover(lineset.SetOf(line), inventory, nil); got != want {
					t.Fatalf("at %v line %d is under %+v, want %+v", at, line, got, want)
				}
			}
		}
	})
}

func TestNobodyReadsASilenceThatIsLongOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := incidentstest.New(t)
		c.Lead()
		c.Must(t, &state.AddSilence{Silence: incident.Silence{Until: time.Now().Add(time.Minute)}})
		c.Play(2*incident.SilenceMemory + 10)
		c.AlterKey(string(binary.BigEndian.AppendUint64([]byte("incident/s/"), 1)), func([]byte) []byte { return []byte("unreadable") })
		if _, err := c.Silence(1); err == nil {
			t.Error("it is still in memory")
		}
		c.Play(2, incidentstest.Lines(48, 48, 1)...)
		if live, _, err := c.Incidents(state.IncidentQuery{Now: time.Now()}); len(live) != 1 || err != nil {
			t.Errorf("the incidents are %v: %v", live, err)
		}
	})
}

func TestADailySilenceIsARepeatOnlyAtItsTimeOfDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := incidentstest.New(t), time.Now()
		request := func(after time.Duration) *state.AddSilence {
			at := began.Add(after)
			return &state.AddSilence{Silence: incident.Silence{
				From: at, Until: at.Add(10 * time.Minute), Created: incident.Stamp{By: "ada", At: at}, Plan: incident.Plan{Every: 24 * time.Hour},
			}}
		}
		for _, step := range []struct {
			after time.Duration
			want  int
		}{{0, 1}, {20 * time.Second, 1}, {5 * time.Minute, 2}, {12 * time.Hour, 3}, {24*time.Hour - time.Second, 3}, {36*time.Hour + time.Second, 3}, {37 * time.Hour, 4}} {
			// Two attempts are on their way at once.
			first, second := request(step.after), request(step.after+time.Second)
			if c.Repeated(first) == nil && c.Repeated(second) == nil {
				c.Must(t, first, second)
			}
			if got := len(must.Get(c.Silences())); got != step.want {
				t.Fatalf("after %v there are %d silences, want %d", step.after, got, step.want)
			}
		}
	})
}
