package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

// NoLeader is Status.Leader while there is none.
const NoLeader = -1

// Status is one aggregator's view of the cluster. A recovering aggregator gives it too.
type Status struct {
	Cluster string `json:"cluster"`
	// Self is the index of the aggregator that answered.
	Self int `json:"self"`
	// Leader is an aggregator's index, or NoLeader.
	Leader int    `json:"leader"`
	Term   uint64 `json:"term"`
	// Time is the cluster's, as a majority of voters keeps it.
	Time     time.Time `json:"time"`
	WindowMS int64     `json:"window_ms"`
	LagMS    int64     `json:"lag_ms"`
	// FirstWindow is the oldest that can be read, and LastWindow the last
	// decided. Both are 0 until one has been decided.
	FirstWindow int64  `json:"first_window"`
	LastWindow  int64  `json:"last_window"`
	Epoch       uint64 `json:"epoch"`
	Lines       int    `json:"lines"`
	Committees  int    `json:"committees"`
	PerLine     int    `json:"per_line"`
	// Collectors counts those with a seat, and CollectorsHeard those of them that reported lately.
	Collectors      int `json:"collectors"`
	CollectorsHeard int `json:"collectors_heard"`
	Quarantined     int `json:"quarantined"`
	// CaptureProbability is the chance that some committee has a lying majority
	// if a share Compromised of the collectors, chosen blindly, lie.
	CaptureProbability float64            `json:"capture_probability"`
	Compromised        float64            `json:"compromised"`
	Aggregators        []AggregatorStatus `json:"aggregators"`
	// Sources counts the lines by how many independent ones they have, fewest first.
	Sources []SourceCount `json:"sources,omitempty"`
	// Removed has the indexes of the aggregators that have left for good.
	Removed []int `json:"removed,omitempty"`
	// Warnings are sentences for an operator. They name no collector.
	Warnings []string `json:"warnings,omitempty"`
}

// Aggregator returns the entry of the aggregator with that index.
func (s Status) Aggregator(index int) (AggregatorStatus, bool) {
	for _, a := range s.Aggregators {
		if a.Index == index {
			return a, true
		}
	}
	return AggregatorStatus{}, false
}

// AggregatorStatus is one aggregator's health. Only Index, Address, Voter and Merger
// mean anything unless it is Reachable.
type AggregatorStatus struct {
	Index   int    `json:"index"`
	Address string `json:"address"`
	Site    string `json:"site,omitempty"`
	Voter   bool   `json:"voter"`
	// Merger says that it has no log, and serves no readers.
	Merger    bool `json:"merger,omitempty"`
	Reachable bool `json:"reachable"`
	// Serving is false until a node that has started has caught up.
	Serving bool   `json:"serving"`
	Phase   string `json:"phase"`
	// WaitingFor lists the voters whose answers its recovery still needs.
	WaitingFor []int `json:"waiting_for,omitempty"`
	// SafeToStop says that, if only this one is stopped now, the cluster goes on and it can start again. UnsafeBecause says why not.
	SafeToStop    bool   `json:"safe_to_stop"`
	UnsafeBecause string `json:"unsafe_because,omitempty"`
	// Applied is its position in the log.
	Applied    uint64 `json:"applied"`
	LastWindow int64  `json:"last_window"`
	// Links counts the collectors that are connected to it.
	Links int `json:"links"`
	// ClockOffsetMS is its own clock less the cluster's.
	ClockOffsetMS int64  `json:"clock_offset_ms"`
	Version       string `json:"version,omitempty"`
}

// Status asks any aggregator for its view. If that one is not a member, or
// reaches only a minority, it takes the view of the one that reaches the most voters.
func (c *Client) Status(ctx context.Context) (Status, error) {
	addresses := c.addresses.list()
	best, err := get[Status](ctx, c, "/v1/status")
	if reached, voters := best.reach(); err != nil || len(addresses) == 1 || 2*reached > voters {
		return best, err
	}
	ctx, cancel := context.WithTimeout(ctx, otherViewsTimeout)
	defer cancel()
	views := make([]Status, len(addresses))
	var asking sync.WaitGroup
	for i, address := range addresses {
		asking.Go(func() { views[i], _ = c.Pin(address).Status(ctx) }) // One that fails reaches nobody.
	}
	asking.Wait()
	most, _ := best.reach()
	for _, view := range views {
		if reached, _ := view.reach(); reached > most {
			best, most = view, reached
		}
	}
	return best, nil
}

// otherViewsTimeout outlasts an aggregator's own wait for its peers.
const otherViewsTimeout = 1500 * time.Millisecond

// reach counts the voters, and those that answered. One that is no member, or is from before a restore, reaches none.
func (s Status) reach() (reached, voters int) {
	self, member := s.Aggregator(s.Self)
	for _, a := range s.Aggregators {
		if !a.Voter {
			continue
		}
		if voters++; a.Reachable && member && self.Phase != "superseded" {
			reached++
		}
	}
	return reached, voters
}

// Vouch tells a recovering aggregator that the voters which answer it hold all
// that was ever committed, so that they recover without one that will never
// return. If that is untrue, decided windows can be lost. It needs an operator.
func (c *Client) Vouch(ctx context.Context, address string) error {
	// That aggregator has no position to give, so it takes this only on a new connection. It closes an old one.
	pinned, vouch := c.Pin(address), request{method: http.MethodPost, path: "/v1/vouch", body: []byte("{}")}
	_, err := pinned.write(ctx, vouch)
	if errors.Is(err, ErrUnavailable) {
		_, err = pinned.write(ctx, vouch)
	}
	return err
}

// Identity is whose token the client holds.
type Identity struct {
	Name string `json:"name"`
	// Role is "reader", "responder" or "operator".
	Role string `json:"role"`
	// Expires is when the token ends. It is zero if it never does.
	Expires time.Time `json:"expires,omitzero"`
}

// Me returns the name and role of the client's token.
func (c *Client) Me(ctx context.Context) (Identity, error) { return get[Identity](ctx, c, "/v1/me") }
