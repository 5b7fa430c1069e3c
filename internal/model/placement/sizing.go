package placement

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// MaxPerLine is the largest committee: its seats fit in a 64-bit mask.
	MaxPerLine = 63
	// MinPerLine is the smallest committee that outvotes one liar.
	MinPerLine = 3
	// SafeCapture is the largest chance of capture that a default size allows.
	SafeCapture = 0.001
	// DefaultCompromised is the share of liars that a fleet is sized for.
	DefaultCompromised = 0.1
)

// Sizing is what one committee size buys and costs.
type Sizing struct {
	PerLine    int `json:"per_line"`
	Committees int `json:"committees"`
	Spares     int `json:"spares"`
	// Capture is the chance that liars hold half or more of some committee.
	Capture float64 `json:"capture_probability"`
	// Hidden is the expected share of lines in such committees.
	Hidden float64 `json:"hidden_share"`
	// Load is the number of lines that each collector tests, in the most loaded region.
	Load int `json:"lines_per_collector"`
}

// Size works out the risk and load of committees of k. The attacker cannot see the committees. In each
// region it takes a share either of the collectors or of the hosts, the largest first, whichever is worse.
func (f Fleet) Size(k int, compromised float64) (Sizing, error) {
	t, err := f.table(k, compromised)
	if err != nil {
		return Sizing{}, err
	}
	size, threat := Sizing{PerLine: k, Spares: f.Collectors()}, t.threat(compromised)
	for _, kind := range t.kinds {
		size.Committees += kind.count
		size.Spares -= kind.count * k
		size.Hidden += threat.captureOfOne(kind) * kind.lines / float64(f.Lines())
		size.Load = max(size.Load, shareOf(1, kind.lines/float64(kind.count)))
	}
	size.Capture = t.capture(threat)
	return size, nil
}

// table returns the committees that a first deal would give, whatever its key.
func (f Fleet) table(k int, compromised float64) (*seating, error) {
	if k < 1 || k > MaxPerLine {
		return nil, fmt.Errorf("collectors per line must be from 1 to %d, not %d", MaxPerLine, k)
	}
	if !(compromised >= 0 && compromised <= 1) {
		return nil, fmt.Errorf("the compromised share is %v: it must be from 0 to 1, such as 0.1 for 10%%", compromised)
	}
	l, err := f.layOut(k, nil)
	if err != nil {
		return nil, err
	}
	t := newSeating(f, k)
	for _, r := range l.regions {
		for _, m := range l.mixes(r) {
			t.add(r.region, m, float64(r.lines)/float64(r.Committees))
		}
	}
	return t, nil
}

// Choose returns the sizing of the operator's own k, or the safe one if k is 0.
func (f Fleet) Choose(k int, compromised float64) (Sizing, error) {
	if k == 0 {
		return f.SafeSize(compromised)
	}
	return f.Size(k, compromised)
}

// SafeSize returns the smallest odd committee size whose chance of capture is
// at most SafeCapture, or says why the fleet has none.
func (f Fleet) SafeSize(compromised float64) (Sizing, error) {
	var best Sizing
	for k := MinPerLine; k <= MaxPerLine; k += 2 {
		size, err := f.Size(k, compromised)
		if err != nil && f.Regional() {
			return Sizing{}, f.cure(k, compromised)
		}
		if err != nil && k > MinPerLine {
			break
		}
		if err != nil || size.Capture <= SafeCapture {
			return size, err
		}
		if k == MinPerLine || size.Capture < best.Capture {
			best = size
		}
	}
	return Sizing{}, fmt.Errorf("%s: with %.3g%% compromised, the best committee size (%d) has a %.3g%% chance of capture, above the limit of %g%%",
		f.weakness(compromised), 100*compromised, best.PerLine, 100*best.Capture, 100*SafeCapture)
}

// cure says which regions are short of collectors, given that committees under k are unsafe and those of k cannot be filled.
// More collectors mean more liars, so it counts for a size that is still safe once they are enrolled.
func (f Fleet) cure(k int, compromised float64) error {
	for wider := k; wider <= MaxPerLine; wider += 2 {
		if size, err := f.supplemented(wider).Size(wider, compromised); err == nil && size.Capture <= SafeCapture {
			k = wider
			break
		}
	}
	_, err := f.Size(k, compromised)
	return fmt.Errorf("with %.3g%% of each region compromised, a safe committee has at least %d seats: %w", 100*compromised, k, err)
}

// supplemented returns the fleet with the collectors that each region lacks for one committee of k.
func (f Fleet) supplemented(k int) Fleet {
	l := f.firstCommittees(k)
	f.groups = slices.Clone(f.groups)
	for _, r := range l.regions {
		if missing := l.vacant(r); missing > 0 {
			f.groups = append(f.groups, group{Vantage: Vantage{Region: r.region}, size: 1, count: missing})
		}
	}
	slices.SortStableFunc(f.groups, func(a, b group) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Reaches, b.Reaches))
	})
	return f
}

// weakness says why no committee size is safe.
func (f Fleet) weakness(compromised float64) string {
	all := f.Collectors()
	if all > f.Hosts() {
		if _, err := EvenFleet(all, all, f.Lines()).SafeSize(compromised); err == nil {
			taken, onTaken := 0, 0
			for _, hosts := range f.hostsBy() {
				largest := hosts[:shareOf(len(hosts), compromised)]
				taken, onTaken = taken+len(largest), onTaken+seatable(largest, all)
			}
			return fmt.Sprintf("the fleet is too concentrated (%d collectors on %d hosts, %d of them on the largest %d), so spread it over more hosts",
				all, f.Hosts(), onTaken, taken)
		}
	}
	if all < MaxPerLine {
		return fmt.Sprintf("a fleet of %d collectors is too small", all)
	}
	return fmt.Sprintf("no committee of up to %d collectors is safe", MaxPerLine)
}

func (f Fleet) tooFewHosts(k int) error {
	if all := f.Collectors(); all < k {
		return fmt.Errorf("the fleet is too small: each line needs %d collectors, and there are %d", k, all)
	}
	return fmt.Errorf("the fleet is too concentrated: each line needs collectors on %d different hosts, and there are %d", k, f.Hosts())
}
