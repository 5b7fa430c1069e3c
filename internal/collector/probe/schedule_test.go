package probe

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTurnsOfUnlimitedModemsWaitForACalmRound(t *testing.T) {
	const due = calmRound / 2
	lineWith := func(change func(*line)) *line {
		l := newLine("L")
		l.turnAt, l.wake = due, due
		change(l)
		return l
	}
	calm := lineWith(func(*line) {})
	for name, c := range map[string]struct {
		change func(*line)
		want   time.Duration
	}{
		"a turn":                 {func(*line) {}, calmRound},
		"a deaf modem's turn":    {func(l *line) { l.limited, l.modem.Deaf = true, true }, calmRound},
		"a limited modem's turn": {func(l *line) { l.limited = true }, due},
		"a fast probe":           {func(l *line) { l.fastAt = due }, due},
		"a train":                {func(l *line) { l.modem.trainAt = due }, due},
		"a volley":               {func(l *line) { l.spare.sendAt = due }, due},
	} {
		if got := (queue{calm, calm, calm, calm, lineWith(c.change)}).restUntil(calmRound); got != c.want {
			t.Errorf("before %s it rests until %v, want %v", name, got, c.want)
		}
	}
	if got := slices.Repeat(queue{calm}, roundProbes+1).restUntil(calmRound); got > 0 {
		t.Errorf("it rests until %v, and then sends a burst", got)
	}
}
