package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quorvet/quorvet/audit/record"
)

func TestAnAcknowledgementEndsWhenItShouldAndOnlyThen(t *testing.T) {
	// Events joined by + are of one window. "widened" is a "grew" that names another place.
	for history, right := range map[string]bool{
		"opened acknowledged grew recovering relapsed resolved":                true,
		"opened acknowledged widened+unacknowledged acknowledged":              true,
		"opened acknowledged grew+unacknowledged":                              false,
		"opened+escalated acknowledged spread+unacknowledged":                  true,
		"opened+escalated acknowledged spread":                                 false,
		"opened acknowledged spread+unacknowledged":                            false,
		"opened acknowledged grew+escalated+unacknowledged":                    true,
		"opened resolved acknowledged relapsed+unacknowledged":                 true,
		"opened resolved relapsed acknowledged recovering relapsed":            true,
		"opened acknowledged escalated":                                        false,
		"opened acknowledged resolved relapsed":                                false,
		"opened acknowledged recovering relapsed+unacknowledged":               false,
		"opened acknowledged resolved unacknowledged":                          false,
		"opened acknowledged acknowledged":                                     false,
		"opened escalated+unacknowledged":                                      false,
		"opened acknowledged widened+unacknowledged acknowledged acknowledged": false,
	} {
		t.Run(history, func(t *testing.T) {
			var items []string
			place, severity := "on a port", "warning"
			for window, together := range strings.Fields(history) {
				for what := range strings.SplitSeq(together, "+") {
					switch what {
					case "widened":
						what, place = "grew", "across a node"
					case "escalated":
						severity = "critical"
					}
					items = append(items, fmt.Sprintf(`{"seq":%d,"incident":1,"window":%d,"type":%q,"text":"%d lines %s","severity":%q}`,
						len(items)+1, window+1, what, 2+window, place, severity))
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

func TestASilenceThatIsStillInForceEndsNoAcknowledgement(t *testing.T) {
	const lift, note = `"silence":7,"type":"unsilenced"`, `"incident":1,"type":"noted"`
	for name, c := range map[string]struct {
		before, after, at string
		found             bool
	}{
		"in force":       {note, note, "2026-01-01T01:00:00Z", true},
		"lifted later":   {note, lift, "2026-01-01T01:00:00Z", true},
		"another lifted": {`"silence":8,"type":"unsilenced"`, note, "2026-01-01T01:00:00Z", true},
		"lifted":         {lift, note, "2026-01-01T01:00:00Z", false},
		"expired":        {note, note, "2026-01-02T00:00:00Z", false},
	} {
		t.Run(name, func(t *testing.T) {
			r := tellOfVictim(t, nil)
			r.Changes = append(r.Changes, record.Change{Key: record.Key{Kind: record.Silence, Subject: "work"}})
			events(fmt.Sprintf(`{"seq":1,"incident":1,"window":1,"type":"opened"},{"seq":2,"incident":1,"type":"acknowledged"},
				{"seq":3,"silence":7,"type":"silenced","text":"work","at":"2026-01-01T00:00:00Z"},{"seq":4,%s},
				{"seq":5,"incident":1,"silence":7,"type":"unacknowledged","at":%q},{"seq":6,%s}`, c.before, c.at, c.after))(r)
			if c.found {
				expect(t, r, Withdrawn)
			} else {
				expect(t, r)
			}
		})
	}
}

func TestOneSilenceEndsOnlyOneAcknowledgementOfAnIncident(t *testing.T) {
	r := tellOfVictim(t, nil)
	r.Changes = append(r.Changes, record.Change{Key: record.Key{Kind: record.Silence, Subject: "work"}})
	events(`{"seq":1,"incident":1,"window":1,"type":"opened"},{"seq":2,"incident":1,"type":"acknowledged"},
		{"seq":3,"silence":7,"type":"silenced","text":"work"},{"seq":4,"silence":7,"type":"unsilenced"},{"seq":5,"incident":1,"silence":7,"type":"unacknowledged"},
		{"seq":6,"incident":1,"type":"acknowledged"},{"seq":7,"incident":1,"silence":7,"type":"unacknowledged"}`)(r)
	expect(t, r, Withdrawn)
}
