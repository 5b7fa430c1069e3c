package raftlog

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// A full disk stops its replica, which then cannot even log the command that would free some space. The voters store
// the same, so equal disks would all stop together. Each therefore keeps a reserve, and tells its leader when it reaches that.

const (
	// largestReserve has room for the largest command, and for the store's own rewriting. A small disk keeps a quarter.
	largestReserve = 512 << 20
	// leastFloor has room for the write-ahead logs of a store that holds little else.
	leastFloor   = 64 << 20
	measureEvery = time.Second
)

// Room is the space on a replica's disk, in bytes. It is zero if the file system does not tell.
type Room struct {
	Free, Reserve int64
	// Floor is the part of the reserve that windows may not take. A small store, on a disk that others have filled, needs little.
	Floor int64
}

// Full reports whether only the floor is left.
func (r Room) Full() bool { return r.Free < r.Floor }

// Room returns the latest measure.
func (l *Log) Room() Room {
	if room := l.room.Load(); room != nil {
		return *room
	}
	return Room{}
}

// memTableSize is smaller on a small disk, since the store keeps up to five write-ahead logs of that size, and old entries for four more.
func memTableSize(f *folder) uint64 {
	const usual, least = 8 << 20, 1 << 20
	usage, err := f.fs.GetDiskUsage(f.dir)
	if err != nil || usage.TotalBytes == 0 {
		return usual
	}
	return min(usual, max(least, usage.TotalBytes/64))
}

// watchRoom measures the disk until the replica stops.
func (r *replica) watchRoom() error {
	for running := true; running; running = clock.Tick(r.life, measureEvery) == nil {
		if usage, err := r.store.fs.GetDiskUsage(r.store.dir); err == nil && usage.TotalBytes > 0 {
			r.raftLog.room.Store(new(r.store.room(usage)))
		}
	}
	return nil
}

func (s *store) room(usage vfs.DiskUsage) Room {
	reserve := min(largestReserve, int64(usage.TotalBytes/4))
	room := Room{Free: int64(usage.AvailBytes), Reserve: reserve, Floor: reserve}
	if room.Full() { // The store's size is dear to ask for.
		room.Floor = min(reserve, max(leastFloor, int64(s.db.Metrics().DiskSpaceUsage())))
	}
	return room
}

// reclaim has a full disk give back the space of expired items. Pebble would wait for more writes, and none may come.
func (r *replica) reclaim() error {
	for clock.Tick(r.life, measureEvery) == nil {
		if !r.raftLog.Room().Full() || !r.store.expired.Swap(false) {
			continue
		}
		if err := r.store.compactDeleted(r.life); err != nil && r.life.Err() == nil {
			r.log.Warn("cannot free the space of expired windows", "error", r.store.classify(err))
		}
	}
	return nil
}

// compactDeleted rewrites the tables that hold expired items or old entries. Little of those is left, so that needs little room.
func (s *store) compactDeleted(ctx context.Context) error {
	s.order <- struct{}{} // It starts a new write-ahead log.
	flushed, err := s.db.AsyncFlush()
	<-s.order
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-ctx.Done():
		return ctx.Err()
	}
	for stream := range s.oldest {
		if s.oldest[stream].Load() > 0 {
			err = errors.Join(err, s.db.Compact(ctx, itemKey(Stream(stream), 0), s.oldestKey(Stream(stream)), false))
		}
	}
	from, to := span(spaceLog)
	return errors.Join(err, s.db.Compact(ctx, from, to, false))
}
