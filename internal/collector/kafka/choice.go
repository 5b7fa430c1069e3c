package kafka

import (
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

// nodeMark stands for a node's name in the pattern of a key.
const nodeMark = "{node}"

// separators may follow a node's name in a key. gnmic puts an underscore before the subscription up to 0.42, and colons since.
const separators = ":_"

// hashes are the ways in which common producers pick a key's partition.
var hashes = map[string]kgo.PartitionerHasher{
	// Java and franz-go.
	"murmur2": func(key []byte, partitions int) int {
		return kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: key}, partitions)
	},
	// Sarama, and so Telegraf and gnmic.
	"fnv1a": kgo.SaramaCompatHasher(func(key []byte) uint32 {
		sum := fnv.New32a()
		_, _ = sum.Write(key) // A hash takes any write.
		return sum.Sum32()
	}),
	// librdkafka, and so kcat.
	"crc32": func(key []byte, partitions int) int { return int(crc32.ChecksumIEEE(key) % uint32(partitions)) },
}

// A Choice is what the operator says about where the collector's records are. The zero value says nothing, so the whole topic is read.
type Choice struct {
	// Hash names the producers' hash of keys. Keys has the patterns of those, and is the node's name alone if it is empty.
	Hash string
	Keys []string
	// Partitions has numbers, or ranges such as 8-15, whose records may have any key.
	Partitions []string
}

// A chooser is a Choice that has been checked.
type chooser struct {
	hash     kgo.PartitionerHasher
	suffixes []string   // what follows the node's name in each key
	ranges   [][2]int32 // the first and last partition of each
}

func (c Choice) check() (chooser, error) {
	ch := chooser{hash: hashes[strings.ToLower(c.Hash)]}
	switch {
	case c.Hash != "" && ch.hash == nil:
		return ch, fmt.Errorf("there is no hash %.40q: use murmur2, fnv1a or crc32", c.Hash)
	case c.Hash == "" && len(c.Keys) > 0:
		return ch, errors.New("--kafka-keys needs --kafka-hash")
	case c.Hash != "" && len(c.Partitions) > 0:
		return ch, errors.New("give --kafka-hash or --kafka-partitions, and not both")
	case len(c.Keys) == 0:
		ch.suffixes = []string{""}
	}
	for _, pattern := range c.Keys {
		suffix, named := strings.CutPrefix(strings.TrimSpace(pattern), nodeMark)
		if !named || suffix != "" && strings.IndexAny(suffix, separators) != 0 {
			return ch, fmt.Errorf("%.80q is no pattern of keys: write %s, which a colon or an underscore and more may follow", pattern, nodeMark)
		}
		ch.suffixes = append(ch.suffixes, suffix)
	}
	for _, text := range c.Partitions {
		numbers, err := parseRange(text)
		if err != nil {
			return ch, err
		}
		ch.ranges = append(ch.ranges, numbers)
	}
	return ch, nil
}

func parseRange(text string) ([2]int32, error) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, badFirst := strconv.ParseUint(strings.TrimSpace(from), 10, 31)
	last, badLast := strconv.ParseUint(strings.TrimSpace(to), 10, 31)
	if badFirst != nil || badLast != nil || first > last {
		return [2]int32{}, fmt.Errorf("%.40q is no partition's number, and no range such as 8-15", text)
	}
	return [2]int32{int32(first), int32(last)}, nil
}

// byKey reports whether the records are picked by their keys. If not, every record of a chosen partition is parsed.
func (c *chooser) byKey(duty *Duty) bool { return c.hash != nil && len(duty.Nodes) > 0 }

// picks reports whether a key is one of the duty's nodes'. An underscore is often part of another node's name, so what follows one must have been stated.
func (c *chooser) picks(key []byte, duty *Duty) bool {
	node := duty.nodeOf(key)
	suffix := key[len(node):]
	return node != nil && (len(suffix) == 0 || suffix[0] == ':' || slices.Contains(c.suffixes, string(suffix)))
}

// placesOf returns the partition of each of a node's keys. It needs a hash.
func (c *chooser) placesOf(node string, partitions int) (numbers []int32) {
	for _, suffix := range c.suffixes {
		numbers = append(numbers, int32(c.hash([]byte(node+suffix), partitions)))
	}
	return numbers
}

// choose returns those of a topic's partitions that may carry the collector's records.
func (c *chooser) choose(duty *Duty, partitions int) map[int32]bool {
	chosen := map[int32]bool{}
	if c.byKey(duty) {
		for node := range duty.Nodes {
			for _, number := range c.placesOf(node, partitions) {
				chosen[number] = true
			}
		}
		return chosen
	}
	for number := range int32(partitions) {
		if len(duty.Lines) > 0 && c.lists(number) {
			chosen[number] = true
		}
	}
	return chosen
}

// lastListed returns the highest partition that is stated by its number, or -1.
func (c *chooser) lastListed() int {
	last := -1
	for _, r := range c.ranges {
		last = max(last, int(r[1]))
	}
	return last
}

func (c *chooser) lists(number int32) bool {
	for _, r := range c.ranges {
		if r[0] <= number && number <= r[1] {
			return true
		}
	}
	return len(c.ranges) == 0
}
