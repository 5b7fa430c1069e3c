package raftlog

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
)

// When every voter has a corrupt block, none can give a whole copy. But items never change, so a replica can copy
// its own store, and take from its peers the items that it cannot read. It does so while it runs, and then stops
// to add what has changed since. The copy has its log and its votes too, so the swap is no more than a restart.
// Once one replica is whole, the others are repaired from it.

const (
	salvageRetry = 10 * time.Minute
	// salvageBatch is how many bytes are stored at once.
	salvageBatch = 1 << 20
)

var errSalvaged = fmt.Errorf("%w, and a whole copy is ready", ErrDamaged)

// salvage is a copy of a store in the making.
type salvage struct {
	// copied says how far each stream has come.
	copied holdings
	// peers are the replicas to ask, and lineage is theirs.
	peers   []uint64
	lineage uint64
	// ready belongs to the goroutine that owns the node.
	ready bool
}

// advanceSalvage is called while every voter is damaged.
func (r *replica) advanceSalvage(status core.Status) {
	if r.salvage != nil {
		if r.salvage.ready {
			r.stop(errSalvaged)
		}
		return
	}
	s := &salvage{copied: holdings{}, lineage: status.Lineage}
	for _, m := range status.Membership.Members {
		if m.ID != r.raftLog.cfg.ID {
			s.peers = append(s.peers, m.ID)
		}
	}
	r.salvage = s
	r.workers.Go(func() {
		f := r.raftLog.folder
		err := f.fs.RemoveAll(f.path(restoringName))
		if err == nil {
			err = r.store.checkRoomForCopy()
		}
		if err == nil {
			err = r.copyStore(r.life, s)
		}
		if err == nil {
			r.post(func() { s.ready = true })
			return
		}
		err = errors.Join(err, f.fs.RemoveAll(f.path(restoringName)))
		if r.life.Err() == nil {
			r.log.Error("every voter is damaged, and no whole copy could be put together", "error", err)
		}
		select {
		case <-r.life.Done():
		case <-time.After(salvageRetry):
			r.post(func() { r.salvage = nil })
		}
	})
}

// checkRoomForCopy keeps a copy from filling the disk, which would stop the replica.
func (s *store) checkRoomForCopy() error {
	disk, err := s.fs.GetDiskUsage(s.dir)
	if need := s.db.Metrics().DiskSpaceUsage() * 3 / 2; err == nil && disk.AvailBytes < need {
		return fmt.Errorf("the copy needs %d MiB of free space", need>>20+1)
	}
	return nil
}

// finishSalvage completes the copy, once nothing else writes to the store.
func (r *replica) finishSalvage(ctx context.Context) error {
	if err := r.copyStore(ctx, r.salvage); err != nil {
		return err
	}
	return r.raftLog.folder.rename(restoringName, salvagedName)
}

// copyStore brings the copy up to date.
func (r *replica) copyStore(ctx context.Context, s *salvage) error {
	to, err := openStore(r.raftLog.folder, restoringName, r.log)
	if err != nil {
		return err
	}
	snapshot := r.store.db.NewSnapshot()
	defer snapshot.Close()
	own := &view{store: r.store, source: snapshot}
	err = to.fs.await(func() error {
		if err := copyMutable(own, to); err != nil {
			return err
		}
		streams, err := own.streams()
		for stream, b := range streams {
			if err == nil {
				err = r.copyStream(ctx, s, own, to, stream, b)
			}
		}
		return errors.Join(err, to.sync())
	})
	if to.fs.failed.Err() == nil {
		err = errors.Join(err, to.close())
	}
	return err
}

// copyMutable copies all but the items. A peer's would be of another moment, so a corrupt block among these ends the attempt.
func copyMutable(own *view, to *store) (err error) {
	b := to.db.NewBatch()
	take := func(key, value []byte) bool {
		if _ = b.Set(key, value, nil); b.Len() >= salvageBatch {
			err, b = to.commit(b, false), to.db.NewBatch()
		}
		return err == nil
	}
	clearSpace(b, otherKeySpace(own.keySpace()))
	for _, space := range []byte{spaceBounds, own.keySpace(), spaceLog, spaceMeta} {
		clearSpace(b, space)
		from, end := span(space)
		if unread := own.scan(from, end, false, take); unread != nil || err != nil {
			return errors.Join(unread, err)
		}
	}
	return to.commit(b, false)
}

