package raftlog

import (
	"time"

	"github.com/quorvet/quorvet/internal/support/clock"
)

// A full disk stops its replica, which then cannot even log the command that would free some space. The voters store
// the same, so equal disks would all stop together. Each therefore keeps a reserve, and tells its leader when it reaches that.

const (
	// largestReserve has room for the largest command, and for the store's own rewriting. A small disk keeps a quarter.
	largestReserve = 512 << 20
	measureEvery   = time.Second
)

// Room is the space on a replica's disk, in bytes. It is zero if the file system does not tell.
type Room struct {
	Free, Reserve int64
}

// Full reports whether only the reserve is left.
func (r Room) Full() bool { return r.Free < r.Reserve }

// Room returns the latest measure.
func (l *Log) Room() Room {
	if room := l.room.Load(); room != nil {
		return *room
	}
	return Room{}
}

// watchRoom measures the disk until the replica stops.
func (r *replica) watchRoom() error {
	for {
		if usage, err := r.store.fs.GetDiskUsage(r.store.dir); err == nil && usage.TotalBytes > 0 {
			room := Room{Free: int64(usage.AvailBytes), Reserve: min(largestReserve, int64(usage.TotalBytes/4))}
			r.raftLog.room.Store(&room)
			if room.Full() {
				r.store.dropExpired()
			}
		}
		if clock.Tick(r.life, measureEvery) != nil {
			return nil
		}
	}
}

// dropExpired has Pebble give back the space of expired items. It does so only once their deletion is
// in a table, and no more writes may come to push it there.
func (s *store) dropExpired() {
	if !s.expired.Swap(false) {
		return
	}
	s.order <- struct{}{}    // It starts a new write-ahead log.
	_, _ = s.db.AsyncFlush() // A write that fails stops the replica.
	<-s.order
}
