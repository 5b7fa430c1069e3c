package check

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnAcknowledgementEndsWhenItShouldAndOnlyThen(t *testing.T) {
	// Events joined by + are of one window.
	for history, right := range map[string]bool{
		"opened acknowledged grew recovering relapsed resolved":             true,
		"opened acknowledged grew+unacknowledged acknowledged":              true,
		"opened acknowledged grew+escalated+unacknowledged":                 true,
		"opened resolved acknowledged relapsed+unacknowledged":              true,
		"opened resolved relapsed acknowledged recovering relapsed":         true,
		"opened acknowledged escalated":                                     false,
		"opened acknowledged resolved relapsed":                             false,
		"opened acknowledged recovering relapsed+unacknowledged":            false,
		"opened acknowledged resolved unacknowledged":                       false,
		"opened acknowledged acknowledged":                                  false,
		"opened escalated+unacknowledged":                                   false,
		"opened acknowledged grew+unacknowledged acknowledged acknowledged": false,
	} {
		t.Run(history, func(t *testing.T) {
			var items []string
			for window, together := range strings.Fields(history) {
				for what := range strings.SplitSeq(together, "+") {
					items = append(items, fmt.Sprintf(`{"seq":%d,"incident":1,"window":%d,"type":%q}`, len(items)+1, window+1, what))
				}
			}
			r := tellOfVictim(t, nil)
			if events(strings.Join(items, ","))(r); right {
				expect(t, r)
			} else {
				expect(t, r, Withdrawn)
			}
		})
	}
}

func TestOnlyASilenceThatWasMadeEndsAnAcknowledgement(t *testing.T) {
	for silence, broken := range map[int][]Rule{7: nil, 8: {Withdrawn}} {
		r := tellOfVictim(t, nil)
		events(fmt.Sprintf(`{"seq":1,"incident":1,"window":1,"type":"opened"},{"seq":2,"incident":1,"type":"acknowledged"},
			{"seq":3,"silence":7,"type":"silenced"},{"seq":4,"incident":1,"silence":%d,"type":"unacknowledged"}`, silence))(r)
		expect(t, r, broken...)
	}
}
