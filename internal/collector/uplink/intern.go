package uplink

import (
	"crypto/sha256"
	"errors"
	"runtime"
	"slices"
	"strconv"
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
	// building, by a key's first byte, has one member do the work, though all get their answers at once.
	building [256]sync.Mutex
}

func (t *internTable) decode(body []byte) (*wire.Assignment, error) {
	return t.intern(sha256.Sum256(body), func() (*wire.Assignment, error) { return wire.DecodeAssignment(body) })
}

// apply returns what the body of a KindDifference makes of an assignment. Its digests fix the result, whoever applies it.
func (t *internTable) apply(body []byte, held *wire.Assignment, checkFacts bool) (*wire.Assignment, error) {
	return t.intern(sha256.Sum256(strconv.AppendBool(slices.Clip(body), checkFacts)), func() (*wire.Assignment, error) {
		difference, err := wire.DecodeDifference(body)
		if err != nil {
			return nil, err
		}
		return difference.Apply(held, checkFacts)
	})
}

func (t *internTable) intern(key [sha256.Size]byte, build func() (*wire.Assignment, error)) (*wire.Assignment, error) {
	t.building[key[0]].Lock()
	defer t.building[key[0]].Unlock()
	if a := t.share(key, nil); a != nil {
		return a, nil
	}
	a, err := build()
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
