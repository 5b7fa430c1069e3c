package suspects

import (
	"math/bits"
	"sync"

	"github.com/quorvet/quorvet/internal/model/fdr"
)

// openFaults follows the faults that some seat has passed for as long as they
// have stood, in ascending order of line.
//
// A fault stands while the same majority lists it. One that comes and goes
// between polls is listed by a new majority each time, and anyone may miss it.
type openFaults []fault

type fault struct {
	line               uint32
	windows, doubtless uint16 // for how long it has stood, and been beyond doubt
	witnesses, deniers uint64 // the seats that have listed it, and passed it, in all their reports since
}

// followed lends room for a window's faults, which in a storm are all lines.
var followed = sync.Pool{New: func() any { return new(openFaults) }}

// follow takes a window's reports.
func (s *openFaults) follow(p *panel, reports []*fdr.Report) {
	now := followed.Get().(*openFaults)
	defer followed.Put(now)
	before := *s
	*now = (*now)[:0]
	for _, line := range p.doubted.IDs() {
		f, absent := fault{line: line, windows: 1, doubtless: uint16(one(p.beyondDoubt.Has(line)))}, uint64(0)
		for seat, report := range reports {
			switch v, bit := &p.ballots[seat][line/64], uint64(1)<<(line%64); {
			case report == nil:
				absent |= 1 << seat
			case v.listed&bit != 0:
				f.witnesses |= 1 << seat
			case v.noData&bit == 0:
				f.deniers |= 1 << seat
			}
		}
		for len(before) > 0 && before[0].line < line {
			before = before[1:]
		}
		if len(before) > 0 && before[0].line == line {
			f.prolong(before[0], absent, p.rule.Need())
		}
		*now = append(*now, f)
	}
	if len(*now) < cap(*s)/2 { // A storm is over.
		*s = nil
	}
	*s = append((*s)[:0], *now...)
}

// prolong joins a window's fault to that of the window before, if it still stands.
func (f *fault) prolong(before fault, absent uint64, need int) {
	witnesses, deniers := before.witnesses&(f.witnesses|absent), before.deniers&(f.deniers|absent)
	if bits.OnesCount64(witnesses) >= need && deniers&f.deniers != 0 {
		f.witnesses, f.deniers = witnesses, deniers
		f.windows, f.doubtless = oneMore(before.windows), f.doubtless*oneMore(before.doubtless)
	}
}

// oneMore stops counting where it would wrap.
func oneMore(windows uint16) uint16 { return max(windows, windows+1) }

// passed counts the faults of some kind that a seat has passed throughout.
func (s openFaults) passed(seat int, suits func(fault) bool) (n int) {
	for _, f := range s {
		n += int(one(f.deniers>>seat&1 != 0 && suits(f)))
	}
	return n
}
