package wire

// Set is a window's alerts, as first committed. It has no label, and never changes.
type Set struct {
	Window int64
	Epoch  uint64

	AlertLines, BlindLines, UndecidedLines, DegradedLines int
	OffLines, PlaceAlerts                                 int

	// Packed is the alerts, as CutAlertList reads them.
	Packed []byte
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
