package client

import (
	"context"
	"fmt"
	"iter"
	"net/url"
	"time"
)

// Spell is a run of windows in which a line was not seen to be healthy.
type Spell struct {
	// State is "alert", "blind", "off", "unwatched" if the cluster or its inventory did not have the line,
	// or "unknown" if the windows have expired or are yet to come.
	State   string    `json:"state"`
	From    int64     `json:"from_window"`
	Through int64     `json:"through_window"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	// Late marks late alerts, and Undecided a line that was blind as an undecided one.
	Late      bool `json:"late,omitempty"`
	Undecided bool `json:"undecided,omitempty"`
	// PeakE is the largest e-value of an alert spell.
	PeakE uint64 `json:"peak_e,omitempty"`
}

// Precedes reports whether a spell goes on as another, with no window between them.
func (s Spell) Precedes(next Spell) bool {
	return s.Through+1 == next.From && s.State == next.State && s.Late == next.Late && s.Undecided == next.Undecided
}

// History is one page of a line's past. Between its spells the line had verdicts and did not alert.
type History struct {
	Place   Place `json:"place"`
	Retired bool  `json:"retired"`
	// Labels are those that the line has now.
	Labels map[string]string `json:"labels,omitempty"`
	// From and Through are the windows that this page covers. A spell may go on in the next page.
	From    int64 `json:"from_window"`
	Through int64 `json:"through_window"`
	Page[Spell]
}

// Move says that a line was at another place from a window on.
type Move struct {
	Window int64 `json:"window"`
	// At is that window's start.
	At   time.Time `json:"at"`
	From Place     `json:"from"`
	To   Place     `json:"to"`
}

// Moves yields those of a line, newest first. They are kept for 90 days at least.
func (c *Client) Moves(ctx context.Context, line string) iter.Seq2[Move, error] {
	return list[Move](ctx, c, "/v1/history/moves", url.Values{"line": {line}})
}

// Spells yields the spells of a line in a period, newest first.
func (c *Client) Spells(ctx context.Context, line string, period Period) iter.Seq2[Spell, error] {
	query := period.query()
	query.Set("line", line)
	return func(yield func(Spell, error) bool) {
		var held Spell // Its start may be on the next page.
		for spell, err := range list[Spell](ctx, c, "/v1/history", query) {
			switch {
			case err != nil:
				yield(Spell{}, err)
				return
			case spell.Precedes(held):
				held.From, held.Start, held.PeakE = spell.From, spell.Start, max(held.PeakE, spell.PeakE)
			case held.State != "" && !yield(held, nil):
				return
			default:
				held = spell
			}
		}
		if held.State != "" {
			yield(held, nil)
		}
	}
}

// Evidence is what a line's collectors said in one window.
type Evidence struct {
	Line   string `json:"line"`
	Window int64  `json:"window"`
	Reason
	// ReasonWindow is set if the Reason is that of an earlier window of the same spell.
	ReasonWindow int64 `json:"reason_window,omitempty"`
	// AddressTakenBy names the line that has been given this one's address, which leaves it blind. It tells of now, so
	// it is left out if a window is asked for by number.
	AddressTakenBy string `json:"address_taken_by,omitempty"`
	// Sources is how many independent ones the line has. It too tells of now.
	Sources int `json:"sources,omitempty"`
	// Testimonies begin with the strongest.
	Testimonies []Testimony `json:"testimonies"`
}

// Reason is why a line alerted, as a majority of its collectors say. It is empty if they do not.
type Reason struct {
	Metric string `json:"metric,omitempty"`
	// Value is the metric's, and Expected the baseline or limit that it passed. They are set if Metric is.
	Value    *float64 `json:"value,omitempty"`
	Expected *float64 `json:"expected,omitempty"`
	// Why says the same for people: "rx_power_dbm -31.2, expected -19.4".
	Why string `json:"why,omitempty"`
}

// Testimony is one collector's verdict.
type Testimony struct {
	// Collector is given to operators only.
	Collector string `json:"collector,omitempty"`
	// Verdict is "outlier", "normal", "no_data", "missing" or "quarantined".
	Verdict string `json:"verdict"`
	// P is an outlier's p-value, rounded up.
	P float64 `json:"p,omitempty"`
}

// Evidence returns what a line's collectors said in a window, or in the latest
// with FromLatest. It is kept for recent windows, and for the window in which an
// incident opened with the line among its 8 strongest. Of other alerts only the Reason may be
// kept, with no Testimonies. If nothing is kept, it returns ErrGone.
func (c *Client) Evidence(ctx context.Context, line string, window int64) (Evidence, error) {
	query := url.Values{"line": {line}}
	if window != FromLatest {
		query.Set("window", fmt.Sprint(window))
	}
	return get[Evidence](ctx, c, "/v1/evidence?"+query.Encode())
}
