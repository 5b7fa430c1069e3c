package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// Set is a window's alerts, from the moment that a majority has committed them.
// It never changes. The Window, which adds a label and a digest, follows it.
type Set struct {
	SetSummary
	// A set that came as JSON has alerts. A compact one has them as they came, with an index and names.
	alerts []Alert
	list   wire.AlertList
	index  *wire.AlertIndex
	names  *nameTable
}

// SetSummary is a Set without its alerts.
type SetSummary struct {
	Number     int64     `json:"window"`
	Start      time.Time `json:"start"`
	End        time.Time `json:"end"`
	Epoch      uint64    `json:"epoch"`
	AlertCount int       `json:"alert_count"`
	// BlindLines are those of which the window knows nothing. They include the UndecidedLines.
	BlindLines int `json:"blind_lines"`
	// UndecidedLines could have been made alerts by reports that had not come. See Late.
	UndecidedLines int `json:"undecided_lines"`
	DegradedLines  int `json:"degraded_lines"`
	// OffLines and PlaceAlerts are as in Summary.
	OffLines    int `json:"off_lines"`
	PlaceAlerts int `json:"place_alerts"`
}

// Alert returns one of the AlertCount alerts, which are in the inventory's order. It allocates nothing.
func (s *Set) Alert(i int) Alert {
	if s.names == nil {
		return s.alerts[i]
	}
	return s.named(s.index.At(i))
}

func (s *Set) named(alert wire.Alert) Alert {
	return Alert{Line: s.names.name(alert.Line), E: alert.E.Value()}
}

// All yields the alerts in the inventory's order. It is the quickest way through a storm's.
func (s *Set) All() iter.Seq[Alert] {
	if s.names == nil {
		return slices.Values(s.alerts)
	}
	return func(yield func(Alert) bool) {
		for alert := range s.list.All() {
			if !yield(s.named(alert)) {
				return
			}
		}
	}
}

// Alerts returns all the alerts. In a storm, a loop over All takes far less memory.
func (s *Set) Alerts() []Alert { return slices.AppendSeq(make([]Alert, 0, s.AlertCount), s.All()) }

// MarshalJSON gives the set in the shape that the API serves.
func (s *Set) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		SetSummary
		Alerts []Alert `json:"alerts"`
	}{s.SetSummary, s.Alerts()})
}

// UnmarshalJSON reads that shape.
func (s *Set) UnmarshalJSON(text []byte) (err error) {
	*s = Set{}
	s.alerts, err = parseAlerts(slices.Clone(text), &s.SetSummary)
	return err
}

// Late lists the undecided lines of a window that late reports made alerts. For a window that
// was deferred without a set, it has all the alerts. Unless it is Open, it is final, and never changes.
type Late struct {
	Number int64        `json:"window"`
	Start  time.Time    `json:"start"`
	End    time.Time    `json:"end"`
	Status WindowStatus `json:"status"`
	// Open says that these are only the newest alerts of a list that has not ended, or of its addendum. Only [Client.FollowLateAlerts] yields such parts.
	Open bool `json:"open,omitempty"`
	// Addendum says that they came after the list had ended.
	Addendum bool `json:"addendum,omitempty"`
	// Complete is false if a report that had not come could add an alert. If it does, [Client.Addendum] has that.
	Complete   bool `json:"complete"`
	AlertCount int  `json:"alert_count"`
	// Previous and Digest chain the lists of the windows that had undecided lines, in the order in which they ended.
	// For any other window they are equal.
	Previous string  `json:"previous"`
	Digest   string  `json:"digest"`
	Alerts   []Alert `json:"alerts"`
}

// Set returns a window's set, or the latest with FromLatest. It waits up to wait (a minute
// at most) for the decision, and then returns ErrNotFound. After LoadNames it uses the compact form.
func (c *Client) Set(ctx context.Context, number int64, wait time.Duration) (*Set, error) {
	if c.names.table.Load() != nil {
		return c.compactSet(ctx, number, wait)
	}
	body, err := c.read(ctx, windowPath(number, "/set", wait), wait)
	if err != nil {
		return nil, err
	}
	set := new(Set)
	set.alerts, err = parseAlerts(body, &set.SetSummary)
	return set, err
}

// FollowSets is Follow for sets, and is the quickest way to hear of alerts. It calls LoadNames in the background.
func (c *Client) FollowSets(ctx context.Context, from int64) iter.Seq2[*Set, error] {
	return followSets(ctx, c, from, func(set *Set) (*Set, error) { return set, nil }, func(s *Set) int64 { return s.Number })
}

