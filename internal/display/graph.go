package display

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
)

// graphColumns is the most characters that a chart is wide.
const graphColumns = 72

var bars = []rune("▁▂▃▄▅▆▇█")

type graphRow struct {
	metric string
	client.GraphPoint
}

// Graph prints a line's graph: as a chart for each metric, as one JSON object, or as a CSV row for each point.
func Graph(w io.Writer, format Format, g client.Graph) error {
	if format == JSON {
		return Object(w, g)
	}
	if format == CSV {
		return graphCSV(w, g)
	}
	var text strings.Builder
	subject := g.Line
	if g.Place != nil {
		subject = "The mean of the lines of " + g.Place.String()
	}
	fmt.Fprintf(&text, "%s, from %s to %s. %d of its %d collectors had a graph.\n", Plain(subject), when(g.From), when(g.To), g.Answered, g.Seats)
	for _, s := range g.Series {
		last := s.Points[len(s.Points)-1]
		fmt.Fprintf(&text, "\n%s: %s at %s", Plain(s.Metric), between(last.Value), last.Start.UTC().Format("15:04"))
		if last.HealthyFrom != nil {
			fmt.Fprint(&text, ", faulty under ", between(*last.HealthyFrom))
		}
		if last.HealthyTo != nil {
			fmt.Fprint(&text, ", faulty over ", between(*last.HealthyTo))
		}
		fmt.Fprintf(&text, "\n%s\n", chart(g, s.Points))
	}
	if len(g.Series) == 0 {
		text.WriteString("No majority has such a metric for that time, or too few are within reach.\n")
	}
	row := columns(g, func(from, to time.Time) rune {
		if to.Equal(g.To) { // An alert may be newer than the last point.
			to = to.Add(time.Hour)
		}
		return map[string]rune{"alert": '!', "blind": '~', "off": 'o', "unwatched": '-', "unknown": '-', "": '.'}[stateIn(g.Spells, from, to)]
	})
	fmt.Fprintf(&text, "\n%s  ! alerting, ~ blind%s%s\n", row, onlyIf(strings.Contains(row, "o"), ", o off"), onlyIf(strings.Contains(row, "-"), ", - not watched, or no record"))
	_, err := io.WriteString(w, text.String())
	return err
}

func between(r client.Range) string {
	return fmt.Sprint(r.Min) + onlyIf(r.Min != r.Max, fmt.Sprint(" to ", r.Max))
}

// stateIn returns "alert", or else another state that the line had, at some time in [from, to).
func stateIn(spells []client.Spell, from, to time.Time) (state string) {
	for _, s := range spells {
		if s.Start.Before(to) && s.End.After(from) && state != "alert" {
			state = s.State
		}
	}
	return state
}

// columns returns a character for each equal part of a graph's time.
func columns(g client.Graph, draw func(from, to time.Time) rune) string {
	length := g.To.Sub(g.From)
	n := min(graphColumns, max(1, length/time.Minute))
	var row []rune
	for i := range n {
		row = append(row, draw(g.From.Add(length*i/n), g.From.Add(length*(i+1)/n)))
	}
	return string(row)
}

// chart draws points as bars, and ends with their scale. That is the least which touches each point's range, since liars may choose
// its far end. A column shows its point that is furthest from the usual, or "?" if that one's range is too wide to draw.
func chart(g client.Graph, points []client.GraphPoint) string {
	var mins, maxes []float64
	for _, p := range points {
		mins, maxes = append(mins, p.Value.Min), append(maxes, p.Value.Max)
	}
	usual := slices.Sorted(slices.Values(mins))[len(mins)/2]
	for _, p := range points {
		for _, bound := range []*client.Range{p.HealthyFrom, p.HealthyTo} {
			if bound != nil {
				mins, maxes = append(mins, bound.Min), append(maxes, bound.Max)
			}
		}
	}
	a, b := slices.Min(maxes), slices.Max(mins)
	scale, size := client.Range{Min: min(a, b), Max: max(a, b)}, math.Abs(a-b)
	return columns(g, func(from, to time.Time) rune {
		bar, furthest := ' ', math.Inf(-1)
		for _, p := range points {
			away := max(p.Value.Min-usual, usual-p.Value.Max)
			if !p.Start.Before(to) || !p.End().After(from) || away <= furthest {
				continue
			}
			if bar, furthest = '?', away; p.Value.Max-p.Value.Min <= size/2 {
				share := ((p.Value.Min+p.Value.Max)/2 - scale.Min) / max(size, math.SmallestNonzeroFloat32)
				bar = bars[min(max(int(share*float64(len(bars))), 0), len(bars)-1)]
			}
		}
		return bar
	}) + "  " + between(scale)
}

func graphCSV(w io.Writer, g client.Graph) error {
	var rows []graphRow
	for _, s := range g.Series {
		for _, p := range s.Points {
			rows = append(rows, graphRow{s.Metric, p})
		}
	}
	ends := func(r *client.Range) []string {
		if r == nil {
			return []string{"", ""}
		}
		return []string{fmt.Sprint(r.Min), fmt.Sprint(r.Max)}
	}
	return Table[graphRow]{
		Columns: []string{"metric", "start", "seconds", "collectors", "state", "min", "max", "healthy_from_min", "healthy_from_max", "healthy_to_min", "healthy_to_max"},
		Row: func(r graphRow) []string {
			return slices.Concat([]string{r.metric, when(r.Start), number(r.Seconds), number(r.Collectors), stateIn(g.Spells, r.Start, r.End())},
				ends(&r.Value), ends(r.HealthyFrom), ends(r.HealthyTo))
		},
	}.Print(w, CSV, Each(rows))
}
