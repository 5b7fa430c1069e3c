package detect

import "math"

// The size test asks how far from its baseline a series has stayed for its last 1, 2, 4, 8 or 16
// samples, and how often the healthy lines of the collector have stayed as far for as long.
const (
	spans   = 5
	longest = 1 << (spans - 1)

	// Distances are kept as rungs, 16 to a doubling. They are measured from origin standard
	// deviations on the good side of the baseline, since a long run seldom stays above it.
	rungs  = 256
	origin = 2

	// A tail is a power law through its top, which is topShare of the samples but at least
	// topCount of them, and through the point with spread times as many.
	topShare = 5e-5
	topCount = 5
	spread   = 8
	// A run that is unheardOf times further out than any healthy one has been gets an index that is steeper.
	unheardOf = 3
	steeper   = 8
	// That holds for a pair only from pairsAfter samples, since fewer may have missed the usual spikes.
	pairsAfter = 500
	// The sizes of bursts have an index of at least burstIndex, and those of Gaussian noise about gaussianIndex.
	burstIndex    = 3
	gaussianIndex = 7
	// steepest bounds the power law's index, and tailMemory the samples that a tail remembers.
	steepest   = 24
	tailMemory = 1e8
	// leastChance is where p-values stop, well inside float32.
	leastChance = 1e-30
)

// rungOf takes a distance from the baseline in standard deviations.
func rungOf(z float64) uint8 {
	const one = 1023 << 4
	return uint8(min(max(int64(math.Float64bits(z+origin))>>48-one, 0), rungs-1))
}

func heightOf(rung int) float64 { return math.Float64frombits(uint64(rung+1023<<4) << 48) }

// peaks holds, for each span, the highest rung that so many samples in a row all reached.
type peaks [spans]uint8

// recent holds the rungs of a series' last samples, oldest first.
type recent [longest - 1]uint8

// add returns the peaks of the runs that end in a window. All holds r, and then the window's rungs.
func (r *recent) add(all []uint8) (found peaks) {
	samples := len(all) - len(r)
	copy(r[:], all[samples:])
	for span := range found {
		// Each pass leaves the least of twice as many samples.
		if half := 1 << span >> 1; half > 0 {
			later := all[half:]
			all = all[:len(later)]
			for i, rung := range later {
				all[i] = uint8(min(int(all[i]), int(rung)))
			}
		}
		peak := 0
		for _, rung := range all[len(all)-samples:] {
			peak = max(peak, int(rung))
		}
		found[span] = uint8(peak)
	}
	return found
}

// A lesson is the peaks of an excursion. The tails learn it only if it ends without an alert.
type lesson struct {
	Peaks    peaks
	Windows  uint8
	Spoilt   bool // by an alert
	Unscaled bool // see weigh_scale.go
}

func (l *lesson) hold(found peaks) {
	for span, rung := range found {
		l.Peaks[span] = max(l.Peaks[span], rung)
	}
	l.Windows = min(l.Windows+1, 2)
}

// tails is how far one metric's healthy series have strayed to one side.
type tails struct {
	Samples float64
	Peaks   [spans][rungs]float32 // how many windows had each

	chance *[spans][rungs]float32 // for each sample; never changed once made, so clones share it
	fitted float64                // Samples then
	stay   float64                // chance that one of the furthest excursions goes on, if keepLasting has found it
	idle   int                    // windows since
}

// learn takes a usual window, and the lesson that it ends. Glitches says that
// a lone sample which alerted is taken for one, so that the next does not alert.
func (t *tails) learn(l lesson, usual peaks, glitches bool) {
	if !l.Spoilt {
		for span := range usual {
			t.Peaks[span][usual[span]]++
			t.Peaks[span][l.Peaks[span]] += float32(l.Windows)
		}
	} else if glitches && l.Windows == 1 {
		t.Peaks[0][l.Peaks[0]]++
	}
}