// copyStream takes items from each replica in turn, as far as it can read, until the stream ends or none gets any further.
//
// A read begins with a block of every level that its range reaches, so a corrupt block can fail it long before its items.
// A range in which all replicas fail is therefore halved, down to one item.
func (r *replica) copyStream(ctx context.Context, s *salvage, own *view, to *store, stream Stream, b bounds) (err error) {
	batch := to.db.NewBatch()
	_ = batch.DeleteRange(itemKey(stream, 0), itemKey(stream, b.first), nil)
	want := itemRange{Lineage: s.lineage, Stream: stream, From: max(b.first, s.copied[stream]), To: b.next}
	take := func(seq uint64, value []byte) bool {
		_ = batch.Set(itemKey(stream, seq), value, nil)
		if want.From = seq + 1; batch.Len() >= salvageBatch {
			err, batch = to.commit(batch, false), to.db.NewBatch()
		}
		return err == nil && ctx.Err() == nil
	}
	sources := slices.Concat([]uint64{r.raftLog.cfg.ID}, s.peers)
	for turn, fruitless := 0, 0; want.From < b.next; turn++ {
		var cause error
		before := want.From
		if turn%len(sources) == 0 {
			cause = own.Items(stream, want.From, want.To, false, take)
		} else {
			cause = r.fetchItems(ctx, sources[turn%len(sources)], want, take)
		}
		if fruitless++; want.From > before {
			fruitless = 0
		}
		switch {
		case err != nil || ctx.Err() != nil:
			return errors.Join(err, ctx.Err())
		case cause == nil, want.From == want.To:
			want.From, want.To, fruitless = want.To, b.next, 0
		case fruitless < len(sources):
		case want.To-want.From > 1:
			want.To, fruitless = want.From+(want.To-want.From)/2, 0
		default:
			return fmt.Errorf("no replica can read stream %d from item %d: %w", stream, want.From, cause)
		}
	}
	s.copied[stream] = b.next
	return to.commit(batch, false)
}

// itemRange asks a peer for the items in [From, To). It answers with a frame for each, which has
// the seq and the value, and with an empty frame if those were all.
type itemRange struct {
	Lineage uint64 `json:"lineage"`
	Stream  Stream `json:"stream"`
	From    uint64 `json:"from"`
	To      uint64 `json:"to"`
}

func (r *replica) fetchItems(ctx context.Context, peer uint64, want itemRange, take func(uint64, []byte) bool) error {
	return r.transfer(ctx, peer, transferRequest{Items: &want}, func(in *bufio.Reader) (err error) {
		for frame := []byte(nil); ; {
			frame, err = mesh.ReadFrame(in, frame, maxImageFrame)
			if err != nil || len(frame) < 8 || !take(binary.BigEndian.Uint64(frame), frame[8:]) {
				return err
			}
		}
	})
}

func (l *Log) exportItems(w io.Writer, want itemRange) error {
	out := bufio.NewWriter(w)
	err := l.replica.Load().read(func(v *view) error {
		var head core.Head
		b, err := v.bounds(want.Stream)
		if err = errors.Join(err, v.getJSON(headKey, &head)); err != nil {
			return err
		}
		if head.Lineage != want.Lineage || b.first > want.From || b.next < want.To {
			return errors.New("this replica does not hold those items")
		}
		scanErr := v.Items(want.Stream, want.From, want.To, false, func(seq uint64, value []byte) bool {
			err = mesh.WriteFrame(out, append(binary.BigEndian.AppendUint64(nil, seq), value...))
			return err == nil
		})
		return errors.Join(scanErr, err)
	})
	if err == nil {
		err = mesh.WriteFrame(out, nil)
	}
	return errors.Join(err, out.Flush())
}
