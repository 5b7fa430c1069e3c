package detect

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// seeds is how many windows give a baseline its first estimate, by their median.
	seeds = 5
	// levelMemory is how many windows the level is averaged over: few enough to follow a daily cycle.
	// A count of which nothing is known may treble in an hour, so its level is at most countMemory old.
	levelMemory = 24
	countMemory = 20 * time.Minute
	// Between slow polls so many windows are hours, and a swing would look like a step. So a level that glides is at most glideMemory old.
	glideMemory = 10 * time.Minute
	// A signal's level is at most signalMemory old, or its daily cycle would pass for noise.
	signalMemory = 2 * time.Hour
	// noiseMemory is how many windows the noise is averaged over.
	noiseMemory = 256
	// anchorMemory is how long a stated tolerance remembers a level, so that a slow decay uses it up.
	anchorMemory = time.Hour
	// smoothing is how many values the slow part of the noise outlasts.
	smoothing = 5
	// trustedSteps is how many windows must have had a step for the smallest to be believed.
	trustedSteps = 5
	// clip is the most, in standard deviations, that one value tells the baseline.
	clip = 3
	// A level that has moved becomes the baseline after settleAfter windows if the move is
	// tolerated. An improvement waits up to patience, so that its end does not look like a fault.
	settleAfter = 3
	patience    = 360
	// A level lies between two if a series goes from zero to betweenTimes as much. The poll after a stale one has only twice.
	betweenTimes = 5
	// A decay is under way once a level is decayShare of its tolerance, or of its leash, from its anchor.
	decayShare = 0.25
	// meanToSigma turns a Gaussian's mean distance from its centre into its standard deviation.
	meanToSigma = 1.2533
)

// A baseline is what is usual for one series. A window's level is the median of its values.
type baseline struct {
	Level       float64 // over the last levelMemory windows
	Anchor      float64 // over the last anchorMemory
	Lead        float64 // how far the first of its two stages is ahead of Anchor
	Noise       float64 // standard deviation of a value
	Pace        float32 // usual nanoseconds between the polls of a counter
	Smooth      float64 // distance from Level over the last smoothing values
	Wander      float64 // standard deviation of Smooth
	Step        float64 // smallest difference between two values in a row; 0 if there was none
	Last        float64 // the last window's level
	Kept        float64 // the least of its distances from Level while it has been Away
	Least, Most float64 // that it has drifted to, over about rangeMemory
	Former      former
	Home        home
	Slight      slightStep
	Stood       float32 // seconds since Level last jumped, up to longestFormer
	Rate        errorRate
	Beat        beatV6 // only while older baselines are being read
	Lasting     lasting
	Seeds       [seeds]float64
	Zeros       float32 // share of the values that are exactly 0
	Fractional  bool    // some value was not a whole number
	Idle        bool    // it has had a healthy window at zero since it was last seen at Level
	Between     bool    // and then one far above, so Level only lies between its two levels
	Sessions    sessions
	Floor       floor
	Laps        laps
	Job         job
	Varied      bool   // some value was neither 0 nor 1
	Rejoined    uint8  // windows in Seeds since the series came back near Level
	Steps       uint8  // windows that had a step, up to trustedSteps
	Age         uint16 // windows learnt from, up to patience
	Waited      uint8  // windows with samples, up to WarmUp. A cached counter learns only from those that end a span.
	Away        uint16 // windows in a row in which the level was far from Level, on one side
}

// seed takes one of the first windows, whose values are sorted.
func (b *baseline) seed(sorted []float64) {
	b.Seeds[b.Age] = b.Last
	if b.Age++; b.Age < seeds {
		return
	}
	slices.Sort(b.Seeds[:])
	middle := b.Seeds[seeds/2]
	for i, level := range b.Seeds {
		b.Seeds[i] = math.Abs(level - middle)
	}
	slices.Sort(b.Seeds[:])
	b.move(middle)
	b.Least, b.Most = middle, middle
	b.Wander, b.Seeds = 2*b.Seeds[seeds/2], [seeds]float64{}
	b.Noise = max(b.Wander, sorted[len(sorted)*2/3]-sorted[len(sorted)/3])
}

// rejoin takes one of the windows after a fault or a silence. It reports whether their median has become the level.
func (b *baseline) rejoin() (moved bool) {
	b.Seeds[b.Rejoined] = b.Last
	if b.Rejoined = (b.Rejoined + 1) % seeds; b.Rejoined == 0 {
		slices.Sort(b.Seeds[:])
		b.move(b.Seeds[seeds/2])
	}
	return b.Rejoined == 0
}

func (b *baseline) move(to float64) {
	b.Level, b.Anchor, b.Lead, b.Away = to, to, 0, 0
}

