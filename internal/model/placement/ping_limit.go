package placement

import (
	"fmt"
	"math"
	"strings"

	"github.com/quorvet/quorvet/internal/support/table"
)

// A pingLimit is the pings a second that a line's modem answers, in thousandths. Zero is unknown.
type pingLimit uint32

const (
	pingLimitUnit = 1000
	leastPings    = 0.01
	mostPings     = 1_000_000
)

// parsePingLimit reads a cell of the latest row. Its errors do not name the row.
func parsePingLimit(rows *table.Reader, field string) (pingLimit, error) {
	if field == "" {
		return 0, nil
	}
	pings, err := rows.Float(field)
	if err != nil || strings.HasSuffix(field, "%") || !(pings >= leastPings && pings <= mostPings) {
		return 0, fmt.Errorf("ping_limit %.60q is not a plain number of pings a second from %v to %d, like 5; leave it empty if it is not known", field, leastPings, mostPings)
	}
	return pingLimit(math.Round(pings * pingLimitUnit)), nil
}

// PingLimits returns the pings a second that some lines' modems answer, with 0
// where that is not known. It returns nil if it is known for none of them.
func (v *Inventory) PingLimits(ids []uint32) []float64 {
	return gather(ids, func(id uint32) float64 { return float64(v.pingLimits.at(id)) / pingLimitUnit })
}
