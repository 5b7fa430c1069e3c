package raftlog

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
)

// A patch holds the machine's keys that corrupt blocks hide, so that a copy of the store can be whole.
// Unlike items, keys change, and no two replicas can be read at the same entry of the log. So it is made in three steps:
//
//  1. From some entry on, this replica notes its own writes to the hidden ranges.
//  2. Peers give those ranges, each as of that entry or a later one. A noted write comes before what they give.
//  3. This replica waits until it has applied as much as any of them had.
//
// A key that has not been written since step 1 then has the value that the peer saw, and any other has the one that
// was noted last. The noting goes on, so the patch fits the store at every later entry, and no peer is needed again.
//
// The replica's machineMu guards it.
type patch struct {
	ranges []keyRange
	// values has nil for a key that was deleted.
	values map[string][]byte
	// lost is what no replica gave, and a backup goes without.
	lost []LostKeys
}

const (
	// maxLoan bounds the memory for the keys that one replica gives. A block has about 16 KiB.
	maxLoan = 256 << 20
	// catchUpWait is how long one replica waits to have applied what another has. It is under transferStall.
	catchUpWait = 5 * time.Second
)

// note takes the writes of an entry that is being applied.
func (p *patch) note(batch *pebble.Batch) {
	eachWrite(batch, p.ranges, func(key, value []byte) { p.values[string(key)] = slices.Clone(value) })
}

// eachWrite visits a batch's writes within some ranges. The value is nil only for a deletion.
func eachWrite(batch *pebble.Batch, ranges []keyRange, visit func(key, value []byte)) {
	for writes := batch.Reader(); ; {
		kind, key, value, more, _ := writes.Next() // The batch was made here.
		switch {
		case !more:
			return
		case !anyHas(ranges, key):
		case kind != pebble.InternalKeyKindSet:
			visit(key, nil)
		case len(value) == 0:
			visit(key, []byte{})
		default:
			visit(key, value)
		}
	}
}

// patchKeys returns a patch for all that a view's disk hides, or nil if that is nothing. The caller must drop it.
// It fails if keys are lost, unless that is allowed and the machine can spare them.
func (r *replica) patchKeys(ctx context.Context, v *view, mayLose bool) (*patch, error) {
	hidden, err := v.sweepKeys(v.machineKeys(), func(_, _ []byte) bool { return ctx.Err() == nil })
	if err = v.outcome(err); err != nil || len(hidden) == 0 {
		return nil, err
	}
	p := &patch{ranges: hidden, values: map[string][]byte{}}
	r.machineMu.Lock()
	head := r.head
	r.patches = append(r.patches, p)
	r.machineMu.Unlock()
	for _, rest := range r.fillFromMemory(p, r.fillFromMirror(p, r.fill(ctx, p, head))) {
		lost := LostKeys{rest.From[1:], rest.To[1:]}
		if machine, ok := r.raftLog.cfg.Machine.(Sparer); !ok || !mayLose || !machine.Spares(lost) {
			r.drop(p)
			return nil, fmt.Errorf("%w, and no peer gave the keys from %q", ErrDamaged, lost.From)
		}
		p.lost = append(p.lost, lost)
	}
	return p, nil
}

func (r *replica) drop(p *patch) {
	if p != nil {
		r.machineMu.Lock()
		defer r.machineMu.Unlock()
		r.patches = slices.DeleteFunc(r.patches, func(other *patch) bool { return other == p })
	}
}

// fill asks the members in turn for as long as that helps. This one is among them: a hidden range may
// have sound blocks inside, which it finds once the others have narrowed that range. It returns what none had.
func (r *replica) fill(ctx context.Context, p *patch, head core.Head) []keyRange {
	request := keyRequest{Lineage: head.Lineage, Applied: head.Applied.Index, Want: p.ranges}
	for before := []keyRange(nil); !reflect.DeepEqual(before, request.Want); {
		before = request.Want
		for _, m := range head.Membership.Members {
			lent, err := r.borrowKeys(ctx, m.ID, request)
			if err != nil {
				r.log.Warn("could not ask a peer for the keys that this disk hides", "peer", core.Index(m.ID), "error", err)
				continue
			}
			r.machineMu.Lock()
			for i, key := range lent.Keys {
				if _, noted := p.values[string(key)]; !noted {
					p.values[string(key)] = lent.Values[i]
				}
			}
			r.machineMu.Unlock()
			if request.Want = lent.Rest; len(request.Want) == 0 {
				return nil
			}
		}
	}
	return request.Want
}

