package kafka

import (
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A record that is too malformed to give any series may still name its line. If it may have had a change of state,
// the line's states are unknown until they come again. Its neighbours' are not, or one odd point would blind a whole node for good.

// A garbling is the last such record of a line in a partition.
type garbling struct {
	offset int64
	at     time.Time
}

// noteGarbled takes the malformed parts of a record.
func (f *freshFilter) noteGarbled(parts []feed.Garbled, record garbling) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.knownStates.follow(f.duty)
	var unknown []string
	for _, part := range parts {
		lines := slices.DeleteFunc(part.Lines, func(line string) bool { return !f.duty.hasLine(line) })
		if len(lines) == 0 || len(part.Metrics) > 0 && !slices.ContainsFunc(part.Metrics, f.namesState) {
			continue
		}
		for _, line := range lines {
			here := f.carry(f.partition, line, f.host.Now())
			if here.garbled == nil || here.garbled.offset < record.offset {
				here.garbled = &record
			}
			if f.part != thePast && !here.hasStateAfter(record.offset) { // What the host has from the past is doubted as it is given.
				unknown = append(unknown, line)
			}
		}
	}
	f.host.ForgetStates(unknown)
}

func (f *freshFilter) namesState(metric string) bool {
	return slices.Contains(f.duty.OnChange, metric) || f.isState(&feed.Series{Subject: new(feed.Subject), Name: &feed.Name{Metric: metric}}, nil)
}

func (c *carried) hasStateAfter(offset int64) bool {
	for _, t := range c.Tails {
		if t.last != nil && t.last.Offset > offset {
			return true
		}
	}
	return false
}

// appendIfGarbled adds a spoilt sample to a state's old ones, which are newest first, if a garbled record has followed its last.
func (c *carried) appendIfGarbled(samples []feed.Sample, t *tail) []feed.Sample {
	if c.garbled == nil || t.last == nil || t.last.Offset > c.garbled.offset {
		return samples
	}
	spoilt := feed.Sample{Series: samples[0].Series, Time: samples[0].Time, Value: math.NaN(), Freshness: stream.ReadBack}
	if c.garbled.at.After(spoilt.Time) {
		spoilt.Time = c.garbled.at
	}
	return append(samples, spoilt)
}
