package uplink

import (
	"crypto/sha256"
	"errors"
	"runtime"
	"sync"
	"weak"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// assignments lets the members of a committee that share a process share one
// copy of its lines. It holds nothing that no Uplink holds.
var assignments = internTable{entries: map[[sha256.Size]byte]weak.Pointer[wire.Assignment]{}}

type internTable struct {
	mu      sync.Mutex
	entries map[[sha256.Size]byte]weak.Pointer[wire.Assignment]
}

func (t *internTable) decode(body []byte) (*wire.Assignment, error) {
	key := sha256.Sum256(body)
	if a := t.share(key, nil); a != nil {
		return a, nil
	}
	a, err := wire.DecodeAssignment(body)
	if err != nil {
		return nil, err
	}
	if a.WindowMS <= 0 {
		return nil, errors.New("the assignment has no window length")
	}
	return t.share(key, a), nil
}

// share returns the assignment held under key, which is fresh if there was none.
func (t *internTable) share(key [sha256.Size]byte, fresh *wire.Assignment) *wire.Assignment {
	t.mu.Lock()
	defer t.mu.Unlock()
	if held := t.entries[key].Value(); held != nil {
		return held
	}
	if fresh != nil {
		t.entries[key] = weak.Make(fresh)
		runtime.AddCleanup(fresh, t.release, key)
	}
	return fresh
}

func (t *internTable) release(key [sha256.Size]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.entries[key].Value() == nil {
		delete(t.entries, key)
	}
}
