package state

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/anchor"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// Releases up to 0.4.0 stored baselines as JSON: those of a faulty or blind line under prefixExpected and its id,
// and those of a healthy line under prefixReserve and its name. Their commands still do, since another
// replica may have applied the same entry before the upgrade. MigrateBaselines then turns both into anchors.
const (
	prefixExpected = "expected/"
	prefixReserve  = "reserve/"
	// migrationBatch is how many keys one command converts, in about 20 ms.
	migrationBatch = 1024
)

// keepExpected and replaceExpected stored the baselines of lines that were faulty or blind.
type keepExpected struct {
	Revision uint64                     `json:"revision"`
	Asked    int64                      `json:"asked"`
	Lines    map[uint32]json.RawMessage `json:"lines"`
}

type replaceExpected struct{ keepExpected }

func (*keepExpected) Kind() Kind    { return 545 }
func (*replaceExpected) Kind() Kind { return 1088 }

func (k *keepExpected) apply(c *change) ([]byte, error)    { return k.keep(c, false) }
func (r *replaceExpected) apply(c *change) ([]byte, error) { return r.keep(c, true) }

func (k *keepExpected) keep(c *change, incomplete bool) ([]byte, error) {
	h := c.head
	if !h.mayKeep(k.Revision, k.Asked) {
		return refuse("these baselines are out of date")
	}
	var kept []uint32
	for _, line := range slices.Sorted(maps.Keys(k.Lines)) {
		var old oldBaselines
		if err := json.Unmarshal(k.Lines[line], &old); err != nil {
			return nil, err
		}
		if int64(h.Faults.Owed(line)) > h.Last-k.Asked || (old.Complete || incomplete) && h.Faults.Kept(line) && h.Faults.Has(line) {
			if err := c.save(numberedKey(prefixExpected, line), old); err != nil {
				return nil, err
			}
			kept = append(kept, line)
		}
	}
	c.markFaults(kept, (*word).keep)
	return nil, nil
}

// keepReserves and keepReservesApart stored those of healthy lines.
type keepReserves struct {
	Revision uint64                  `json:"revision"`
	Lines    map[uint32]oldBaselines `json:"lines"`
}

type keepReservesApart struct{ keepReserves }

func (*keepReserves) Kind() Kind      { return 880 }
func (*keepReservesApart) Kind() Kind { return 1392 }

