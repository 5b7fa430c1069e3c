package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/sim/scenario"
	"github.com/quorvet/quorvet/internal/sim/score"
	"github.com/quorvet/quorvet/internal/sim/world"
)

type onsetsCommand struct {
	Dir   string `arg:"" type:"existingdir" help:"The cluster's folder."`
	Rings string `arg:"" type:"existingfile" help:"What pager printed."`
	From  int64  `required:"" placeholder:"WINDOW" help:"The first window in which a fault may begin."`
	To    int64  `required:"" placeholder:"WINDOW" help:"The last one."`

	scenario.Scenario `embed:""`
}

// Run prints, for each clear fault of a whole port or node, the time from its onset until a page named its place.
func (c *onsetsCommand) Run() error {
	stage, err := c.Load(c.Dir, true)
	if err != nil {
		return err
	}
	pages, err := readPages(c.Rings)
	if err != nil {
		return err
	}
	var delays []float64
	unpaged := 0
	for window := c.From; window <= c.To; window++ {
		for _, e := range stage.World.Episodes(window) {
			if e.Start != window || e.Lines < world.PortLines || e.Shift < world.ClearShift {
				continue
			}
			place, onset, end := stage.Epoch.Inventory.Place(e.First), stage.Schedule.Start(e.Start), stage.Schedule.End(e.End)
			if e.Lines > world.PortLines {
				place.Port = ""
			}
			first := slices.IndexFunc(pages, func(r ring) bool {
				return r.At.After(onset) && r.At.Before(end.Add(time.Minute)) && r.names(place.Node, place.Port)
			})
			if first < 0 {
				unpaged++
				fmt.Printf("No page names %v, whose fault lasted from window %d for %d.\n", place, e.Start, e.End-e.Start)
				continue
			}
			delays = append(delays, pages[first].At.Sub(onset).Seconds())
		}
	}
	slices.Sort(delays)
	fmt.Printf("%d paged, and %d not. From onset to page: median %.1f s, 90%% %.1f s, longest %.1f s.\n",
		len(delays), unpaged, score.Percentile(delays, 0.5), score.Percentile(delays, 0.9), score.Percentile(delays, 1))
	return nil
}

// names reports whether a page is for a node, and for that port of it or the whole.
func (r ring) names(node, port string) bool {
	words := strings.FieldsFunc(r.Annotations["scope"]+" "+r.Annotations["where"], func(c rune) bool { return strings.ContainsRune(" /,;:()", c) })
	return slices.Contains(words, node) && slices.Contains(words, cmp.Or(port, node))
}

// readPages returns the rings of faults' pages, oldest first.
func readPages(path string) (pages []ring, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for in := json.NewDecoder(file); in.More(); {
		var r ring
		if err := in.Decode(&r); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if r.Status == "firing" && r.Labels["severity"] == "critical" && r.Labels["alertname"] == "QuorvetFault" {
			pages = append(pages, r)
		}
	}
	return pages, nil
}
