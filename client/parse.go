package client

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"unsafe"
)

// ParseWindow decodes the body of GET /v1/windows/{number}, as Raw returns it.
func ParseWindow(body []byte) (*Window, error) {
	return parseWindow(append([]byte(nil), body...))
}

func parseWindow(body []byte) (*Window, error) {
	window := new(Window)
	var err error
	if window.Alerts, err = parseAlerts(body, &window.Summary); err != nil {
		return nil, err
	}
	return window, nil
}

// parseAlerts returns an object's alerts, and decodes its other members into heading. It takes
// body over: the alerts' names point into it. A storm has two million alerts, so the layout
// that aggregators write is read by hand, and anything else is left to encoding/json.
func parseAlerts(body []byte, heading any) ([]Alert, error) {
	if alerts, ok := parseCanonical(unsafe.String(unsafe.SliceData(body), len(body)), heading); ok {
		return alerts, nil
	}
	var list struct{ Alerts []Alert }
	if err := cmp.Or(json.Unmarshal(body, heading), json.Unmarshal(body, &list)); err != nil {
		return nil, fmt.Errorf("unreadable window: %w", err)
	}
	return list.Alerts, nil
}

func parseCanonical(body string, heading any) ([]Alert, bool) {
	head, rest, ok := strings.Cut(body, `,"alerts":[`)
	if !ok || json.Unmarshal([]byte(head+"}"), heading) != nil {
		return nil, false
	}
	alerts := make([]Alert, 0, min(strings.Count(rest, "}"), len(rest)/len(`{"line":""}`)))
	for opening := `{"line":"`; strings.HasPrefix(rest, opening); opening = `,{"line":"` {
		var alert Alert
		if alert, rest, ok = parseAlert(rest[len(opening)-1:]); !ok {
			return nil, false
		}
		alerts = append(alerts, alert)
	}
	return alerts, rest == "]}\n"
}

// parseAlert reads `"NAME","e":N}`, and returns what follows.
func parseAlert(s string) (alert Alert, rest string, ok bool) {
	if alert.Line, s, ok = parseString(s); !ok {
		return alert, "", false
	}
	if s, ok = strings.CutPrefix(s, `,"e":`); !ok {
		return alert, "", false
	}
	e, digits := parseDigits(s)
	alert.E = e
	rest, ok = strings.CutPrefix(s[digits:], "}")
	return alert, rest, ok && digits > 0
}

// parseString reads the JSON string that s begins with.
func parseString(s string) (value, rest string, ok bool) {
	escaped := false
	for i := 1; i < len(s); i++ {
		switch s[i] {
		case '\\':
			escaped = true
			i++
		case '"':
			if escaped {
				return unescape(s[:i+1], s[i+1:])
			}
			return s[1:i], s[i+1:], true
		}
	}
	return "", "", false
}

func unescape(quoted, rest string) (string, string, bool) {
	var value string
	err := json.Unmarshal([]byte(quoted), &value)
	return value, rest, err == nil
}

// parseDigits reads up to 19 leading digits, which always fit.
func parseDigits(s string) (value uint64, digits int) {
	for digits < len(s) && digits < 19 && s[digits]-'0' <= 9 {
		value = value*10 + uint64(s[digits]-'0')
		digits++
	}
	return value, digits
}
