package topology

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quorvet/quorvet/internal/model/facts"
)

// StampColumn is the last column of an export.
const StampColumn = "export_stamp"

// A Stamp says how a line was when it was exported, so that putting the file back undoes no newer edit unawares.
// It is three short hashes. The address has its own, since it changes all day. Zero is no stamp.
type Stamp uint64

// The parts of a stamp.
const (
	StampedName    Stamp = 0xffff << 48
	StampedAddress Stamp = 0xffffff << 24
	StampedRest    Stamp = 0xffffff
)

// StampOf returns the stamp of a line.
func StampOf(name string, place Place, its facts.Line) Stamp {
	rest := strconv.AppendUint(make([]byte, 0, 256), uint64(its.PingLimit), 10)
	for _, part := range [...]string{place.Region, place.Node, place.Port} {
		rest = append(append(rest, 0), part...)
	}
	for _, label := range its.Labels {
		rest = append(append(append(append(rest, 0), label.Name...), 0), label.Value...)
	}
	return Stamp(xxhash.Sum64String(name))&StampedName | Stamp(xxhash.Sum64(its.Address[:]))&StampedAddress | Stamp(xxhash.Sum64(rest))&StampedRest
}

// String begins with a letter, so that no spreadsheet takes it for a number.
func (s Stamp) String() string {
	if s == 0 {
		return ""
	}
	return "x" + strconv.FormatUint(uint64(s), 16)
}

func parseStamp(cell string) (Stamp, error) {
	digits, marked := strings.CutPrefix(strings.ToLower(cell), "x")
	stamp, err := strconv.ParseUint(digits, 16, 64)
	if cell != "" && (!marked || err != nil) {
		return 0, fmt.Errorf("%s %.60q is not as an export wrote it: leave it alone, or empty", StampColumn, cell)
	}
	return Stamp(stamp), nil
}
