package apitest

import "github.com/quorvet/quorvet/internal/ledger"

// AlterItem changes what a stream holds for a window in place, as a bug or a bad disk might.
func (r *Replica) AlterItem(stream ledger.Stream, window int64, change func(stored []byte)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r.disk.Stored(stream, uint64(window)))
}
