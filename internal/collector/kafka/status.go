package kafka

import (
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// lateBy returns how long ago a partition was read to its end, or 0 if that is recent enough for the window that closes now.
func (p *partition) lateBy(duty *Duty, now time.Time) time.Duration {
	if since := now.Sub(p.at.ReadAt); since > duty.Lag+max(duty.Window/2, 4*tick) {
		return since
	}
	return 0
}

// lineBehind ends once the line is silent. Its last verdict has then run out, so the test knows that it has no news.
func (p *partition) lineBehind(h *hearing, duty *Duty) time.Duration {
	if h.Behind == 0 || p.silent(h, duty.Window) {
		return 0
	}
	return h.Behind
}

// Behind returns the lines whose present may not have been read, and by how much each is behind. They may not be called healthy.
func (c *Consumer) Behind() map[string]time.Duration {
	duty, now, behind := c.host.Duty(), c.host.Now(), map[string]time.Duration{}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.partitions {
		whole := p.lateBy(&duty, now)
		unread := max(1, now.Sub(p.Resume.ReadAt))
		if p.hasBacklog() && len(duty.OnChange) > 0 {
			whole = unread
		}
		for name := range p.waiting {
			if duty.hasLine(name.line) {
				behind[name.line] = max(behind[name.line], unread)
			}
		}
		for line, here := range p.Lines {
			if by := max(whole, p.lineBehind(here.line, &duty)); by > 0 && duty.hasLine(line) {
				behind[line] = max(behind[line], by)
			}
		}
	}
	return behind
}

// Stats counts what a consumer has done.
type Stats struct {
	Partitions int // that it follows
	// FollowedBytes are what the brokers sent. OwnBytes are the uncompressed records of the collector's nodes.
	FollowedBytes, OwnBytes int64
	BadRecords              int64
}

// Stats returns the counts so far.
func (c *Consumer) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Stats{len(c.partitions), c.brokers.bytes.Load(), c.ownBytes.Load(), c.badRecords.Load()}
}

// Version is the format of Saved. Version 1 does not say which lines have states in a partition, so any may.
// Versions 1 and 2 also have the keys that were found in each partition, which are not needed. Before version 4, no line is sought.
// Before version 5 there are no nodes, so no line counts as having moved.
const Version = 5

// Saved is where a consumer stopped.
type Saved struct {
	Version    int                  `json:"version"`
	Topic      string               `json:"topic"`
	TopicID    [16]byte             `json:"topic_id"`
	Partitions map[int32]*partition `json:"partitions"`
	Lines      map[string]*hearing  `json:"lines"`
	// Nodes are those whose records were picked. It is empty if all records were kept.
	Nodes []string `json:"nodes,omitempty"`
}

// Save returns a Saved in JSON. The host has been given every sample that comes before its offsets.
func (c *Consumer) Save() ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return json.Marshal(Saved{Version, c.config.Topic, c.topicID, c.partitions, c.lines, slices.Sorted(maps.Keys(c.scope.nodes))})
}

func (c *Consumer) restore(saved Saved) {
	if c.topicID = saved.TopicID; saved.Topic != c.config.Topic {
		c.topicID = [16]byte{15: 1} // Kafka gives no topic of ours this id, so the partitions count as lost.
	}
	c.scope.nodes = map[string]int32{}
	for _, node := range saved.Nodes {
		c.scope.nodes[node] = 0
	}
	maps.Copy(c.lines, saved.Lines)
	maps.DeleteFunc(c.lines, func(_ string, h *hearing) bool { return h == nil })
	for number, was := range saved.Partitions {
		if was == nil {
			continue
		}
		p := c.follow(number, was.Resume)
		p.Among, p.Floor = was.Among, was.Floor
		for line, here := range was.Lines {
			if saved.Version == 1 || here == nil {
				here = &carried{States: true, Among: was.Among}
			}
			here.line, here.lastAt, p.Lines[line] = c.hearingOf(line), c.host.Now(), here
		}
		p.hearAll(c.host.Now())
	}
}
