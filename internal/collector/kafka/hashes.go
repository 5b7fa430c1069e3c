package kafka

import (
	"hash/crc32"
	"hash/fnv"

	"github.com/twmb/franz-go/pkg/kgo"
)

// hashes are the ways in which common producers pick a key's partition. They only say where to look first.
var hashes = []kgo.PartitionerHasher{
	// Murmur2: Java and franz-go.
	func(key []byte, partitions int) int {
		return kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: key}, partitions)
	},
	// FNV-1a: Sarama, and so Telegraf, gnmic and the OpenTelemetry Collector.
	kgo.SaramaCompatHasher(func(key []byte) uint32 {
		sum := fnv.New32a()
		_, _ = sum.Write(key) // A hash takes any write.
		return sum.Sum32()
	}),
	// CRC-32: librdkafka, and so kcat.
	func(key []byte, partitions int) int { return int(crc32.ChecksumIEEE(key) % uint32(partitions)) },
}
