package window

import (
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

func TestALeaderIsNotBlamedForTheAgeOfAListThatIsPastItsDeadline(t *testing.T) {
	start := time.Unix(1000, 0)
	for _, c := range []struct{ age, waited, want time.Duration }{
		{wire.Cutoff + 3*time.Second, time.Second, 3 * time.Second}, // A successor could still be in time.
		{time.Minute, time.Second, time.Second},
		{time.Minute, 20 * time.Second, 20 * time.Second},
	} {
		m := moment{start: start, now: start.Add(c.age)}
		began := m.now.Add(-c.waited)
		calling, committing := &tally{phase: open, calledAt: began, unansweredAt: m.now}, &tally{phase: finished}
		if call, commit := calling.unanswered(m, new(lane)), committing.unanswered(m, &lane{busy: true, began: began}); call != c.want || commit != c.want {
			t.Errorf("%+v: its call counts %v, and its commit %v", c, call, commit)
		}
	}
}
