package api_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestEventsGoOnPastTheNumbersThatARestoreSkips(t *testing.T) {
	c := withIncidents(t)
	operator := c.Client(identity.Operator)
	c.Commit(&state.Restore{}, &state.Resume{NowMS: 1})
	same(t, "before any news", len(all(t, operator.Events(t.Context(), 0))), 2)
	must.Get(operator.Acknowledge(t.Context(), 1))
	same(t, "from the start", len(all(t, operator.Events(t.Context(), 0))), 3)
	same(t, "from the backup's last", len(all(t, operator.Events(t.Context(), 2))), 1)
	same(t, "from one that was lost", len(all(t, operator.Events(t.Context(), 40))), 1)
}

func TestNumbersThatARestoreSkipsHaveNotExpired(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Commit(&state.Restore{}, &state.Resume{NowMS: 1})
	same(t, "after an event that the backup lacks", len(all(t, c.Client(identity.Reader).Events(t.Context(), 1))), 0)
}