func (k *keepReserves) apply(c *change) ([]byte, error) {
	h := c.head
	if h.Current == nil || k.Revision != h.Revision {
		return refuse("these baselines are out of date")
	}
	for _, line := range slices.Sorted(maps.Keys(k.Lines)) {
		if h.Current.Inventory.Active(line) && !h.Faults.Has(line) {
			if err := c.save(c.reserveKey(line), k.Lines[line]); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

func (c *change) reserveKey(line uint32) []byte {
	return []byte(prefixReserve + c.head.Current.Inventory.Name(line))
}

// dropReserves is for lines that are accepted or evacuated before the migration has reached them.
func (c *change) dropReserves(lines []uint32) {
	for _, line := range lines {
		c.tx.Delete(c.reserveKey(line))
	}
}

// oldBaselines has what anchors need of either kind of value.
type oldBaselines struct {
	Baselines []struct {
		Metric, Reading                                       string
		Usual, Now, Noise, Wander, Strays, Rate, Below, Above float32
		Step, Beat, Leap                                      float32
		Unknown, Alerting, Stopped                            bool
	}
	Worked, Failing []string
	Complete        bool
}

// anchors lists a series more than once if it is named in several ways. The first has its level.
func (o oldBaselines) anchors() (all []anchor.Anchor) {
	for _, b := range o.Baselines {
		a := anchor.Anchor{Key: anchor.KeyOf(b.Metric), Kind: anchor.Counter, Level: b.Usual}
		a.Sizes = [anchor.SizeCount]float32{anchor.Noise: b.Noise, anchor.Wander: b.Wander, anchor.Below: b.Below, anchor.Above: b.Above, anchor.Strays: b.Strays, anchor.Rate: b.Rate, anchor.Step: b.Step}
		switch {
		case b.Unknown && b.Noise == 0: // It needed no level.
			a = anchor.Anchor{Key: a.Key}
		case b.Beat > 0: // It was a cached counter, whose rate was zero in most polls.
			a.Level = min(b.Leap/b.Beat, math.MaxFloat32)
		case b.Reading == "":
			a.Kind = anchor.Unstated
		case b.Reading == "gauge":
			a.Kind = anchor.Gauge
		}
		a.Mark(anchor.Stopped, b.Stopped && !b.Alerting)
		if a.Mark(anchor.Blamed, b.Alerting); b.Alerting {
			a.Sizes[anchor.Fault] = max(b.Now-b.Usual, b.Usual-b.Now)
		}
		all = append(all, a)
	}
	for _, name := range o.Worked {
		all = append(all, anchor.Anchor{Key: anchor.KeyOf(name), Marks: anchor.Worked})
	}
	for _, name := range o.Failing {
		all = append(all, anchor.Anchor{Key: anchor.KeyOf(name), Marks: anchor.Blamed})
	}
	return all
}

// merged gives each series the first level that is listed for it, and all its marks.
func merged(listed []anchor.Anchor) (anchors []anchor.Anchor) {
	for _, a := range listed {
		i := slices.IndexFunc(anchors, func(b anchor.Anchor) bool { return b.Key == a.Key })
		if i < 0 {
			anchors = append(anchors, a)
			continue
		}
		marks := anchors[i].Marks | a.Marks&^anchor.Stopped
		if anchors[i].Kind == anchor.NoLevel {
			anchors[i] = a
		}
		anchors[i].Marks = marks
	}
	return anchor.Sort(anchors)
}

// MigrateBaselines converts a batch of old values, and deletes them. It is proposed until Store.Migrated.
type MigrateBaselines struct{}

// Kind implements Command.
func (*MigrateBaselines) Kind() Kind { return 1601 }

func (*MigrateBaselines) apply(c *change) ([]byte, error) {
	keys, err := oldKeys(c.tx, migrationBatch)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	table, err := openAnchors(c.tx)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if line, named := c.lineOfOld(key); named {
			if err := c.migrate(table, line); err != nil {
				return nil, err
			}
		}
		c.tx.Delete(key)
	}
	c.tx.Delete([]byte("alias-keys")) // They hid the collectors that disputed a line from each other.
	return nil, nil
}

func (c *change) lineOfOld(key []byte) (line uint32, named bool) {
	if key[0] == prefixReserve[0] {
		return c.head.Current.Inventory.Lookup(string(key[len(prefixReserve):]))
	}
	line = binary.BigEndian.Uint32(key[len(prefixExpected):])
	return line, c.head.Faults.Kept(line)
}

// migrate gives anchors to a line that has none. What was stored for its fault is later than its reserve, and so comes first.
func (c *change) migrate(table anchorTable, line uint32) error {
	var expected, reserve oldBaselines
	stored, _, err := table.get(line)
	if c.head.Faults.Kept(line) {
		err = errors.Join(err, load(c.tx, numberedKey(prefixExpected, line), &expected))
	}
	if int(line) < c.head.Current.Inventory.Len() {
		err = errors.Join(err, load(c.tx, c.reserveKey(line), &reserve))
	}
	if anchors := merged(append(expected.anchors(), reserve.anchors()...)); err == nil && len(stored) == 0 && len(anchors) > 0 {
		table.put(c.tx, line, anchors, 0)
	}
	return err
}

func oldKeys(r raftlog.Reader, most int) (keys [][]byte, err error) {
	for _, prefix := range []string{prefixExpected, prefixReserve} {
		end := []byte(prefix)
		if end[len(end)-1]++; len(keys) < most {
			err = errors.Join(err, r.Scan([]byte(prefix), end, false, func(key, _ []byte) bool {
				keys = append(keys, slices.Clone(key))
				return len(keys) < most
			}))
		}
	}
	return keys, err
}

// Migrated reports whether the log holds no baselines of an earlier release.
func (s *Store) Migrated() (bool, error) {
	return view(s, func(r raftlog.Reader) (bool, error) {
		keys, err := oldKeys(r, 1)
		return len(keys) == 0, err
	})
}
