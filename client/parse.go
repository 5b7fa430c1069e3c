package client

import (
	"encoding/json"
	"fmt"
	"strings"
	"unsafe"
)

// ParseWindow decodes the body of GET /v1/windows/{number}, as Raw returns it.
func ParseWindow(body []byte) (*Window, error) {
	return parseWindow(append([]byte(nil), body...))
}

// parseWindow takes body over: the alerts' names point into it. A storm has two
// million alerts, so the layout that aggregators write is read by hand, and
// anything else is left to encoding/json.
func parseWindow(body []byte) (*Window, error) {
	if window, ok := parseCanonical(unsafe.String(unsafe.SliceData(body), len(body))); ok {
		return window, nil
	}
	window := new(Window)
	if err := json.Unmarshal(body, window); err != nil {
		return nil, fmt.Errorf("unreadable window: %w", err)
	}
	return window, nil
}

func parseCanonical(body string) (*Window, bool) {
	head, rest, ok := strings.Cut(body, `,"alerts":[`)
	window := new(Window)
	if !ok || json.Unmarshal([]byte(head+"}"), &window.Summary) != nil {
		return nil, false
	}
	window.Alerts = make([]Alert, 0, max(0, min(window.AlertCount, len(rest)/len(`{"line":""}`))))
	for opening := `{"line":"`; strings.HasPrefix(rest, opening); opening = `,{"line":"` {
		var alert Alert
		if alert, rest, ok = parseAlert(rest[len(opening)-1:]); !ok {
			return nil, false
		}
		window.Alerts = append(window.Alerts, alert)
	}
	return window, rest == "]}\n"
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
