package collector

import (
	"fmt"
	"testing"
	"time"
)

func TestAStreamIsTestedWhileTheClusterLeadsEveryClock(t *testing.T) {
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
