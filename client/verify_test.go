package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/api/apitest"
	"github.com/quorvet/quorvet/internal/identity"
	"github.com/quorvet/quorvet/internal/state"
)

func withWindows(t *testing.T, count int) *apitest.Cluster {
	c := apitest.New(t, apitest.Options{})
	for range count {
		c.Decide([]uint32{5}, nil)
	}
	return c
}

// verify is told of only the last replica, and must find the others.
func verify(t *testing.T, c *apitest.Cluster, contents int64) *client.Verification {
	t.Helper()
	found, err := c.Client(identity.Reader).Pin(c.Replicas[2].Address).Verify(t.Context(), client.VerifyOptions{Contents: contents})
	if err != nil {
		t.Fatal(err)
	}
	found.Replicas = append(found.Replicas[1:], found.Replicas[0]) // Into the order of their indexes.
	return found
}

func TestVerifyPassesReplicasThatAgree(t *testing.T) {
	if found := verify(t, withWindows(t, 0), 0); found.Err() != nil || found.Windows != 0 {
		t.Errorf("an empty cluster gave %+v", found)
	}
	c := withWindows(t, 10)
	c.Commit(&state.Lose{Through: c.Head().Last + 7})
	for range 6 { // More than one walk of contents takes.
		through := c.Head().Last + state.MaxAbandoned
		c.Commit(&state.Abandon{Through: through, NowMS: c.Head().Schedule.Close(through + 9).UnixMilli()})
	}
	c.Replicas[2].Set(apitest.CutOff)
	c.Decide(nil, nil)
	const windows = 11 + 6*state.MaxAbandoned
	for contents, recomputed := range map[int64]int64{0: windows, 100: 100} {
		found := verify(t, c, contents)
		if found.Err() != nil || found.Windows != windows || found.Recomputed != recomputed ||
			found.Replicas[0].Digest != c.Head().Digest.String() || found.Replicas[2].Windows != windows-1 {
			t.Errorf("contents %d: %+v", contents, found)
		}
	}
}

func TestVerifyNamesTheWindowAndReplicaThatDiffer(t *testing.T) {
	// A stored record has its label at 1, its two digests at 2 and 34, and its latency at 67.
	for _, fault := range []struct {
		what     string
		offset   int
		contents int64
	}{{"label", 1, 1}, {"link", 2, 1}, {"digest", 34, 1}, {"latency", 67, 1}, {"alerted line", -3, 0}, {"e-value", -2, 0}} {
		c := withWindows(t, 100)
		const window = apitest.First + 37
		c.Replicas[1].Alter(window, func(stored []byte) { stored[(fault.offset+len(stored))%len(stored)] ^= 2 })
		found := verify(t, c, fault.contents)
		named := func(p client.ChainProblem) bool { return p.Window == window }
		innocent := func(p client.ChainProblem) bool { return !slices.Equal(p.Replicas, []string{c.Replicas[1].Address}) }
		if found.Err() == nil || !slices.ContainsFunc(found.Problems, named) || slices.ContainsFunc(found.Problems, innocent) {
			t.Errorf("a wrong %s gave %+v", fault.what, found.Problems)
		}
	}
}

func TestVerifyFailsIfAReplicaCannotBeAsked(t *testing.T) {
	c := withWindows(t, 3)
	c.Replicas[0].Kill()
	c.Replicas[1].Set(apitest.Recovering)
	found := verify(t, c, 0)
	if found.Err() == nil || found.Replicas[0].Error == "" || !strings.Contains(found.Replicas[1].Error, "recovering") || found.Replicas[2].Windows != 3 {
		t.Errorf("got %+v", found)
	}
}
