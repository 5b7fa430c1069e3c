package collector

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A modem that has lost its signal keeps trying, and a label names the step that it is at.
func TestALinkIsHealthyAfterItsRepairWhateverLabelsItHadMeanwhile(t *testing.T) {
	steps := []string{"Silent", "Handshake", "Training", "Idle"}
	type outage struct {
		metric string
		step   func(second int) string
	}
	cases := map[string]outage{}
	for _, metric := range []string{"wan_online", "link_up"} {
		for _, dwell := range []int{1, 2, 5} {
			for n := 2; n <= len(steps); n++ {
				cases[fmt.Sprint(metric, " ", n, " steps of ", dwell)] = outage{metric, func(second int) string { return steps[second/dwell%n] }}
			}
		}
		for seed := range uint64(6) {
			random := rand.New(rand.NewPCG(seed, 1))
			cases[fmt.Sprint(metric, " seed ", seed)] = outage{metric, func(int) string { return steps[random.IntN(len(steps))] }}
		}
	}
	eachCase(t, cases, func(t *testing.T, _ string, c outage) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		up := always("modem,detail=Showtime " + c.metric + "=1")
		b.send(30, up)
		for range 2 {
			down := func(second int) []string { return []string{"modem,detail=" + c.step(second) + " " + c.metric + "=0"} }
			wantLetters(t, b.storyOf(15, down), `.{0,5}A+`)
			wantLetters(t, b.storyOf(40, up), `.{0,10}\.+`)
		}
	})
}

func TestChannelsKeepTheirBaselinesWhenTheirRowsAreReordered(t *testing.T) {
	eachCase(t, map[string]string{
		"ids":         "channel=%d,channel_id=%d,frequency=%[2]d00",
		"frequencies": "channel=%d,frequency=%d00",
		"indexes":     "channel_index=%d,dcid=%d",
	}, func(t *testing.T, _ string, labels string) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		listed := func(lost int, ids ...int) (rows []string) {
			for row, id := range ids {
				rows = append(rows, fmt.Sprintf("modem,"+labels, row+1, id)+fmt.Sprintf(" snr_db=%d", pick(id == lost, 20, 45-4*id)))
			}
			return rows
		}
		b.send(30, always(listed(0, 1, 2, 3)...))
		wantLetters(t, b.storyOf(20, always(listed(0, 3, 1, 2)...)), `[.?]{0,2}\.+`)
		wantLetters(t, b.storyOf(20, always(listed(1, 2, 3, 1)...)), `.{0,5}A+`)
	})
}
