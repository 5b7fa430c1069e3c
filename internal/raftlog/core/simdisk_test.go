package core

import (
	"bytes"
	"hash/crc64"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// image is all that a simulated disk holds at one moment. It is immutable.
type image struct {
	Stored
	// state is the whole state machine: a hash of every command applied.
	state uint64
	// mark names the last write that had to be synced.
	mark mark
}

var stateTable = crc64.MakeTable(crc64.ISO)

func bootstrapImage(members []Member) image {
	first := Point{Term: BootstrapTerm, Index: 1}
	return image{Stored: Stored{
		Head:      Head{Applied: first, Membership: Membership{Index: 1, Members: members}},
		Hard:      &pb.HardState{Term: new(first.Term), Commit: new(first.Index)},
		Compacted: first,
	}}
}

// disk is a crashable disk with one write-ahead log: a power cut leaves it as
// it was after the last sync, or after any later write.
type disk struct {
	// sinceSync begins with the durable image and ends with the current one.
	sinceSync []image
	// backups are earlier images that a careless operator may bring back.
	backups []image
}

func (d *disk) current() image { return d.sinceSync[len(d.sinceSync)-1] }

func (d *disk) put(i image, sync bool) {
	if sync {
		d.sinceSync = d.sinceSync[:0]
	}
	d.sinceSync = append(d.sinceSync, i)
}

func (d *disk) cutPower(r *rand.Rand) {
	d.put(d.sinceSync[r.IntN(len(d.sinceSync))*r.IntN(2)], true)
}

func (i image) holds(p Point) bool {
	if p.Index <= i.Compacted.Index {
		return true
	}
	at := p.Index - i.Compacted.Index - 1
	return at < uint64(len(i.Entries)) && i.Entries[at].GetTerm() == p.Term
}

func (i image) write(w Write, staged image) image {
	if w.Install != nil {
		i.Head, i.state, i.Compacted, i.Entries = *w.Install, staged.state, w.Install.Applied, nil
	}
	if len(w.Entries) > 0 {
		i.Entries = slices.Concat(i.Entries[:w.Entries[0].GetIndex()-i.Compacted.Index-1], w.Entries)
	}
	if w.Hard != nil {
		i.Hard = w.Hard
	}
	if w.Compact.Index > 0 {
		i.Entries, i.Compacted = i.Entries[w.Compact.Index-i.Compacted.Index:], w.Compact
	}
	return i
}

func (i image) apply(s Step) image {
	i.Applied, i.state = s.Point, crc64.Update(i.state, stateTable, bytes.Join(s.Command, nil))
	if s.Membership != nil {
		i.Membership = *s.Membership
	}
	return i
}
