package core

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAFollowerWaitsAsLongAsItsLeaderAsks(t *testing.T) {
	for asked, longer := range map[time.Duration]int{0: 0, 110 * time.Millisecond: 11, time.Second: 100, time.Hour: mostPatienceTicks} {
		leader, follower := elected(t), following(t)
		leader.SetBusy(asked > 0)
		leader.SetPatience(asked)
		leader.wait(leader.Tick, heartbeatTicks, pb.MsgHeartbeat)
		beat := leader.lastBeat()
		follower.fromLeader(&pb.Message{Type: beat.Type, Index: beat.Index, LogTerm: beat.LogTerm})
		follower.receiveEntry(10)
		if follower.wait(follower.Tick, electionTicks+longer-1, pb.MsgPreVote) != 0 || follower.wait(follower.Tick, 1, pb.MsgPreVote) != 1 {
			t.Errorf("asked for %v, it did not stand after %d ticks", asked, electionTicks+longer)
		}
	}
}

func TestAPatientLeaderOutlastsItsFollowersPause(t *testing.T) {
	s := elected(t)
	s.SetPatience(time.Second)
	for beat := range 14 {
		if beats := s.wait(s.Tick, heartbeatTicks, pb.MsgHeartbeat); beats != 1 || !s.leads() {
			t.Fatalf("interval %d has %d heartbeats, and leading is %v", beat, beats, s.leads())
		}
	}
	if s.wait(s.Tick, 2*(quorumTicks+100), pb.MsgHeartbeat); s.leads() {
		t.Fatal("it leads on after a real silence")
	}
}
