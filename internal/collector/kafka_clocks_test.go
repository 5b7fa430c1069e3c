package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
)

func TestAStreamIsTestedWhileTheClusterLeadsEveryClock(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, lead := range []time.Duration{15 * time.Minute, 3 * time.Hour} {
		for votersAgree, faulty := range map[bool]string{true: `\.?A+`, false: `\?+`} {
			t.Run(fmt.Sprint(lead, votersAgree), func(t *testing.T) {
				inPlant(t, nil, func(p *plant) {
					p.warm()
					if p.ahead.Store(int64(lead)); votersAgree {
						p.votersBehind.Store(int64(lead))
					}
					p.stream(9 * window)
					p.faulty["L1"] = true
					p.wantStories(p.stream(5*window), map[bool]string{true: `\.+`, false: `\?+`}[votersAgree], map[uint32]string{1: faulty})
				})
			})
		}
	}
}

func TestNoChangeInAStreamIsLostToAWrongGuessAtTheTime(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, ahead := range []time.Duration{-time.Hour, -7 * time.Minute, 0, 5 * time.Minute, time.Hour} {
		t.Run(ahead.String(), func(t *testing.T) {
			inPlant(t, nil, func(p *plant) {
				for line := range 8 {
					p.setLink(line, "UP")
				}
				p.warm()
				p.setLink(6, "DOWN")
				p.stream(3 * window)
				p.guess = ahead
				p.restartAfter(window)
				p.stream(3 * window)
				p.setLink(1, "DOWN")
				p.setLink(6, "UP")
				p.stream(3 * window)
				p.ahead.Store(0)
				p.stream(window)
				p.guessed.Store(false)
				p.stream(3 * window)
				p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{1: `A+`})
			})
		})
	}
}

func TestAChangeInAStreamThatIsFarAheadOfTheGuessedTimeIsKept(t *testing.T) {
	inPlant(t, nil, func(p *plant) {
		for line := range 8 {
			p.setLink(line, "UP")
		}
		p.warm()
		p.guessed.Store(true)
		p.stream(window)
		p.sayState("DOWN", -time.Hour)
		p.wantStories(p.stream(window), `\.+`, map[uint32]string{1: `\?+`})
		p.ahead.Store(int64(time.Hour))
		p.votersBehind.Store(int64(time.Hour)) // This keeps the plant's polls fresh.
		p.stream(window)
		p.guessed.Store(false)
		p.stream(9 * window)
		p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{1: `A+`})
	})
}

func TestAStateFromAFastDeviceDoesNotComeBackOnceTheTimeIsKnown(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for _, c := range []struct {
		ahead             time.Duration
		first, last, want string
	}{
		{time.Hour, "UP", "DOWN", `A+`},
		{time.Hour, "DOWN", "UP", `\.+`},
		{270 * time.Second, "UP", "DOWN", `[A?]+`},
	} {
		t.Run(c.ahead.String()+c.first, func(t *testing.T) {
			inPlant(t, nil, func(p *plant) {
				for line := range 8 {
					p.setLink(line, "UP")
				}
				p.warm()
				p.guessed.Store(true)
				p.stream(window)
				p.sayState(c.first, -c.ahead)
				p.sayState(c.last, 0)
				p.guessed.Store(false)
				p.stream(4 * time.Minute)
				p.wantStories(p.stream(3*window), `\.+`, map[uint32]string{1: c.want})
			})
		})
	}
}
