package api_test

import (
	"testing"

	"github.com/quorvet/quorvet/internal/aggregator/api"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// On a disk that hangs, it would hold up every handshake, also those for /readyz and the status.
func TestAGreetingReadsNoDisk(t *testing.T) {
	api.Greet(state.NewStore(func(func(raftlog.Reader) error) error {
		t.Error("the store was read")
		return nil
	}))
}