// refresh fits the tails again when they have had time to change. Wary says that nothing bounds a healthy burst.
func (t *tails) refresh(wary bool) {
	if t.idle++; t.chance != nil && t.idle < 8 && t.Samples < 1.1*t.fitted {
		return
	}
	if t.Samples > tailMemory {
		t.Samples /= 2
		for span := range t.Peaks {
			for rung := range t.Peaks[span] {
				t.Peaks[span][rung] /= 2
			}
		}
	}
	t.chance, t.fitted, t.idle = new([spans][rungs]float32), t.Samples, 0
	// A burst gets no likelier to end as it goes on, so the shorter runs bound the longer ones from below.
	var shorter, ratio, fit [rungs]float64
	for span := range spans {
		upper, most := t.fit(span, &fit), 1.0
		for rung, chance := range fit {
			switch span {
			case 0:
				ratio[rung] = chance
			default:
				chance = min(max(chance, shorter[rung]*ratio[rung], leastChance), shorter[rung]*most)
				if rung == upper { // Past the data, a burst is no likelier to go on than it is here.
					most = chance / shorter[rung]
				}
				ratio[rung] = chance / shorter[rung] * chance / shorter[rung]
			}
			shorter[rung] = max(chance, leastChance)
			t.chance[span][rung] = float32(shorter[rung])
		}
	}
	if wary && t.Samples >= enoughSamples {
		t.keepLasting()
	}
}

// keepLasting takes the furthest excursions to last as often, however much further they go.
func (t *tails) keepLasting() {
	upper, lower, _ := t.top(0)
	upper--
	from := heightOf(upper) - origin
	if lower--; heightOf(lower) <= origin || lower >= upper { // The top may be past the last rung.
		return
	}
	// Near the noise a heavy tail looks lighter than it is. Only one as steep as a Gaussian's is believed.
	index := math.Log(float64(t.chance[0][lower]/t.chance[0][upper])) / math.Log(from/(heightOf(lower)-origin))
	index = max(index*index/gaussianIndex, burstIndex)
	single := float64(t.chance[0][upper])
	t.stay = float64(t.chance[1][upper] / t.chance[0][upper])
	for span := 1; span < spans; span++ {
		chance := &t.chance[span]
		lasting := max(float64(chance[upper]), single*math.Pow(t.stay, float64(int(1)<<span-1)))
		for rung := upper; rung < rungs; rung++ {
			chance[rung] = max(chance[rung], float32(lasting*math.Pow((heightOf(rung)-origin)/from, -index)))
		}
	}
}

// top returns the first rungs that a span's top does not reach, that spread times as many do not, and that nothing does.
func (t *tails) top(span int) (upper, lower, furthest int) {
	top, above := max(topCount, topShare*t.Samples), 0.0
	for rung := rungs - 1; rung >= 0 && above < spread*top; rung-- {
		above += float64(t.Peaks[span][rung])
		if above == 0 {
			furthest = rung
		}
		if above < top {
			upper = rung
		}
		if above < spread*top {
			lower = rung
		}
	}
	return upper, lower, furthest
}

// fit gives the chance of reaching each rung: what was counted, and at least the power law past the top. It returns the furthest rung reached.
func (t *tails) fit(span int, chance *[rungs]float64) int {
	top, above := max(topCount, topShare*t.Samples), 0.0
	upper, lower, furthest := t.top(span)
	for rung := rungs - 1; rung >= 0; rung-- {
		above += float64(t.Peaks[span][rung])
		chance[rung] = above / (t.Samples + 1)
	}
	index := math.Log(max(min(spread, above/top), 1)) / math.Log(heightOf(upper+1)/heightOf(lower)) * (0.9 - 0.4/math.Sqrt(top))
	index = min(max(index, float64(1+span)), steepest)
	for rung := range chance {
		chance[rung] = max(chance[rung], top/(t.Samples+1)*math.Pow(heightOf(max(rung, upper))/heightOf(upper), -index))
		switch past := heightOf(rung) / heightOf(furthest); {
		case span == 0 && past > 1 && heightOf(furthest) > unheardOf*heightOf(upper): // A few spikes say nothing of the size of the next.
			chance[rung] = max(chance[rung], 1/(t.Samples+1)/past)
		case span > 0 && past > unheardOf && furthest > 0 && (span > 1 || t.Samples > pairsAfter):
			chance[rung] *= math.Pow(past/unheardOf, -steeper)
		}
	}
	return furthest - 1
}

// statedChance takes the place of a tail where healthy lines keep well within their tolerance. It is that of
// Gaussian noise somewhat larger than the series' own: in each of the samples, or in its slow part.
func statedChance(samples int, move float64, y *reference) float64 {
	beyond := func(sigma float64) float64 { return math.Erfc(move/(1.4*sigma)/math.Sqrt2) / 2 }
	return max(math.Pow(beyond(y.noise), float64(samples)), beyond(y.wander), leastChance)
}
