// Package suspects names the collectors that depart from their committees. It
// does no I/O, and its findings never change an alert set.
package suspects

// Behaviour is the way in which a collector departs from its committee.
type Behaviour string

const (
	Flooding    Behaviour = "flooding"    // reports faults that its committee does not see
	Hiding      Behaviour = "hiding"      // passes lines that its committee finds faulty
	Withholding Behaviour = "withholding" // gives no verdict where its committee does
)

// Stance tells a collector that may only be down from one that says untrue things.
type Stance string

const (
	Silent        Stance = "silent"
	Contradicting Stance = "contradicting"
)

// Finding is the case against one collector.
type Finding struct {
	Collector string    `json:"collector"`
	Committee int       `json:"committee"`
	Behaviour Behaviour `json:"behaviour"`
	Stance    Stance    `json:"stance"`
	Score     float64   `json:"score"`   // the share of recent windows in which it departed, from 0 to 1
	Windows   int       `json:"windows"` // the number of those windows
	Lines     int       `json:"lines"`   // the lines on which it departed in the last of them
	Last      int64     `json:"last_window"`

	// Suspects is how many of the committee's Seats are named, this one included.
	Suspects int `json:"committee_suspects"`
	Seats    int `json:"committee_seats"`
	// NearHalf warns that the committee's suspects are close to the half at
	// which its alerts can no longer be trusted.
	NearHalf bool `json:"near_half"`
}
