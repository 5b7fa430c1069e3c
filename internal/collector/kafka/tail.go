package kafka

import (
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A tail is how the records of one state end in a partition. The last is not the newest by its date if its device's clock has gone back.
type tail struct {
	// Newest is the latest date so far that was not in the future, in Unix nanoseconds.
	Newest int64 `json:"newest"`

	last *feed.Sample
}

func (c *carried) tailOf(name streamName) *tail {
	key := name.key()
	if c.Tails[key] == nil {
		if c.Tails == nil || len(c.Tails) >= mostStreams {
			c.Tails = map[uint64]*tail{}
		}
		c.Tails[key] = new(tail)
	}
	return c.Tails[key]
}

// note takes the records' samples in any order.
func (t *tail) note(s *feed.Sample, now time.Time) {
	if t.last == nil || s.Offset >= t.last.Offset {
		t.last = new(*s)
	}
	if s.Time.Sub(now) < batching {
		t.Newest = max(t.Newest, s.Time.UnixNano())
	}
}

// overtook reports whether a later record has given an old state under other labels, such as another poller's.
// The host may have had that one first, and would take this for a change that is backdated.
func (c *carried) overtook(s *feed.Sample) bool {
	for _, t := range c.Tails {
		if t.last != nil && t.last.Metric == s.Metric && t.last.Offset > s.Offset && t.last.Time.After(s.Time) {
			return true
		}
	}
	return false
}

// appendIfBackdated adds the last sample if it is not the newest, so that the host learns in which order the two were sent.
// Another poller may have confirmed the newest since, with the device's own stamp. That ends the doubt, so it follows.
func (c *carried) appendIfBackdated(samples []feed.Sample, t *tail) []feed.Sample {
	if t.last == nil || t.last.Time.UnixNano() >= t.Newest {
		return samples
	}
	last := *t.last
	last.Freshness, last.Follows = stream.ReadBack, t.Newest
	samples = append(samples, last)
	for _, other := range c.Tails {
		later := other.last != nil && other.last.Metric == last.Metric && other.last.Offset > last.Offset
		if later && other.last.Time.UnixNano() == t.Newest {
			confirmation := *other.last
			confirmation.Freshness = stream.Stale
			samples = append(samples, confirmation)
		}
	}
	return samples
}
