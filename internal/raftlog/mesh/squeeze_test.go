package mesh

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/support/must"
)

func appending(to uint64, pieces ...[]byte) core.Message {
	m := &pb.Message{Type: pb.MsgApp.Enum(), From: new(uint64(1)), To: &to, Term: new(uint64(7)), LogTerm: new(uint64(6)), Index: new(uint64(40)), Commit: new(uint64(39))}
	for i, data := range pieces {
		m.Entries = append(m.Entries, &pb.Entry{Term: new(uint64(7)), Index: new(uint64(41 + i)), Data: data})
	}
	return core.Message{From: 1, To: to, Lineage: 3, Raft: m}
}

// Every entry here has the same term and index, as after a restore, and some differ only in their last byte.
func TestEachFollowerGetsALargeEntryAsItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, leader, follower := rand.New(rand.NewPCG(80, 5)), newCodec(), newCodec()
		var pieces [][]byte
		var values []int
		for range mostKept {
			piece, most := make([]byte, squeezedFrom-1+random.IntN(4)), []int{1, 81, 256}[random.IntN(3)]
			for i := range piece {
				piece[i] = byte(random.IntN(most))
			}
			twin := append([]byte(nil), piece...)
			twin[len(twin)-1]++
			pieces, values = append(pieces, piece, twin), append(values, most, most)
		}
		for try := range 200 {
			at, to := random.IntN(len(pieces)), 2+random.Uint64N(8)
			some := pieces[at:min(len(pieces), at+1+random.IntN(5)/4)]
			sent, want := appending(to, some...), proto.Clone(appending(to, some...).Raft)
			data := must.Get(leader.encode(nil, sent))
			got, err := follower.decode(data, 1, to)
			if err != nil || got.Lineage != sent.Lineage || !proto.Equal(got.Raft, want) || !proto.Equal(sent.Raft, want) {
				t.Fatalf("try %d: the message has changed: %v", try, err)
			}
			shrinks := len(some) == 1 && len(some[0]) >= squeezedFrom && values[at] < 256
			if shrunk := len(data) < len(some[0])*7/8; shrunk != shrinks || leader.kept() > mostKept {
				t.Fatalf("try %d: %d bytes of %d values go as %d, and %d entries are kept", try, len(some[0]), values[at], len(data), leader.kept())
			}
		}
		time.Sleep(keptFor)
		synctest.Wait()
		if leader.kept() > 0 {
			t.Error("entries are kept for good")
		}
	})
}

func TestAnEntryThatExpandsBeyondAnyMessageIsRefused(t *testing.T) {
	c := newCodec()
	if _, err := c.decode(must.Get(c.encode(nil, appending(2, make([]byte, maxMessage+1)))), 1, 2); err == nil {
		t.Error("it was taken")
	}
}

func (c *codec) kept() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.recent)
}
