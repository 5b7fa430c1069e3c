package detect

import "math"

const (
	// quarantine is how many samples pass, at least, before they count as healthy.
	// A fault alerts sooner than that, and so teaches nothing.
	quarantine = 128
	// historyMemory is about how many samples a history remembers.
	historyMemory = 4096
)

// A tally counts samples.
type tally struct {
	Samples, Bad float32
	// Near counts the samples that came soon after a burst, and Again the bad ones among them.
	Near, Again float32
	// Past[k] counts the samples of finished bursts that came after their first k.
	Past [4]float32
}

func (t *tally) merge(other *tally, kept float32) {
	t.Samples, t.Bad = t.Samples*kept+other.Samples, t.Bad*kept+other.Bad
	t.Near, t.Again = t.Near*kept+other.Near, t.Again*kept+other.Again
	for k := range t.Past {
		t.Past[k] = t.Past[k]*kept + other.Past[k]
	}
}

// A history is what one count has seen while its series was healthy.
type history struct {
	Healthy, Waiting, Fresh tally
	Windows                 uint8 // up to WarmUp
	Spoilt                  bool  // the burst that is going on has alerted
}

func (h *history) add(samples int, bad float64) {
	h.Fresh.Samples += float32(samples)
	h.Fresh.Bad += float32(bad)
}

func (h *history) addBurst(length uint16) {
	if h.Spoilt || h.Windows < firstWindows && length >= outageRun {
		return
	}
	for k := range min(int(length), len(h.Fresh.Past)) {
		h.Fresh.Past[k] += float32(int(length) - k)
	}
}

// advance ends a window. The first windows count at once, since there is nothing else to go by.
func (h *history) advance(alerting, inBurst bool) {
	h.Spoilt = inBurst && (h.Spoilt || alerting)
	switch {
	case alerting:
		h.Healthy = tally{Samples: h.Healthy.Samples, Bad: h.Healthy.Bad}
		h.Fresh, h.Waiting, h.Windows = tally{}, tally{}, WarmUp
	case h.Windows < WarmUp:
		h.Healthy.merge(&h.Fresh, 1)
		h.Fresh, h.Windows = tally{}, h.Windows+1
	case h.Fresh.Samples >= min(quarantine, h.Healthy.Samples):
		h.Healthy.merge(&h.Waiting, max(0, 1-h.Waiting.Samples/historyMemory))
		h.Waiting, h.Fresh = h.Fresh, tally{}
	}
}

// burstsOver reports whether more than a share of its samples have begun a burst. Those in quarantine may show it too,
// since a fault that began in the first windows has part of its samples counted as healthy.
func (h *history) burstsOver(share float32) bool {
	var bursts, samples float32
	for _, t := range [...]*tally{&h.Healthy, &h.Waiting, &h.Fresh} {
		if bursts, samples = bursts+t.Past[0]-t.Past[1], samples+t.Samples; bursts > share*samples+1 {
			return true
		}
	}
	return false
}

// share returns a generous estimate of the share of the series' samples that are bad.
func (h *history) share() float64 {
	bad := float64(h.Healthy.Bad)
	return min(1.25*(bad+3*math.Sqrt(bad)+4)/float64(h.Healthy.Samples+1), 0.99)
}
