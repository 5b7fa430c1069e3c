package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	requestTimeout = 10 * time.Second
	// fetchBytes bounds one answer. A broker still sends a larger batch whole.
	fetchBytes = 1 << 20
	noLeader   = -1
	// These timestamps ask for the offsets of the oldest record, and of the next to be written.
	theStart, theEnd = -2, -1
	// readCommitted has a broker stop at the first open transaction, and list those that were aborted.
	readCommitted = 1
)

// A layout has the broker that leads each of a topic's partitions.
type layout struct {
	id        [16]byte
	leaders   []int32
	addresses map[int32]string // by broker
}

func (l *layout) leader(partition int32) int32 {
	if uint(partition) >= uint(len(l.leaders)) {
		return noLeader
	}
	return l.leaders[partition]
}

// brokers is a set of connections, for requests about one topic.
type brokers struct {
	options      []kgo.Opt
	topic        string
	host         Host
	client       *kgo.Client
	decompressor kgo.Decompressor
	room         room
	bytes        atomic.Int64 // of all answers
}

func (b *brokers) open() (err error) {
	if b.client, err = kgo.NewClient(append([]kgo.Opt{kgo.WithHooks(b), kgo.WithPools(&b.room)}, b.options...)...); err == nil {
		b.decompressor = b.client.OptValue(kgo.WithDecompressor).(kgo.Decompressor)
	}
	return err
}

// OnBrokerRead is a [kgo.HookBrokerRead].
func (b *brokers) OnBrokerRead(_ kgo.BrokerMetadata, _ int16, bytes int, _, _ time.Duration, _ error) {
	b.bytes.Add(int64(bytes))
}

func (b *brokers) layout(ctx context.Context) (*layout, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &b.topic}}
	answer, err := request.RequestWith(ctx, b.client)
	if err != nil { // A broker that expects another way of signing in just hangs up, or says nothing.
		return nil, fmt.Errorf("%w: check that the brokers are up, and that --kafka-tls, --kafka-user and --kafka-sasl are as they expect", err)
	}
	if len(answer.Topics) != 1 {
		return nil, errors.New("the broker did not describe the topic")
	}
	topic := answer.Topics[0]
	l := &layout{id: topic.TopicID, leaders: make([]int32, len(topic.Partitions)), addresses: map[int32]string{}}
	for _, broker := range answer.Brokers {
		l.addresses[broker.NodeID] = fmt.Sprint(broker.Host, " ", broker.Port)
	}
	for _, p := range topic.Partitions {
		if uint(p.Partition) < uint(len(l.leaders)) {
			l.leaders[p.Partition] = p.Leader
		}
	}
	if topic.ErrorCode != 0 || len(l.leaders) == 0 {
		return nil, cmp.Or(kerr.ErrorForCode(topic.ErrorCode), errors.New("the topic has no partitions"))
	}
	return l, nil
}

// seek returns the offset of each partition's first record since some time, or else of its end. The zero time asks for the end.
// With an error, it may still return those of some partitions.
func (b *brokers) seek(ctx context.Context, leader int32, partitions []int32, since time.Time) (map[int32]int64, error) {
	ends, err := b.offsets(ctx, leader, partitions, theEnd) // first, so that no record slips in between
	if since.IsZero() || len(ends) == 0 {
		return ends, err
	}
	firsts, failure := b.offsets(ctx, leader, partitions, since.Add(-b.host.Duty().Lead).UnixMilli())
	for partition := range ends {
		if first, known := firsts[partition]; !known {
			delete(ends, partition)
		} else if first >= 0 {
			ends[partition] = first
		}
	}
	return ends, cmp.Or(err, failure)
}

func (b *brokers) offsets(ctx context.Context, leader int32, partitions []int32, timestamp int64) (map[int32]int64, error) {
	if len(partitions) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, topic := kmsg.NewPtrListOffsetsRequest(), kmsg.ListOffsetsRequestTopic{Topic: b.topic}
	request.IsolationLevel = readCommitted
	for _, partition := range partitions {
		p := kmsg.NewListOffsetsRequestTopicPartition()
		p.Partition, p.Timestamp = partition, timestamp
		topic.Partitions = append(topic.Partitions, p)
	}
	request.Topics = append(request.Topics, topic)
	answer, err := request.RequestWith(ctx, b.client.Broker(int(leader)))
	if err != nil {
		return nil, fmt.Errorf("broker %d: %w", leader, err)
	}
	offsets := map[int32]int64{}
	for _, topic := range answer.Topics {
		for _, p := range topic.Partitions {
			if err = cmp.Or(err, partitionError(p.Partition, p.ErrorCode)); p.ErrorCode == 0 {
				offsets[p.Partition] = p.Offset
			}
		}
	}
	return offsets, err
}

// A chunk is what one fetch brought of one partition.
type chunk struct {
	batches []byte
	aborted aborted
	end     int64  // of what may be read
	written int64  // the end of all records, which is further if some wait behind an open transaction
	cutAt   *int64 // where the log has been cut back to, if the broker says
	err     error
}

// A cursor is where a fetch begins.
type cursor struct {
	Offset int64 `json:"offset"`
	// Epoch, if set, is that of the leader which wrote the record before. A broker then says if that record is gone, and others have taken its offset.
	Epoch *int32 `json:"epoch,omitempty"`
}

// fetch reads partitions from their offsets. It waits so long for a record. The map's random order gives each its turn at the room in the answer.
func (b *brokers) fetch(ctx context.Context, l *layout, leader int32, offsets map[int32]cursor, wait time.Duration) (map[int32]chunk, error) {
	if len(offsets) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, topic := kmsg.NewPtrFetchRequest(), kmsg.FetchRequestTopic{Topic: b.topic, TopicID: l.id}
	request.IsolationLevel = readCommitted
	request.MinBytes, request.MaxBytes, request.MaxWaitMillis = 1, fetchBytes, int32(wait.Milliseconds())
	for partition, from := range offsets {
		p := kmsg.NewFetchRequestTopicPartition()
		p.Partition, p.FetchOffset, p.PartitionMaxBytes = partition, from.Offset, fetchBytes
		if from.Epoch != nil {
			p.LastFetchedEpoch = *from.Epoch
		}
		topic.Partitions = append(topic.Partitions, p)
	}
	request.Topics = append(request.Topics, topic)
	answer, err := request.RequestWith(ctx, b.client.Broker(int(leader)))
	if err == nil {
		err = kerr.ErrorForCode(answer.ErrorCode)
	}
	if err != nil {
		return nil, fmt.Errorf("broker %d: %w", leader, err)
	}
	chunks := map[int32]chunk{}
	for _, topic := range answer.Topics {
		for _, p := range topic.Partitions {
			if _, asked := offsets[p.Partition]; asked {
				var cutAt *int64
				if p.ErrorCode == 0 && p.DivergingEpoch.Epoch >= 0 { // The log has been cut back, as after an unclean election.
					p.ErrorCode, cutAt = kerr.OffsetOutOfRange.Code, new(p.DivergingEpoch.EndOffset)
				}
				end := p.HighWatermark
				if p.LastStableOffset >= 0 {
					end = p.LastStableOffset
				}
				chunks[p.Partition] = chunk{p.RecordBatches, p.AbortedTransactions, end, p.HighWatermark, cutAt, partitionError(p.Partition, p.ErrorCode)}
			}
		}
	}
	return chunks, nil
}

func partitionError(partition int32, code int16) error {
	if code == 0 {
		return nil
	}
	return fmt.Errorf("partition %d: %w", partition, kerr.ErrorForCode(code))
}
