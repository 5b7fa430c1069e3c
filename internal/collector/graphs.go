package collector

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorvet/quorvet/internal/collector/graph"
	"github.com/quorvet/quorvet/internal/model/wire"
)

func (d disk) graphs() graph.Folder { return graph.Folder(d.path(graphsFolder)) }

// drawGraph answers a question about a line, or about a place.
func (c *Collector) drawGraph(subject string, query wire.GraphQuery) wire.Graph {
	if a := c.currentLineTable().assignment; a != nil {
		if lines := a.LinesOfSubject(subject); lines != nil {
			return c.disk.graphs().ReadMean(lines, query)
		}
	}
	return c.disk.graphs().Read(subject, query)
}

// noteMinute wakes keepGraphs if the window before this one, which has just been learnt from, ended a minute.
func (c *Collector) noteMinute(window int64) {
	schedule := c.schedule()
	ended := wire.Span{From: wire.MinuteOf(schedule.Start(window - 1)), To: wire.MinuteOf(schedule.Start(window))}
	if ended.From >= ended.To {
		return
	}
	if c.guessing() { // By a wrong time, the writer would misdate the points, and delete the day's files as too old or too new.
		c.dropPoints()
		return
	}
	select {
	case c.minutes <- ended:
	default: // The disk is stuck, which costs a point and never a report.
	}
}

func (c *Collector) dropPoints() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for line := range c.detector.Lines() {
		c.detector.TakePoints(nil, line)
	}
}

// keepGraphs writes each minute's points until ctx ends. It does not hold the lock while it waits for the disk.
func (c *Collector) keepGraphs(ctx context.Context) {
	writer, warning := graph.NewWriter(c.disk.graphs()), rate.Sometimes{Interval: time.Hour}
	for {
		select {
		case <-ctx.Done():
			return
		case ended := <-c.minutes:
			for minute := ended.From; minute < ended.To; minute++ {
				c.mu.Lock()
				row := writer.Row(minute, c.detector.Lines(), c.detector.TakePoints)
				c.mu.Unlock()
				if err := writer.Append(row); err != nil {
					warning.Do(func() { c.logger.Warn("cannot keep the lines' graphs", "error", err) })
				}
			}
		}
	}
}
