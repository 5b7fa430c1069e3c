package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"gonum.org/v1/gonum/stat/combin"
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

// Fleet is what sizing needs to know.
type Fleet struct {
	Lines int
	Hosts []int // the number of collectors on each host, largest first
}

// EvenFleet spreads collectors as evenly as possible over hosts.
func EvenFleet(collectors, hosts, lines int) Fleet {
	f := Fleet{Lines: lines, Hosts: slices.Repeat([]int{collectors / hosts}, hosts)}
	for h := range collectors % hosts {
		f.Hosts[h]++
	}
	return f
}

// FleetOf describes the collectors that are not retired.
func FleetOf(collectors []Collector, lines int) Fleet {
	sizes := map[string]int{}
	for _, c := range collectors {
		if !c.Retired {
			sizes[c.machine()]++
		}
	}
	f := Fleet{Lines: lines}
	for _, size := range sizes {
		f.Hosts = append(f.Hosts, size)
	}
	slices.Sort(f.Hosts)
	slices.Reverse(f.Hosts)
	return f
}

// Collectors returns the size of the fleet.
func (f Fleet) Collectors() int { return seatable(f.Hosts, math.MaxInt) }

// seatable counts the collectors that can sit, one of a host to a committee.
func seatable(hosts []int, committees int) (total int) {
	for _, size := range hosts {
		total += min(size, committees)
	}
	return total
}

// committees returns how many committees of k the fleet can fill and use.
func (f Fleet) committees(k int) int {
	count := min(f.Collectors()/k, f.Lines)
	for seatable(f.Hosts, count) < count*k {
		count = seatable(f.Hosts, count) / k
	}
	return count
}

// Sizing is what one committee size buys and costs.
type Sizing struct {
	PerLine    int `json:"per_line"`
	Committees int `json:"committees"`
	Spares     int `json:"spares"`
	// Capture is the chance that liars hold half or more of some committee.
	Capture float64 `json:"capture_probability"`
	// Hidden is the expected share of lines in such committees.
	Hidden float64 `json:"hidden_share"`
	// Load is the number of lines that each collector tests.
	Load int `json:"lines_per_collector"`
}

// Size works out the risk and load of committees of k, against an attacker who
// cannot see the committees and takes a share either of the collectors or of
// the hosts, the largest first, whichever is worse.
func (f Fleet) Size(k int, compromised float64) (Sizing, error) {
	if k < 1 || k > MaxPerLine {
		return Sizing{}, fmt.Errorf("collectors per line must be from 1 to %d, not %d", MaxPerLine, k)
	}
	if !(compromised >= 0 && compromised <= 1) {
		return Sizing{}, fmt.Errorf("the compromised share is %v: it must be from 0 to 1, such as 0.1 for 10%%", compromised)
	}
	count := f.committees(k)
	if count == 0 {
		return Sizing{}, f.tooFewHosts(k)
	}
	each := f.captureOfOne(k, Majority(k), count, compromised)
	return Sizing{
		PerLine:    k,
		Committees: count,
		Spares:     f.Collectors() - count*k,
		Capture:    anyOf(count, each),
		Hidden:     each,
		Load:       (f.Lines + count - 1) / count,
	}, nil
}

// Majority is the fewest liars among k that break the guarantee.
func Majority(k int) int { return (k + 1) / 2 }

// captureOfOne is the chance of at least need liars in k seats of one of count
// committees.
func (f Fleet) captureOfOne(k, need, count int, compromised float64) float64 {
	pool := seatable(f.Hosts, count)
	chance := Tail(pool, f.seatableLiars(shareOf(f.Collectors(), compromised), count), k, need)
	if taken := f.Hosts[:shareOf(len(f.Hosts), compromised)]; len(taken) >= need {
		chance = max(chance, Tail(pool, seatable(taken, count), k, need))
	}
	return chance
}

// seatableLiars is how many of so many liars can expect to sit. The attacker
// starts with the smallest hosts, since most of a very large one's collectors are spares.
func (f Fleet) seatableLiars(liars, committees int) (total int) {
	for _, size := range slices.Backward(f.Hosts) {
		taken := min(size, liars)
		total += (taken*min(size, committees) + size - 1) / size
		liars -= taken
	}
	return total
}

// Capture is the chance that liars hold half or more of a committee that has
// lines. It counts as lies every vacant seat, and as many doubtful members as
// have ever departed.
func (e *Epoch) Capture() float64 {
	committees := map[int]int{} // by the number of seats that count as lies
	count, returned := 0, 0
	for _, committee := range e.Committees {
		if len(committee.Lines) == 0 {
			continue
		}
		lost := 0
		for _, id := range committee.Members {
			if member := e.Collectors[id]; member.Retired {
				lost++
			} else if member.Doubtful && returned < e.Departed {
				lost, returned = lost+1, returned+1
			}
		}
		committees[lost]++
		count++
	}
	fleet, k, chance := FleetOf(e.Collectors, e.Rule.Lines), e.Rule.PerLine, 0.0
	for _, lost := range slices.Sorted(maps.Keys(committees)) {
		each := fleet.captureOfOne(k-lost, Majority(k)-lost, count, e.Compromised)
		chance += (1 - chance) * anyOf(committees[lost], each)
	}
	return chance
}

// shareOf rounds up, but not for the error in a product such as 0.1 * 30.
func shareOf(n int, share float64) int { return int(math.Ceil(float64(n)*share - 1e-9)) }

// anyOf is the chance of at least one of count independent events.
func anyOf(count int, each float64) float64 {
	return math.Abs(math.Expm1(float64(count) * math.Log1p(-each)))
}

// Tail is the chance that a draw without replacement from a population holds
// at least need of its liars: the hypergeometric upper tail.
func Tail(population, liars, draws, need int) float64 {
	choose := func(n, k int) float64 { return combin.LogGeneralizedBinomial(float64(n), float64(k)) }
	honest, sum := population-liars, 0.0
	for drawn := max(need, draws-honest, 0); drawn <= min(draws, liars); drawn++ {
		sum += math.Exp(choose(liars, drawn) + choose(honest, draws-drawn) - choose(population, draws))
	}
	return min(sum, 1)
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
	best, err := f.Size(MinPerLine, compromised)
	if err != nil {
		return Sizing{}, err
	}
	for k := MinPerLine; k <= min(MaxPerLine, len(f.Hosts)); k += 2 {
		size, err := f.Size(k, compromised)
		if err != nil || size.Capture <= SafeCapture {
			return size, err
		}
		if size.Capture < best.Capture {
			best = size
		}
	}
	return Sizing{}, fmt.Errorf("%s: with %.3g%% compromised, the best committee size (%d) has a %.3g%% chance of capture, above the limit of %g%%",
		f.weakness(compromised), 100*compromised, best.PerLine, 100*best.Capture, 100*SafeCapture)
}

// weakness says why no committee size is safe.
func (f Fleet) weakness(compromised float64) string {
	all := f.Collectors()
	if all > len(f.Hosts) {
		if _, err := EvenFleet(all, all, f.Lines).SafeSize(compromised); err == nil {
			taken := f.Hosts[:shareOf(len(f.Hosts), compromised)]
			return fmt.Sprintf("the fleet is too concentrated (%d collectors on %d hosts, %d of them on the largest %d), so spread it over more hosts",
				all, len(f.Hosts), seatable(taken, all), len(taken))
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
	return fmt.Errorf("the fleet is too concentrated: each line needs collectors on %d different hosts, and there are %d", k, len(f.Hosts))
}