// FollowLabelled yields what Follow does, but joins each compact set to its Summary. A storm
// then takes a thirtieth of the bytes, at the price of holding the names.
func (c *Client) FollowLabelled(ctx context.Context, from int64) iter.Seq2[*Window, error] {
	return followSets(ctx, c, from, func(set *Set) (*Window, error) {
		summary, err := c.Summary(ctx, set.Number, followWait)
		if err != nil {
			return nil, err
		}
		return &Window{Summary: summary, Alerts: set.Alerts()}, nil
	}, func(w *Window) int64 { return w.Number })
}

func followSets[T any](ctx context.Context, c *Client, from int64, finish func(*Set) (*T, error), number func(*T) int64) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var loading sync.WaitGroup
		defer loading.Wait()
		defer cancel()
		loading.Go(func() { c.keepLoadingNames(ctx) })
		follow(ctx, c, from, func(next *int64) (*T, error) {
			set, err := c.Set(ctx, *next, followWait)
			if err != nil {
				return nil, err
			}
			*next = set.Number
			return finish(set)
		}, number)(yield)
	}
}

// Summary returns a window's label and digest, without its alerts. It waits as Set does.
func (c *Client) Summary(ctx context.Context, number int64, wait time.Duration) (Summary, error) {
	return decode[Summary](c.read(ctx, windowPath(number, "/summary", wait), wait))
}

// Undecided returns the lines that reports which had not come could have made alerts. Blind lists them too.
func (c *Client) Undecided(ctx context.Context, number int64) (BlindLines, error) {
	return get[BlindLines](ctx, c, fmt.Sprintf("/v1/windows/%d/undecided", number))
}

// Late returns a window's late alerts. It waits up to wait for them to be final, and then returns ErrNotFound.
func (c *Client) Late(ctx context.Context, number int64, wait time.Duration) (*Late, error) {
	return c.readLate(ctx, windowPath(number, "/late", wait), wait)
}

// LateOrKept is Late, but also returns the alerts of a list that was open at a restored backup.
// Such a list is deferred and incomplete, and has no digests.
func (c *Client) LateOrKept(ctx context.Context, number int64, wait time.Duration) (*Late, error) {
	late, err := c.Late(ctx, number, wait)
	if errors.Is(err, ErrGone) {
		return c.keptLate(ctx, number)
	}
	return late, err
}

// keptLate returns what is left of a list that is gone. If that is nothing, it fails as Late does.
func (c *Client) keptLate(ctx context.Context, number int64) (*Late, error) {
	alerts, _, err := c.LateSoFar(ctx, number, 0, 0)
	if err != nil {
		return nil, err
	}
	return c.unendedLate(ctx, number, alerts)
}

// unendedLate returns a list with some alerts, and no digest.
func (c *Client) unendedLate(ctx context.Context, number int64, alerts []Alert) (*Late, error) {
	set, err := c.Set(ctx, number, 0)
	if err != nil {
		return nil, err
	}
	return &Late{Number: number, Start: set.Start, End: set.End, Status: Deferred, AlertCount: len(alerts), Alerts: alerts}, nil
}

func (c *Client) readLate(ctx context.Context, path string, wait time.Duration) (*Late, error) {
	body, err := c.read(ctx, path, wait)
	if err != nil {
		return nil, err
	}
	late := new(Late)
	late.Alerts, err = parseAlerts(body, late)
	return late, err
}

// LateSoFar returns the alerts that a window's late list has so far, and whether they are final.
// It waits up to wait for that, or for there to be more than after.
func (c *Client) LateSoFar(ctx context.Context, number int64, after int, wait time.Duration) (alerts []Alert, final bool, err error) {
	return c.readGrowing(ctx, number, "so-far", after, wait, false)
}

// readGrowing reads a list that may still grow. A stale read saves the cluster a round trip, and will do for one who reads on until it is final.
func (c *Client) readGrowing(ctx context.Context, number int64, list string, after int, wait time.Duration, stale bool) (alerts []Alert, final bool, err error) {
	body, err := c.read(ctx, fmt.Sprintf("/v1/windows/%d/late/%s?after=%d&wait=%dms&stale=%t", number, list, after, wait.Milliseconds(), stale), wait)
	if err != nil {
		return nil, false, err
	}
	var heading struct{ Final bool }
	alerts, err = parseAlerts(body, &heading)
	return alerts, heading.Final, err
}
