package api

import (
	"fmt"
	"strconv"

	"github.com/quorvet/quorvet/internal/placement"
	"github.com/quorvet/quorvet/internal/wire"
)

// This file fixes the bytes of a window for ever: replicas of different
// versions must serve the same ones. So it uses no encoder that could change
// with a Go release, and a new member needs a new path.

const timeLayout = "2006-01-02T15:04:05.000Z"

// alertDocument is the answer to GET /v1/windows/{number}.
func alertDocument(record *wire.Record, schedule wire.Schedule, lines *placement.Inventory) document {
	head := fmt.Appendf(nil, `{"window":%d,"start":"%s","end":"%s","status":"%s","epoch":%d,"alert_count":%d,`+
		`"blind_lines":%d,"degraded_lines":%d,"latency_ms":%d,"previous":"%s","digest":"%s","alerts":[`,
		record.Window, schedule.Start(record.Window).Format(timeLayout), schedule.End(record.Window).Format(timeLayout),
		record.Status, record.Epoch, record.AlertLines,
		record.BlindLines, record.DegradedLines, record.LatencyMS, record.Previous, record.Digest)
	return document{head: head, items: len(record.Alerts), appendItem: func(dst []byte, i int) []byte {
		alert := record.Alerts[i]
		dst = appendString(append(dst, `{"line":`...), lines.Name(alert.Line))
		return append(dst, alertEndings[alert.E]...)
	}}
}

// alertEndings holds what follows an alert's name, for each Strength.
var alertEndings = func() (endings [256]string) {
	for e := range endings {
		endings[e] = `,"e":` + strconv.FormatUint(wire.Strength(e).Value(), 10) + "}"
	}
	return endings
}()

// blindDocument is the answer to GET /v1/windows/{number}/blind.
func blindDocument(record *wire.Record, lines *placement.Inventory) document {
	blind := record.Blind
	if record.AllBlind {
		blind = lines.ActiveIDs()
	}
	head := fmt.Appendf(nil, `{"window":%d,"all":%t,"lines":[`, record.Window, record.AllBlind)
	return document{head: head, items: len(blind), appendItem: func(dst []byte, i int) []byte {
		return appendString(dst, lines.Name(blind[i]))
	}}
}

// appendString quotes UTF-8 text, escaping only what JSON requires.
func appendString(dst []byte, s string) []byte {
	dst = append(dst, '"')
	start := 0
	for i := range len(s) {
		switch c := s[i]; {
		case c < ' ':
			dst, start = fmt.Appendf(append(dst, s[start:i]...), `\u%04x`, c), i+1
		case c == '"' || c == '\\':
			dst, start = append(append(dst, s[start:i]...), '\\'), i
		}
	}
	return append(append(dst, s[start:]...), '"')
}
