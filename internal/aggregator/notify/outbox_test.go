package notify

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The leader ends nothing of an incident until its plan has stopped changing.
func TestAPlanComesToRestWhateverAlertmanagersReport(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	maybe := func() bool { return random.IntN(2) == 0 }
	for range 5000 {
		p := planner{head: new(state.Head), now: time.Unix(100, 0), awaits: true}
		s := &standing{ID: 1, Kind: incident.Fault, State: incident.Open, Severity: incident.Critical}
		notices := p.plan(nil, s, nil)
		page := noticeLabels("", s.ID, notices[0])
		some := func() map[labels]bool { return map[labels]bool{page: maybe()} }
		settled := func() map[labels]time.Time {
			if maybe() {
				return map[labels]time.Time{page: notices[0].Until}
			}
			return nil
		}
		for range 3 {
			s.taken, p.contact = maybe(), contact{connecting: maybe(), turnedAway: some()}
			for _, run := range []string{"a", "b", "c"} {
				if maybe() {
					p.reports = append(p.reports, report{run: run, taken: some(), notified: some(), outlived: settled(), dropped: some(), reach: map[labels]reach{page: {maybe(), maybe()}}})
				}
			}
			notices = planToRest(t, &p, s, notices)
		}
	}
}

func planToRest(t *testing.T, p *planner, s *standing, stored []state.Notice) []state.Notice {
	t.Helper()
	for range 10 {
		planned := p.plan(nil, s, stored)
		if reflect.DeepEqual(planned, stored) {
			return stored
		}
		stored = nil
		if err := json.Unmarshal(must.Get(json.Marshal(planned)), &stored); err != nil {
			t.Fatal(err)
		}
	}
	t.Fatalf("%+v keep changing after %+v", stored, p.contact)
	return nil
}

func TestNoticesThatDifferInAnyFieldAreNotTheSame(t *testing.T) {
	others := map[reflect.Kind]any{
		reflect.String: "x", reflect.Bool: true, reflect.Int: 1, reflect.Int64: 1, reflect.Uint64: 1,
		reflect.Map: map[string]string{"a": "b"}, reflect.Slice: []string{"a"}, reflect.Struct: time.Unix(1, 0),
	}
	for field := range reflect.TypeFor[state.Notice]().Fields() {
		var changed state.Notice
		reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(others[field.Type.Kind()]).Convert(field.Type))
		if sameNotice(changed, state.Notice{}) || !sameNotice(changed, changed) {
			t.Errorf("%s is not compared", field.Name)
		}
	}
}
