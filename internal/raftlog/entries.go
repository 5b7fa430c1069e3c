package raftlog

import (
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// loadLog reads all that a Node starts from. It does not grow with the history.
func (s *store) loadLog() (core.Stored, error) {
	v := &view{store: s, source: s.db}
	stored := core.Stored{Hard: new(pb.HardState)}
	hard, err := v.get(hardKey)
	err = errors.Join(err, proto.Unmarshal(hard, stored.Hard),
		v.getJSON(headKey, &stored.Head), v.getJSON(compactedKey, &stored.Compacted))
	if err != nil {
		return stored, err
	}
	var decodeErr error
	_, end := span(spaceLog)
	err = v.scan(logKey(stored.Compacted.Index+1), end, false, func(_, value []byte) bool {
		entry := new(pb.Entry)
		decodeErr = proto.Unmarshal(value, entry)
		stored.Entries = append(stored.Entries, entry)
		return decodeErr == nil
	})
	s.lastIndex = stored.Compacted.Index + uint64(len(stored.Entries))
	return stored, errors.Join(err, s.classify(decodeErr))
}

// batchSize returns room for some writes. A batch that has to grow copies itself, and a long copy stalls the process.
func batchSize(writes []core.Write) int {
	const overhead = 256
	size := 4 * overhead
	for _, w := range writes {
		for _, e := range w.Entries {
			size += overhead + len(e.GetData())
		}
	}
	return size
}

// writeLog adds writes to a batch, and commits it.
func (s *store) writeLog(b *pebble.Batch, writes []core.Write, durably bool) error {
	for _, w := range writes {
		if w.Install != nil {
			clearSpace(b, spaceLog)
			setJSON(b, headKey, w.Install)
			setJSON(b, compactedKey, w.Install.Applied)
			s.lastIndex = w.Install.Applied.Index
		}
		s.appendEntries(b, w.Entries)
		if w.Hard != nil {
			setProto(b, hardKey, w.Hard)
		}
		if w.Compact.Index > 0 {
			_ = b.DeleteRange(logKey(0), logKey(w.Compact.Index+1), nil)
			setJSON(b, compactedKey, w.Compact)
		}
	}
	if b.Empty() {
		return b.Close()
	}
	return s.commit(b, durably)
}

func (s *store) appendEntries(b *pebble.Batch, entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	for _, e := range entries {
		setProto(b, logKey(e.GetIndex()), e)
	}
	last := entries[len(entries)-1].GetIndex()
	if last < s.lastIndex {
		_ = b.DeleteRange(logKey(last+1), logKey(s.lastIndex+1), nil)
	}
	s.lastIndex = last
}

// bootstrap stores the first state of a lineage, along with what the batch holds.
func (s *store) bootstrap(b *pebble.Batch, head core.Head, members []Member) error {
	first := core.Point{Term: core.BootstrapTerm, Index: 1}
	head.Applied, head.Membership = first, core.Membership{Index: first.Index, Members: members}
	return s.writeLog(b, []core.Write{{
		Install: &head,
		Hard:    &pb.HardState{Term: new(first.Term), Commit: new(first.Index)},
	}}, true)
}

// setJSON and setProto take only types whose encoding cannot fail.
func setJSON(b *pebble.Batch, key []byte, v any) {
	value, _ := json.Marshal(v)
	_ = b.Set(key, value, nil)
}

func setProto(b *pebble.Batch, key []byte, m proto.Message) {
	value, _ := proto.Marshal(m)
	_ = b.Set(key, value, nil)
}
