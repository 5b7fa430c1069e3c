package wire

import (
	"errors"

	"github.com/quorvet/quorvet/internal/model/lineset"
)

// Set is a window's alerts, as first committed. It has no label, and never changes.
type Set struct {
	Window int64
	Epoch  uint64

	AlertLines, BlindLines, UndecidedLines, DegradedLines int
	OffLines, PlaceAlerts                                 int

	// Packed is the alerts, as AppendAlerts encodes them.
	Packed []byte
}

// AppendAlerts encodes alerts that ascend by line: their lines as a packed set, and a byte of strength for each.
func AppendAlerts(dst []byte, alerts []Alert) []byte {
	lines, strengths := make([]uint32, len(alerts)), make([]byte, len(alerts))
	for i, alert := range alerts {
		lines[i], strengths[i] = alert.Line, byte(alert.E)
	}
	return append(lineset.AppendPacked(dst, lines), strengths...)
}

// CutAlerts reads what AppendAlerts wrote, for lines below limit. The strengths share memory with data.
func CutAlerts(data []byte, limit int) (lines []uint32, strengths, rest []byte, err error) {
	if lines, data, err = lineset.DecodePacked(nil, data, limit); err != nil {
		return nil, nil, nil, err
	}
	if len(data) < len(lines) {
		return nil, nil, nil, errors.New("fewer e-values than alerts")
	}
	return lines, data[:len(lines)], data[len(lines):], nil
}

// DecodeAlerts is CutAlerts, for a caller that wants them as Alerts.
func DecodeAlerts(data []byte, limit int) (alerts []Alert, rest []byte, err error) {
	lines, strengths, rest, err := CutAlerts(data, limit)
	return ZipAlerts(lines, strengths), rest, err
}

// ZipAlerts pairs each line with its byte of strength.
func ZipAlerts(lines []uint32, strengths []byte) []Alert {
	alerts := make([]Alert, len(lines))
	for i, line := range lines {
		alerts[i] = Alert{Line: line, E: Strength(strengths[i])}
	}
	return alerts
}

// LateList is the undecided lines of a window that late reports made alerts.
// It only grows until it is final, and then never changes.
type LateList struct {
	Window int64
	// Alerts ascend by line id.
	Alerts []Alert
	// Final says that no alert will be added. The fields below are set only then.
	Final bool
	// Complete is false if a report that never came could have added an alert.
	Complete bool
	Status   Label
	// Previous and Digest chain the lists of the windows that have undecided
	// lines. Any other list is no link, and has in both the digest of the last link before it that was not missed.
	Previous, Digest Digest
}
