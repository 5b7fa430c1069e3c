package client

import (
	"context"
	"net/url"
	"slices"
	"time"
)

// Graph is what a line's collectors measured in the last day.
type Graph struct {
	Line string `json:"line"`
	// Place is set, and Line empty, if it is the mean of a port's or a node's lines. It then has no healthy bounds and no spells.
	Place *Place    `json:"place,omitempty"`
	From  time.Time `json:"from"`
	To    time.Time `json:"to"`
	// Seats is the size of the line's committee, and Answered how many of them had anything to show.
	Seats    int `json:"seats"`
	Answered int `json:"answered"`
	// Series are those that a majority measured, in order of name. More says that there were too many to give all.
	Series []GraphSeries `json:"series"`
	More   bool          `json:"more,omitempty"`
	// Spells are the line's alerts, and its blind and unwatched times, since From, newest first.
	Spells []Spell `json:"spells"`
}

// Last returns the end of the graph, so long. It keeps the points and spells that overlap that.
func (g Graph) Last(length time.Duration) Graph {
	g.From = g.To.Add(-min(length, g.To.Sub(g.From)))
	all := g.Series
	g.Series = []GraphSeries{}
	for _, s := range all {
		if at := slices.IndexFunc(s.Points, func(p GraphPoint) bool { return p.End().After(g.From) }); at >= 0 {
			g.Series = append(g.Series, GraphSeries{s.Metric, s.Points[at:]})
		}
	}
	g.Spells = slices.DeleteFunc(slices.Clone(g.Spells), func(s Spell) bool { return !s.End.After(g.From) })
	return g
}

// GraphSeries is one metric of a line. A counter is given as its rate a second.
type GraphSeries struct {
	Metric string `json:"metric"`
	// Points are oldest first. There is none for a time that no majority measured.
	Points []GraphPoint `json:"points"`
}

// GraphPoint is the median, over a line's collectors, of a metric's mean in one minute or five.
type GraphPoint struct {
	Start   time.Time `json:"start"`
	Seconds int       `json:"seconds"`
	// Collectors is how many gave a value.
	Collectors int   `json:"collectors"`
	Value      Range `json:"value"`
	// HealthyFrom and HealthyTo bound the healthy values. One is nil if that side has no bound, or it is being learnt.
	HealthyFrom *Range `json:"healthy_from,omitempty"`
	HealthyTo   *Range `json:"healthy_to,omitempty"`
}

// End returns when the point's time ends.
func (p GraphPoint) End() time.Time { return p.Start.Add(time.Duration(p.Seconds) * time.Second) }

// Range is where the median of a whole committee must lie, whatever its silent seats would say.
// Min and Max are equal if an odd number of seats all answered.
type Range struct {
	Min float64 `json:"min"`
	Max float64 `json:"max"`
}

// Graph fetches a line's last day from its collectors. It gives the metrics whose names contain metric, which may be empty.
func (c *Client) Graph(ctx context.Context, line, metric string) (Graph, error) {
	return c.graph(ctx, url.Values{"line": {line}}, metric)
}

// PlaceGraph is Graph for the mean of a port's or a node's lines. The place needs only the names that tell it from all others.
func (c *Client) PlaceGraph(ctx context.Context, place Place, metric string) (Graph, error) {
	return c.graph(ctx, url.Values{"region": {place.Region}, "node": {place.Node}, "port": {place.Port}}, metric)
}

func (c *Client) graph(ctx context.Context, query url.Values, metric string) (Graph, error) {
	if metric != "" {
		query.Set("metric", metric)
	}
	return get[Graph](ctx, c, "/v1/graph?"+query.Encode())
}