// learn takes a healthy window, which came so long after one at the previous level. It reports whether the level jumped.
func (b *baseline) learn(m *metric, y *reference, values []float64, previous float64, elapsed time.Duration) (jumped bool) {
	move := b.Last - b.Level
	tolerated := -y.tolerance[low] <= move && move <= y.tolerance[high] && math.Abs(b.Last-b.Anchor) <= 2*y.tolerance[high]
	if y.returns && math.Abs(b.Last-b.Former.Level) < math.Abs(move) {
		return b.goBack(y)
	}
	improved, usual, far := m.improves(move), y.usual, math.Abs(move) > y.far
	b.Idle = m.config.Bad != High && (b.Last == 0 || b.Idle && far)
	b.Between = b.Idle && (b.Between || far && b.Last > betweenTimes*b.Level)
	tolerated = tolerated && !(improved && math.Abs(move) > max(m.tolerance(b.Last), y.far)) // Its end would not be.
	if b.heldBack(m, y, move) {
		b.pullAnchor(elapsed)
		return false
	}
	if b.Away == 0 || move*b.Kept < 0 {
		b.Away, b.Kept = 0, move
	}
	b.Kept = math.Copysign(min(math.Abs(move), math.Abs(b.Kept)), move)
	if !far || !tolerated && !improved && b.Age >= WarmUp {
		b.Away = 0
	} else if b.Away++; tolerated && b.Away >= settleAfter {
		b.leaveUnlessAstray(m, y)
		b.Level, b.Away = b.Level+b.tethered(m, y, b.Kept), 0
		return true
	} else if b.Away >= max(b.Age, settleAfter) && improved {
		b.leaveUnlessAstray(m, y)
		b.move(b.Last)
		b.Least, b.Most = b.Last, b.Last
		return true
	} else if !tolerated && improved {
		return false
	}

	b.Age = min(b.Age+1, patience)
	b.noteRange(y.anchor, min(elapsed, time.Hour))
	if y.homed {
		b.followHome(m, elapsed)
	}
	trusted := 0.0
	if b.Age <= 2*WarmUp { // A slow series may not have shown its noise yet, so a tolerated move counts in full.
		trusted = y.tolerance[low]
	}
	age, limit := float64(b.Age), max(clip*usual, trusted)
	reach, memory := limit, min(age, levelMemory)
	if y.count {
		reach, memory = max(limit, y.tolerance[high]), min(memory, max(float64(countMemory)/float64(elapsed), 4))
	} else if glided := y.glided(previous-b.Level, move); glided > 0 && elapsed > glideMemory/levelMemory {
		reach, memory = glided, max(float64(glideMemory)/float64(elapsed), 1)
	} else if m.isSignal() {
		memory = min(memory, max(float64(signalMemory)/float64(elapsed), 4))
	}
	b.Level += b.tethered(m, y, clamp(move, reach)/memory)
	b.pullAnchor(elapsed)
	if math.Abs(b.Level-y.anchor) > y.stated*decayShare && y.anchor != y.level || y.leash > 0 && math.Abs(b.Level-b.Anchor) > y.leash*decayShare && !m.improves(b.Level-b.Anchor) {
		return false // A decay is under way, and is not noise.
	}
	if b.surging(m, y, move) {
		return false
	}
	b.learnNoise(values, y.level, limit, max(clip*y.noise, trusted))
	return false
}

// learnNoise takes a window's values, and the level before it. Their median tells it at most limit, and each at most farthest.
func (b *baseline) learnNoise(values []float64, level, limit, farthest float64) {
	age, distance, zeros := float64(b.Age), 0.0, 0
	for _, v := range values {
		distance += min(math.Abs(v-level), farthest)
		if v == 0 {
			zeros++
		}
	}
	gain := 1.5 / min(age, 1.5*noiseMemory) // Faster than a plain mean, to shake off a poor first guess.
	b.Zeros += float32((float64(zeros)/float64(len(values)) - float64(b.Zeros)) / min(age-seeds, noiseMemory))
	b.Noise += (meanToSigma*distance/float64(len(values)) - b.Noise) * gain
	b.Smooth += (clamp(b.Last-level, limit) - b.Smooth) * min(float64(len(values))/smoothing, 1)
	b.Wander += (meanToSigma*math.Abs(b.Smooth) - b.Wander) * gain
}

// clamp shortens a move to some size.
func clamp(move, size float64) float64 { return min(max(move, -size), size) }

func median(sorted []float64) float64 { return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2 }

// pullAnchor lets the anchor follow the level. It does so in two stages, so the start of a decay hardly moves it.
func (b *baseline) pullAnchor(elapsed time.Duration) {
	pull := max(min(2*float64(elapsed)/float64(anchorMemory), 1), oneIf(b.Age <= WarmUp))
	b.Lead += (b.Level - b.Anchor - b.Lead) * pull
	b.Anchor, b.Lead = b.Anchor+b.Lead*pull, b.Lead*(1-pull)
}

// learnStep notes the smallest difference between values in a row, the first of which follows before.
func (b *baseline) learnStep(m *metric, before float64, values []float64) {
	if b.Steps == trustedSteps && b.Step < b.Noise/16 { // It is too fine to matter.
		return
	}
	least := MaxValue
	for _, v := range values {
		if step := math.Abs(v - before); step < least && step > 0 {
			least = step
		}
		before = v
	}
	// No signal is read so coarsely. A steady one that keeps dropping out would take its fault for its last digit.
	dropsOut := m.isSignal() && least > max(earlyTolerances*m.settling(b.Level), math.Abs(b.Level)/10)
	if least < MaxValue && !dropsOut {
		b.Step, b.Steps = min(cmp.Or(b.Step, least), least), min(b.Steps+1, trustedSteps)
	}
}
