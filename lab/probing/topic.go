package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/quorvet/quorvet/internal/support/must"
)

type topicFlags struct {
	Points     int  `default:"875" help:"With kafka, the points in a record. Telegraf puts 1."`
	Neighbours int  `default:"4" help:"With kafka, the other collectors' nodes that share each of this one's partitions."`
	Zstd       bool `help:"With kafka, compress the batches."`
}

const topicName, topicPartitions = "telemetry", 64

// A topic is in a fake broker, and is keyed by node.
type topic struct {
	topicFlags
	nodes    int // of the measured collector
	brokers  *kfake.Cluster
	producer *kgo.Client
}

func newTopic(flags topicFlags, lines int) *topic {
	t := &topic{topicFlags: flags, nodes: (lines + linesOnANode - 1) / linesOnANode, brokers: kfake.MustCluster(kfake.SeedTopics(topicPartitions, topicName))}
	codec := kgo.NoCompression()
	if flags.Zstd {
		codec = kgo.ZstdCompression()
	}
	t.producer = must.Get(kgo.NewClient(kgo.SeedBrokers(t.brokers.ListenAddrs()...), kgo.DefaultProduceTopic(topicName),
		kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(codec)))
	return t
}

// flags are what a collector needs to read the topic.
func (t *topic) flags() []string {
	return []string{"--kafka", strings.Join(t.brokers.ListenAddrs(), ","), "--kafka-topic", topicName, "--kafka-hash", "murmur2"}
}

// produce puts each node's polls where murmur2 would. Its neighbours send the same rows there, under their own keys.
func (t *topic) produce(polls []poll, now time.Time) {
	var records []*kgo.Record
	for node := range t.nodes {
		own := slices.DeleteFunc(slices.Clone(polls), func(p poll) bool { return p.line/linesOnANode != node })
		partition := kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: []byte(nodeName(node))}, topicPartitions)
		var values [][]byte
		for part := range slices.Chunk(own, t.Points) {
			values = append(values, influxRows(part, now))
		}
		for sender := range 1 + t.Neighbours {
			key := []byte(nodeName(node + sender*t.nodes))
			for _, value := range values {
				records = append(records, &kgo.Record{Key: key, Value: value, Partition: int32(partition)})
			}
		}
	}
	must.Do(t.producer.ProduceSync(context.Background(), records...).FirstErr())
}