// fillFromMemory takes what the machine holds of some ranges, and returns the rest of them.
func (r *replica) fillFromMemory(p *patch, want []keyRange) []keyRange {
	machine, holds := r.raftLog.cfg.Machine.(KeyHolder)
	if !holds || len(want) == 0 {
		return want
	}
	r.machineMu.Lock()
	defer r.machineMu.Unlock()
	space := want[0].From[0]
	from, to, err := machine.HeldKeys(func(key, value []byte) {
		if key = keyIn(space, key); anyHas(want, key) {
			p.values[string(key)] = append([]byte{}, value...)
		}
	})
	if err != nil {
		r.log.Warn("could not take from memory the keys that this disk hides", "error", err)
		return want
	}
	return outside(want, keyRange{keyIn(space, from), keyIn(space, to)})
}

// keyRequest asks for keys as of an entry, or any later one. The answer is one frame, with a loan as JSON.
type keyRequest struct {
	Lineage uint64     `json:"lineage"`
	Applied uint64     `json:"applied"`
	Want    []keyRange `json:"want"`
}

// loan has the keys that a replica could read, as of the entry Applied, and the ranges that it could not. All are in the asker's space.
type loan struct {
	Applied uint64     `json:"applied"`
	Keys    [][]byte   `json:"keys"`
	Values  [][]byte   `json:"values"`
	Rest    []keyRange `json:"rest"`
}

// borrowKeys returns a member's loan once this replica has come as far.
func (r *replica) borrowKeys(ctx context.Context, member uint64, request keyRequest) (lent loan, err error) {
	if member == r.raftLog.cfg.ID {
		return r.lendKeys(ctx, request)
	}
	err = r.transfer(ctx, member, transferRequest{Keys: &request}, func(in *bufio.Reader) error {
		frame, err := mesh.ReadFrame(in, nil, maxImageFrame)
		if err != nil {
			return err
		}
		return json.Unmarshal(frame, &lent)
	})
	if err != nil {
		return lent, err
	}
	return lent, r.readApplied(ctx, request.Lineage, lent.Applied, func(*view, uint64) error { return nil })
}

// exportKeys answers borrowKeys.
func (l *Log) exportKeys(w io.Writer, request keyRequest) error {
	r := l.replica.Load()
	lent, err := r.lendKeys(r.life, request)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(lent) // This type always encodes.
	return mesh.WriteFrame(w, text)
}

func (r *replica) lendKeys(ctx context.Context, request keyRequest) (lent loan, _ error) {
	size := 0
	err := r.readApplied(ctx, request.Lineage, request.Applied, func(v *view, applied uint64) error {
		lent.Applied = applied
		for _, want := range request.Want {
			space := want.From[0]
			hidden, err := v.sweepKeys(want.in(v.keySpace()), func(key, value []byte) bool {
				lent.Keys, lent.Values = append(lent.Keys, keyIn(space, key[1:])), append(lent.Values, append([]byte{}, value...))
				size += len(key) + len(value)
				return size <= maxLoan
			})
			if err != nil {
				return err
			} else if size > maxLoan {
				return fmt.Errorf("the keys take over %d MiB", maxLoan>>20)
			}
			for _, k := range hidden {
				lent.Rest = append(lent.Rest, k.in(space))
			}
		}
		return nil
	})
	return lent, err
}

var errBehind = errors.New("the replicas have not applied the same entries")

// readApplied calls f with a view in which an entry has been applied, and with the last entry that has been.
func (r *replica) readApplied(ctx context.Context, lineage, index uint64, f func(v *view, applied uint64) error) error {
	for began := time.Now(); ; time.Sleep(core.TickInterval) {
		err := r.read(func(v *view) error {
			var head core.Head
			if err := v.getJSON(headKey, &head); err != nil || head.Lineage != lineage || head.Applied.Index < index {
				return errBehind // An error of the view comes first.
			}
			return f(v, head.Applied.Index)
		})
		if !errors.Is(err, errBehind) || ctx.Err() != nil || time.Since(began) > catchUpWait {
			return err
		}
	}
}

// readPatched is store.read for a view whose wholeKeys uses a patch, which may be nil.
func (r *replica) readPatched(p *patch, f func(*view) error) error {
	if p == nil {
		return r.store.read(f)
	}
	r.machineMu.Lock()
	return r.store.read(func(v *view) error {
		if slices.Contains(r.patches, p) { // Otherwise a peer's state has been installed since.
			v.patch = patch{ranges: p.ranges, values: maps.Clone(p.values), lost: p.lost}
		}
		r.machineMu.Unlock()
		return f(v)
	})
}

// wholeKeys visits every key of the machine, as it is in the store, in no fixed order. It fails if one is hidden and not in the view's patch.
func (v *view) wholeKeys(visit func(key, value []byte) bool) error {
	hidden, err := v.sweepKeys(v.machineKeys(), visit)
	for _, h := range hidden {
		if !slices.ContainsFunc(v.patch.ranges, func(k keyRange) bool { return k.covers(h) }) {
			return fmt.Errorf("%w, and has just begun to hide the keys from %q", ErrDamaged, h.From[1:])
		}
		for key, value := range v.patch.values {
			if value != nil && h.has([]byte(key)) && !visit([]byte(key), value) {
				return nil
			}
		}
	}
	return err
}
