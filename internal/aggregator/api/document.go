package api

import (
	"fmt"
	"strconv"

	"github.com/quorvet/quorvet/internal/model/pooled"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// This file fixes the bytes of a window for ever: replicas of different
// versions must serve the same ones. So it uses no encoder that could change
// with a Go release, and a new member needs a new path.

const timeLayout = "2006-01-02T15:04:05.000Z"

// alertDocument is the answer to GET /v1/windows/{number}.
func alertDocument(record *state.PackedRecord, head *state.Head) document {
	heading := fmt.Appendf(windowHeading(record.Window, head.Schedule), `"status":"%s","epoch":%d,"alert_count":%d,`+
		`"blind_lines":%d,"degraded_lines":%d,"latency_ms":%d,"previous":"%s","digest":"%s",`,
		record.Status, record.Epoch, record.AlertLines,
		record.BlindLines, record.DegradedLines, record.LatencyMS, record.Previous, record.Digest)
	return alertList(appendAnnexHeading(heading, head, record.Window, record.Link), record.Alerts.Len(), head.Current.Inventory, record.Alerts.Indexed().At)
}

// lateDocument is the answer to GET /v1/windows/{number}/late.
func lateDocument(list *wire.LateList, schedule wire.Schedule, lines *topology.Inventory) document {
	heading := fmt.Appendf(windowHeading(list.Window, schedule), `"status":"%s","complete":%t,"alert_count":%d,"previous":"%s","digest":"%s",`,
		list.Status, list.Complete, len(list.Alerts), list.Previous, list.Digest)
	return alertList(heading, len(list.Alerts), lines, func(i int) wire.Alert { return list.Alerts[i] })
}

// setHeading begins both forms of GET /v1/windows/{number}/set.
func setHeading(set *wire.Set, head *state.Head) []byte {
	heading := fmt.Appendf(windowHeading(set.Window, head.Schedule), `"epoch":%d,"alert_count":%d,"blind_lines":%d,"undecided_lines":%d,"degraded_lines":%d,`,
		set.Epoch, set.AlertLines, set.BlindLines, set.UndecidedLines, set.DegradedLines)
	return appendAnnexHeading(heading, head, set.Window, wire.AnnexLink{OffLines: set.OffLines, PlaceAlerts: set.PlaceAlerts})
}

func windowHeading(window int64, schedule wire.Schedule) []byte {
	return fmt.Appendf(nil, `{"window":%d,"start":"%s","end":"%s",`, window, schedule.Start(window).Format(timeLayout), schedule.End(window).Format(timeLayout))
}

func alertList(heading []byte, count int, lines *topology.Inventory, at func(i int) wire.Alert) document {
	return document{head: append(heading, `"alerts":[`...), items: count, appendItem: func(dst []byte, i int) []byte {
		alert := at(i)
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

// lineList is the answer to GET /v1/windows/{number}/blind, and to /undecided.
func lineList(window int64, all bool, ids []uint32, lines *topology.Inventory) document {
	head := fmt.Appendf(nil, `{"window":%d,"all":%t,"lines":[`, window, all)
	return document{head: head, items: len(ids), appendItem: func(dst []byte, i int) []byte {
		return appendString(dst, lines.Name(ids[i]))
	}}
}

// placeList is the answer to GET /v1/windows/{number}/places.
func placeList(window int64, alerts []wire.PlaceAlert, inventory *topology.Inventory) document {
	head, name := fmt.Appendf(nil, `{"window":%d,"places":[`, window), pooled.Namer(inventory)
	return document{head: head, items: len(alerts), appendItem: func(dst []byte, i int) []byte {
		claim := alerts[i].Place
		place := pooled.Place(inventory, claim)
		dst = appendString(fmt.Appendf(dst, `{"level":"%s","name":`, claim.Level()), name(claim))
		dst = appendString(append(dst, `,"region":`...), place.Region)
		dst = appendString(append(dst, `,"node":`...), place.Node)
		dst = appendString(append(dst, `,"port":`...), place.Port)
		return append(fmt.Appendf(dst, `,"trouble":"%s"`, claim.Trouble()), alertEndings[alerts[i].E]...)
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
