package kafka

import (
	"context"
	"maps"
	"slices"
)

// A record that is lost unread may have had a change of state. So the host forgets the states that it could have had,
// and no earlier record may bring them back. Each partition that has such records gets a floor, below which its states are passed over.

// A gap is where a fetch found that records are gone.
type gap struct {
	offset int64
	cutAt  *int64 // see chunk
}

// endOf returns an offset from which all records are later than those of a gap.
// That is the log's start if they have expired. If it has been cut back, and the broker does not say to where, it is its end.
func (r *round) endOf(ctx context.Context, number int32, lost gap) (int64, error) {
	if lost.cutAt != nil {
		return *lost.cutAt, nil
	}
	offsets, err := r.brokers.offsets(ctx, r.leader, []int32{number}, theStart)
	if err == nil && offsets[number] <= lost.offset {
		offsets, err = r.brokers.offsets(ctx, r.leader, []int32{number}, theEnd)
	}
	return offsets[number], err
}

// setFloor also drops what is known of later offsets, which a log that has been cut back uses again.
func (p *partition) setFloor(offset int64, lost gap) {
	if p.Floor = offset; offset > lost.offset {
		return
	}
	for _, here := range p.Lines {
		here.Floor, here.Tails = 0, nil
	}
}

// loseRecords says that some of a partition's records will never be read. The caller holds the lock.
func (c *Consumer) loseRecords(number int32, lossy *partition) {
	lines := c.mayHaveStates(lossy)
	lossy.deeper = past{}
	for _, p := range c.partitions {
		p.waiting.drop(lines)
		for line, here := range p.Lines {
			if lines[line] && p != lossy {
				here.Floor = p.at.Offset
			}
		}
	}
	if c.host.ForgetStates(slices.Collect(maps.Keys(lines))); len(lines) > 0 {
		c.lossLog.Do(func() {
			c.logger.Warn("Kafka records were lost unread, so states that are sent on change are unknown until they come again", "partition", number, "lines", len(lines))
		})
	}
}

// mayHaveStates returns the lines that have had a state in a partition, and those whose states may have moved there since their last change.
// They may if the topic has grown, or if the partition has other samples of the line, of which theirs has had some too.
func (c *Consumer) mayHaveStates(in *partition) map[string]bool {
	lines, elsewhere, l := map[string]bool{}, map[string]bool{}, c.layout.Load()
	for _, p := range c.partitions {
		for line, here := range p.Lines {
			if !here.States {
				continue
			}
			there := in.Lines[line]
			lines[line] = true
			elsewhere[line] = elsewhere[line] || l != nil && here.Among == len(l.leaders) && (there == nil || !there.States && !here.Mixed)
		}
	}
	maps.DeleteFunc(lines, func(line string, _ bool) bool { return elsewhere[line] })
	return lines
}
