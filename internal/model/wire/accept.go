package wire

import "time"

// AcceptanceLife is how long, at least, an acceptance waits for a collector that is down.
const AcceptanceLife = 7 * 24 * time.Hour

// Acceptance is an operator's word that some lines have changed for good and
// harmlessly, so that their collectors should learn them afresh.
type Acceptance struct {
	// Serial grows with each acceptance. A collector acts on each once.
	Serial int64    `json:"serial"`
	Lines  []string `json:"lines"`
	// Quiet names those of them that had no active fault, so that a collector can have missed nothing.
	Quiet []string `json:"quiet,omitempty"`
}
