package raftlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

// When every voter has a corrupt block, none may give up its disk. So a replica copies
// its own store, and takes from its peers the items and keys that it cannot read. It does so while it runs, and then stops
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
	patch  *patch
	// ready belongs to the goroutine that owns the node.
	ready bool
}

// advanceSalvage is called while every voter is damaged.
func (r *replica) advanceSalvage() {
	if r.salvage != nil {
		if r.salvage.ready {
			r.stop(errSalvaged)
		}
		return
	}
	s := &salvage{copied: holdings{}}
	r.salvage = s
	r.workers.Go(func() {
		f := r.raftLog.folder
		err := f.fs.RemoveAll(f.path(restoringName))
		if err == nil {
			err = r.store.checkRoomForCopy()
		}
		if err == nil {
			err = r.store.read(func(v *view) (err error) {
				s.patch, err = r.patchKeys(r.life, v, false)
				return err
			})
		}
		if err == nil {
			err = r.copyStore(r.life, s)
		}
		if err == nil {
			r.post(func() { s.ready = true })
			return
		}
		r.drop(s.patch)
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
	err = r.readPatched(s.patch, func(own *view) error {
		return to.fs.await(func() error {
			if err := copyMutable(own, to); err != nil {
				return err
			}
			return errors.Join(r.copyItems(ctx, s, own, to), to.sync())
		})
	})
	if to.fs.failed.Err() == nil {
		err = errors.Join(err, to.close())
	}
	return err
}

// copyMutable copies all but the items. The log and the votes are this replica's own, so a corrupt block among those ends the attempt.
func copyMutable(own *view, to *store) error {
	w := &batchWriter{store: to, batch: to.db.NewBatch()}
	clearSpace(w.batch, spaceKeys)
	clearSpace(w.batch, spaceOtherKeys)
	if err := errors.Join(own.wholeKeys(w.set), w.err); err != nil {
		return err
	}
	for _, space := range []byte{spaceBounds, spaceLog, spaceMeta} {
		clearSpace(w.batch, space)
		from, end := span(space)
		if err := errors.Join(own.scan(from, end, false, w.set), w.err); err != nil {
			return err
		}
	}
	return to.commit(w.batch, false)
}

// copyItems adds the items that the copy lacks.
func (r *replica) copyItems(ctx context.Context, s *salvage, own *view, to *store) error {
	var head core.Head
	streams, err := own.streams()
	if err = errors.Join(err, own.getJSON(headKey, &head)); err != nil {
		return err
	}
	w := &batchWriter{store: to, batch: to.db.NewBatch()}
	gaps, err := gather(own, streams, s.copied, r.lenders(ctx, head), func(stream Stream, seq uint64, value []byte) bool {
		return w.set(itemKey(stream, seq), value) && ctx.Err() == nil
	})
	if err = cmp.Or(w.err, ctx.Err(), err); err != nil {
		return err
	} else if len(gaps) > 0 {
		return unreadable(gaps)
	}
	for stream, b := range streams {
		to.expire(w.batch, stream, 0, b.first)
		s.copied[stream] = b.next
	}
	return to.commit(w.batch, false)
}

// batchWriter stores keys in batches of a bounded size. The caller commits the last.
type batchWriter struct {
	store *store
	batch *pebble.Batch
	err   error
}

func (w *batchWriter) set(key, value []byte) bool {
	if _ = w.batch.Set(key, value, nil); w.err == nil && w.batch.Len() >= salvageBatch {
		w.err, w.batch = w.store.commit(w.batch, false), w.store.db.NewBatch()
	}
	return w.err == nil
}
