package state

import (
	"math"

	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// measuredRow is how many line ids a row of tableMeasured covers, so that a new line rewrites little.
const measuredRow = 1 << 16

// AddMeasured also commits that some lines have had their first verdict. Call it once at most.
func (t *Track) AddMeasured(lines lineset.Set) {
	if t.Measured = len(lines) > 0; t.Measured {
		t.lines = lines.Append(t.lines)
	}
}

func (c *change) addMeasured(lines lineset.Set) error {
	for first, some := range lines.Ranges(measuredRow) {
		key := tableMeasured.key(uint64(first))
		before, err := readSet(c.tx, key)
		if err != nil {
			return err
		}
		c.tx.Set(key, before.Union(some).Append([]byte{valueVersion}))
	}
	return nil
}

func readMeasured(r raftlog.Reader) (lines lineset.Set, err error) {
	err = tableMeasured.scan(r, 0, math.MaxUint64, false, func(_ uint64, value []byte) (bool, error) {
		row, err := decodeSet(value)
		lines = append(lines, row...)
		return true, err
	})
	return lines, err
}
