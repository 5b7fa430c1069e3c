package memory

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/anchor"
)

// Line 0 fails, and line 1 creeps too slowly to stir. A second Memory, which forgets what it has looked at, says when each has really moved.
func TestAFaultIsOfferedAtOnceAndACreepWithinItsReview(t *testing.T) {
	const window, first, begins = 10 * time.Second, 180_000_000, 200
	d, random := detect.New(detect.Config{}, window), rand.New(rand.NewPCG(1, 2))
	d.SetLines([]string{"fails", "creeps"})
	metric, _ := d.Metric("snr_margin_db")
	thorough, sparing := New(d, window), New(d, window)
	var movedIn [2][2]int64 // by memory and line
	for w := range int64(2000) {
		levels := [2]float64{20, 20 - 0.001*float64(max(w-begins, 0))}
		if w > begins+7 {
			levels[0] = 8
		}
		for line, level := range levels {
			d.Observe(line, metric, time.Unix((first+w)*10, 0), level+0.02*random.NormFloat64())
		}
		d.Close(first + w)
		clear(thorough.unmoved)
		for line := range levels {
			for which, m := range []*Memory{sparing, thorough} {
				if w == begins {
					m.Offer(new(anchor.Pack), math.MaxInt, uint32(line), line)
				}
				if w >= begins && m.Moved(first+w, line) && movedIn[which][line] == 0 {
					movedIn[which][line] = w
				}
			}
		}
	}
	got, want := movedIn[0], movedIn[1]
	if want[0] == 0 || got[0] != want[0] {
		t.Errorf("the fault moved its line in window %d, and was told in %d", want[0], got[0])
	}
	if late := got[1] - want[1]; want[1] == 0 || late <= 0 || late > reviewWindows {
		t.Errorf("the creep moved its line in window %d, and was told in %d", want[1], got[1])
	}
}
