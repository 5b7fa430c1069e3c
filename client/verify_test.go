package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The streams that the state keeps its lists in.
const records, undecided, late raftlog.Stream = 1, 4, 5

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
	found, err := c.Client(principal.Reader).Pin(c.Replicas[2].Address).Verify(t.Context(), client.VerifyOptions{Contents: contents})
	if err != nil {
		t.Fatal(err)
	}
	found.Replicas = append(found.Replicas[1:], found.Replicas[0]) // Into the order of their indexes.
	return found
}

func TestVerifyPassesReplicasThatAgree(t *testing.T) {
	lengthy.Test(t)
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
		c.Replicas[1].AlterItem(records, window, func(stored []byte) { stored[(fault.offset+len(stored))%len(stored)] ^= 2 })
		expectBlame(t, verify(t, c, fault.contents), window, c.Replicas[1].Address, fault.what)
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

func TestVerifyCoversUndecidedLinesAndLateLists(t *testing.T) {
	build := func() *apitest.Cluster {
		c := apitest.New(t, apitest.Options{})
		for window := apitest.First; window < apitest.First+9; window += 2 {
			c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{5, 9}, 0), &state.AppendRecord{Window: window})
			if c.Decide(nil, nil); window == apitest.First+8 {
				c.Replicas[2].Set(apitest.CutOff) // It has every record, and not the last list.
			}
			c.Commit(state.NewLate(window, apitest.Alerts([]uint32{5}), true, true))
		}
		return c
	}
	if found := verify(t, build(), 0); found.Err() != nil || found.LateLists != 5 {
		t.Errorf("got %+v", found)
	}
	for _, fault := range []struct {
		what     string
		stream   raftlog.Stream
		offset   int
		contents int64
	}{{"undecided line", undecided, 3, 1}, {"label", late, 1, 1}, {"link", late, 3, 1}, {"e-value", late, -1, 0}} {
		c := build()
		const window = apitest.First + 4
		c.Replicas[1].AlterItem(fault.stream, window, func(stored []byte) { stored[(fault.offset+len(stored))%len(stored)] ^= 2 })
		expectBlame(t, verify(t, c, fault.contents), window, c.Replicas[1].Address, fault.what)
	}
}

func TestVerifySaysFromWhereAnOpenListKeptItFromChecking(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	c.Decide(nil, nil)
	if found := verify(t, c, 0); found.LateThrough != found.Through || found.AddendaThrough != found.Through {
		t.Errorf("with no open list, it got %+v", found)
	}
	c.Commit(state.NewDecide(apitest.First+1, 1, nil, nil, []uint32{5, 9}, 0), &state.AppendRecord{Window: apitest.First + 1})
	c.Decide(nil, nil)
	if found := verify(t, c, 0); found.Err() != nil || found.LateThrough != apitest.First || found.AddendaThrough != apitest.First {
		t.Errorf("got %+v", found)
	}
}

func TestVerifyTellsReplicasApartByAnAddendum(t *testing.T) {
	c := apitest.New(t, apitest.Options{})
	const amended, last = apitest.First + 2, apitest.First + 4
	for window := apitest.First; window <= last; window++ {
		c.Commit(state.NewDecide(window, 1, nil, nil, []uint32{5, 9}, 0), &state.AppendRecord{Window: window})
		c.Commit(state.NewConclude(&state.Extend{Late: *state.NewLate(window, nil, true, false)}, []uint32{0}))
		if window == last {
			c.Replicas[2].Set(apitest.CutOff) // Its last addendum stays open.
		}
		c.Commit(state.NewConclude(&state.Extend{Late: *state.NewLate(window, apitest.Alerts([]uint32{5}), true, false)}, nil))
	}
	if found := verify(t, c, 1); found.Err() != nil {
		t.Errorf("got %+v", found)
	}
	c.Replicas[1].AlterKey(binary.BigEndian.AppendUint64([]byte("late/"), uint64(amended)), func(stored []byte) { stored[len(stored)-1] ^= 2 })
	expectBlame(t, verify(t, c, 1), amended, c.Replicas[1].Address, "addendum")
}

func expectBlame(t *testing.T, found *client.Verification, window int64, replica, what string) {
	t.Helper()
	named := func(p client.ChainProblem) bool { return p.Window == window }
	innocent := func(p client.ChainProblem) bool { return !slices.Equal(p.Replicas, []string{replica}) }
	if found.Err() == nil || !slices.ContainsFunc(found.Problems, named) || slices.ContainsFunc(found.Problems, innocent) {
		t.Errorf("a wrong %s gave %+v", what, found.Problems)
	}
}

func TestVerifyFailsAReplicaOfWhichItChecksNothing(t *testing.T) {
	c := withWindows(t, 0)
	c.Replicas[1].Set(apitest.CutOff)
	c.Decide(nil, nil)
	if found := verify(t, c, 0); found.Err() == nil || found.Replicas[1].Error == "" || found.Replicas[0].Error != "" {
		t.Errorf("a replica without a window gave %+v", found)
	}
}

func TestVerifyOfTheLastWindowsReachesAReplicaThatIsBehind(t *testing.T) {
	c := withWindows(t, 3)
	c.Replicas[1].Set(apitest.CutOff)
	for range 5 {
		c.Decide(nil, nil)
	}
	c.Replicas[1].AlterItem(records, apitest.First+2, func(stored []byte) { stored[34] ^= 2 })
	if found, err := c.Client(principal.Reader).Verify(t.Context(), client.VerifyOptions{Last: 2}); err != nil || found.Err() == nil {
		t.Errorf("got %+v, %v", found, err)
	}
}

func TestVerifyPassesOverAnOldAddressAndNoMember(t *testing.T) {
	c := withWindows(t, 3)
	const old, alias = "old:7400", "alias:7400"
	access := must.Get(folder.LoadClient(c.Dir, principal.Reader))
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == old {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, network, strings.Replace(address, alias, c.Replicas[1].Address, 1))
	}
	reader := must.Get(client.New(client.Config{Addresses: []string{old, alias, c.Replicas[0].Address}, CA: access.CA, Token: access.Token, Dial: dial}))
	defer reader.Close()
	if found := must.Get(reader.Verify(t.Context(), client.VerifyOptions{})); found.Err() != nil || len(found.Replicas) != 3 || !slices.Equal(found.NotMembers, []string{old}) {
		t.Errorf("got %+v", found)
	}
	c.Replicas[1].Set(apitest.Recovering)
	if found := must.Get(reader.Verify(t.Context(), client.VerifyOptions{})); found.Err() == nil {
		t.Errorf("a member that recovers, and is known by another address, gave %+v", found)
	}
}
