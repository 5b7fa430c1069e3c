package client

import (
	"context"
	"iter"
)

// Suspect is the case against a collector that departs from its committee.
type Suspect struct {
	Collector string `json:"collector"`
	Committee int    `json:"committee"`
	// Behaviour is "flooding", "hiding" or "withholding".
	Behaviour string `json:"behaviour"`
	// Stance is "silent" for one that may only be down, or "contradicting".
	Stance string `json:"stance"`
	// Score is the share of recent windows in which it departed, and Windows their number.
	Score   float64 `json:"score"`
	Windows int     `json:"windows"`
	// Lines is on how many it departed in LastWindow.
	Lines      int   `json:"lines"`
	LastWindow int64 `json:"last_window"`
	// CommitteeSuspects of the CommitteeSeats are named. NearHalf warns that
	// they are close to the half at which its alerts cannot be trusted.
	CommitteeSuspects int  `json:"committee_suspects"`
	CommitteeSeats    int  `json:"committee_seats"`
	NearHalf          bool `json:"near_half"`
	Quarantined       bool `json:"quarantined"`
}

// Quarantined is a collector whose reports count as missing.
type Quarantined struct {
	Collector string `json:"collector"`
	Stamp
	Reason string `json:"reason,omitempty"`
}

// QuarantineRequest names collectors to quarantine.
type QuarantineRequest struct {
	Collectors []string `json:"collectors"`
	Reason     string   `json:"reason,omitempty"`
	// AcceptBlindLines is how many lines the quarantine may blind. If it would
	// blind more, it fails with ErrConflict, and Error.BlindLines says how many.
	AcceptBlindLines int `json:"accept_blind_lines,omitempty"`
}

// QuarantineResult is the effect of a quarantine or a release.
type QuarantineResult struct {
	// Quarantined counts all the collectors that now are.
	Quarantined int `json:"quarantined"`
	// BlindLines is how many lines this change has blinded.
	BlindLines int `json:"blind_lines"`
}

// Suspects yields the suspect collectors, worst first. It needs an operator.
func (c *Client) Suspects(ctx context.Context) iter.Seq2[Suspect, error] {
	return list[Suspect](ctx, c, "/v1/suspects", nil)
}

// Quarantined yields the collectors in quarantine. It needs an operator.
func (c *Client) Quarantined(ctx context.Context) iter.Seq2[Quarantined, error] {
	return list[Quarantined](ctx, c, "/v1/quarantine", nil)
}

// Quarantine makes collectors' reports count as missing. It needs an operator.
func (c *Client) Quarantine(ctx context.Context, request QuarantineRequest) (QuarantineResult, error) {
	return post[QuarantineResult](ctx, c, "/v1/quarantine", request)
}

// Release ends the quarantine of collectors. It needs an operator.
func (c *Client) Release(ctx context.Context, collectors ...string) (QuarantineResult, error) {
	return post[QuarantineResult](ctx, c, "/v1/release", map[string][]string{"collectors": collectors})
}
