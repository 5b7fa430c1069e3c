package core

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// storedLog mirrors what the disk holds, so that Raft never waits for a read.
// It changes only once a write has been reported: see Node.Buffered.
//
// It is compacted by generations: when enough has been applied since the mark,
// all up to the mark is dropped and the mark moves to the end.
type storedLog struct {
	*raft.MemoryStorage
	hard *pb.HardState
	head Head

	keep, keepBytes          int
	mark                     Point
	entriesSince, bytesSince int
}

func newStoredLog(stored Stored, keep, keepBytes int) (*storedLog, error) {
	l := &storedLog{MemoryStorage: raft.NewMemoryStorage(), head: stored.Head, keep: keep, keepBytes: keepBytes, mark: stored.Applied}
	l.hard = &pb.HardState{
		Term:   new(stored.Hard.GetTerm()),
		Vote:   new(stored.Hard.GetVote()),
		Commit: new(max(stored.Hard.GetCommit(), stored.Applied.Index)),
	}
	if stored.Compacted.Index > 0 {
		must(l.ApplySnapshot(snapshotAt(stored.Compacted, Membership{})))
	}
	for i, e := range stored.Entries {
		if want := stored.Compacted.Index + 1 + uint64(i); e.GetIndex() != want {
			return nil, fmt.Errorf("the stored log lacks entry %d", want)
		}
		l.count(e)
	}
	must(l.Append(stored.Entries))
	if last := l.last().Index; last < l.hard.GetCommit() {
		return nil, fmt.Errorf("the stored log ends at %d, before committed entry %d", last, l.hard.GetCommit())
	}
	return l, nil
}

// must stops at an error that only a bug in this package can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func snapshotAt(at Point, membership Membership) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: new(at.Term), Index: new(at.Index), ConfState: membership.confState()}}
}

// InitialState implements raft.Storage.
func (l *storedLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.hard, l.head.Membership.confState(), nil
}

// Snapshot implements raft.Storage. The state itself is fetched apart from Raft.
func (l *storedLog) Snapshot() (*pb.Snapshot, error) {
	return snapshotAt(l.head.Applied, l.head.Membership), nil
}

func (l *storedLog) empty() bool { return l.head.Applied.Index == 0 }

func (l *storedLog) last() Point {
	index, err := l.LastIndex()
	must(err)
	term, err := l.Term(index)
	must(err)
	return Point{Term: term, Index: index}
}

// changes returns the changes of members that are not applied, up to an index.
func (l *storedLog) changes(through uint64) []*pb.Entry {
	if through <= l.head.Applied.Index {
		return nil
	}
	entries, err := l.Entries(l.head.Applied.Index+1, through+1, math.MaxUint64)
	must(err)
	return slices.DeleteFunc(slices.Clone(entries), func(e *pb.Entry) bool { return !isChange(e) })
}

// committedMembership returns the latest membership that the disk knows to be committed.
func (l *storedLog) committedMembership() Membership {
	membership := l.head.Membership
	for _, e := range l.changes(l.hard.GetCommit()) {
		_, membership = decodeChange(e)
	}
	return membership
}

// isExtendedBy says that a write does no more than add commands, move the commit index and drop applied entries.
func (l *storedLog) isExtendedBy(w Write) bool {
	return w.Install == nil && w.polls == nil && !w.endsStretch &&
		(w.Hard == nil || w.Hard.GetTerm() == l.hard.GetTerm() && w.Hard.GetVote() == l.hard.GetVote()) &&
		(len(w.Entries) == 0 || w.Entries[0].GetIndex() == l.last().Index+1) && !slices.ContainsFunc(w.Entries, isChange)
}

func isChange(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange }

func (l *storedLog) record(w Write) {
	if w.Install != nil {
		must(l.ApplySnapshot(snapshotAt(w.Install.Applied, w.Install.Membership)))
		l.head, l.mark = *w.Install, w.Install.Applied
	}
	must(l.Append(w.Entries))
	if w.Hard != nil {
		l.hard = w.Hard
	}
	if first, _ := l.FirstIndex(); w.Compact.Index >= first {
		must(l.Compact(w.Compact.Index))
	}
}

func (l *storedLog) count(e *pb.Entry) {
	l.entriesSince++
	l.bytesSince += len(e.GetData())
}

// applied notes a step, and returns the last entry to drop, if it is time.
func (l *storedLog) applied(s Step) (compact Point) {
	l.count(s.entry)
	if s.Partial {
		return Point{}
	}
	l.head.Applied = s.Point
	if s.Membership != nil {
		l.head.Membership = *s.Membership
	}
	if l.entriesSince >= l.keep || l.bytesSince >= l.keepBytes {
		compact, l.mark = l.mark, s.Point
		l.entriesSince, l.bytesSince = 0, 0
	}
	return compact
}
