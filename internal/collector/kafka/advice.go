package kafka

import (
	"maps"
	"slices"
	"strings"
)

// mostKeys bounds a sample of keys.
const mostKeys = 256

// A keySample has the partitions of some recent records, by key. It serves only to advise the operator, and never decides what is read.
type keySample map[string]int32

func (s keySample) add(key []byte, partition int32) {
	if len(s) < mostKeys && len(key) <= longestName {
		s[string(key)] = partition
	}
}

// fittingHash returns the name of the hash that puts every key where it was, or "".
func (s keySample) fittingHash(partitions int) string {
	for _, name := range slices.Sorted(maps.Keys(hashes)) {
		if s.fits(hashes[name], partitions) {
			return name
		}
	}
	return ""
}

func (s keySample) fits(hash func([]byte, int) int, partitions int) bool {
	for key, partition := range s {
		if key == "" || hash([]byte(key), partitions) != int(partition) {
			return false
		}
	}
	return true
}

// suffixes returns what follows the nodes' names. Other collectors' nodes are taken to have as many colons as one of this one's.
func (s keySample) suffixes(duty *Duty) []string {
	colons := strings.Count(slices.Min(slices.Collect(maps.Keys(duty.Nodes))), ":")
	found := map[string]bool{}
	for key := range s {
		parts := strings.Split(key, ":")
		node := string(duty.nodeOf([]byte(key)))
		if node == "" {
			node = strings.Join(parts[:min(len(parts), colons+1)], ":")
		}
		found[key[len(node):]] = true
	}
	return slices.Sorted(maps.Keys(found))
}

func (s keySample) namesANode(duty *Duty) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(key string) bool { return duty.nodeOf([]byte(key)) != nil })
}

// advise logs the flags that fit the keys read since the last call, if those contradict the stated ones, or none are stated.
func (c *Consumer) advise(duty *Duty, partitions int) {
	c.mu.Lock()
	keys := c.keys
	c.keys = keySample{}
	c.mu.Unlock()
	if len(keys) == 0 || len(duty.Nodes) == 0 || partitions == 1 {
		return
	}
	suffixes, hash := keys.suffixes(duty), keys.fittingHash(partitions)
	flags := "neither --kafka-hash nor --kafka-keys"
	if hash != "" {
		flags = "--kafka-hash " + hash + " --kafka-keys " + nodeMark + strings.Join(suffixes, ","+nodeMark)
	}
	unstated := func(suffix string) bool { return !slices.Contains(c.chooser.suffixes, suffix) }
	switch stated := c.chooser.hash; {
	case stated != nil && (!keys.fits(stated, partitions) || slices.ContainsFunc(suffixes, unstated)):
		c.keyLog.Do(func() {
			c.logger.Warn("Kafka records are not where the flags say, so some of this collector's may go unread", "recent_records_fit", flags)
		})
	case stated == nil && hash != "" && keys.namesANode(duty):
		c.adviceLog.Do(func() {
			c.logger.Info("this collector reads other collectors' partitions too, since no hash is stated", "recent_records_fit", flags)
		})
	}
}
