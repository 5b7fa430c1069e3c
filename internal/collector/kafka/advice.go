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

// fittingHash returns the name of the only hash that puts every key where it was, or "". Several may, by chance, if the keys are few.
func (s keySample) fittingHash(partitions int) string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(hashes)), func(name string) bool { return !s.fits(hashes[name], partitions) })
	if len(names) != 1 {
		return ""
	}
	return names[0]
}

func (s keySample) fits(hash func([]byte, int) int, partitions int) bool {
	for key, partition := range s {
		if key == "" || hash([]byte(key), partitions) != int(partition) {
			return false
		}
	}
	return true
}

// suffixes returns what follows the nodes' names. Some are known from earlier keys.
func (s keySample) suffixes(duty *Duty, known []string) []string {
	ownNode := slices.Min(slices.Collect(maps.Keys(duty.Nodes)))
	found := map[string]bool{}
	for key := range s {
		if node := duty.nodeOf([]byte(key)); node != nil {
			found[key[len(node):]] = true
		} else {
			found[guessSuffix(key, ownNode, known)] = true
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// guessSuffix is for the key of another collector's node. Unless it ends like a known key, its node is taken to have as many parts as one of this one's.
// Names often have underscores, so those part them only if a known key shows that.
func guessSuffix(key, ownNode string, known []string) (suffix string) {
	parting := ":"
	for _, one := range known {
		if strings.HasSuffix(key, one) && len(one) > len(suffix) {
			suffix = one
		}
		if strings.HasPrefix(one, "_") {
			parting = separators
		}
	}
	if suffix != "" {
		return suffix
	}
	left := 0
	for _, c := range parting {
		left += strings.Count(ownNode, string(c))
	}
	for at, c := range key {
		switch {
		case !strings.ContainsRune(parting, c):
		case left == 0:
			return key[at:]
		default:
			left--
		}
	}
	return ""
}

func (s keySample) namesANode(duty *Duty) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(key string) bool { return duty.nodeOf([]byte(key)) != nil })
}

// noteKey takes a record's key. The past may have had fewer partitions, so it tells nothing of the hash.
// But it may have the only records of a subscription to states, which is silent until one changes.
func (c *Consumer) noteKey(key []byte, number int32, in part, duty *Duty) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if in == thePresent {
		c.keys.add(key, number)
	}
	if node := duty.nodeOf(key); node != nil && len(key) <= longestName {
		c.noteSuffixLocked(string(key[len(node):]))
		c.foundOwnKey = c.foundOwnKey || c.chooser.picks(key, duty)
	}
}

func (c *Consumer) noteSuffixLocked(suffix string) {
	if len(c.suffixes) < mostKeys {
		c.suffixes[suffix] = true
	}
}

// takeKeys returns the keys that were read since the last call, and what has followed a node's name in those or any before.
func (c *Consumer) takeKeys(duty *Duty) (recent keySample, suffixes []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	recent, c.keys = c.keys, keySample{}
	if len(duty.Nodes) > 0 {
		for _, suffix := range recent.suffixes(duty, slices.Collect(maps.Keys(c.suffixes))) {
			c.noteSuffixLocked(suffix)
		}
	}
	return recent, slices.Sorted(maps.Keys(c.suffixes))
}

// warnOfSilence says why the stated flags may have the collector read nothing.
func (c *Consumer) warnOfSilence(duty *Duty, partitions int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	hasLooked := false
	for _, p := range c.partitions {
		hasLooked = hasLooked || p.at.ReadAt.Sub(p.foundAt) > layoutEvery/2
	}
	switch last := c.chooser.lastListed(); {
	case last >= partitions:
		c.silenceLog.Do(func() {
			c.logger.Warn("the topic has no such partition as --kafka-partitions names", "named", last, "last", partitions-1)
		})
	case c.chooser.byKey(duty) && hasLooked && !c.foundOwnKey:
		c.silenceLog.Do(func() {
			c.logger.Warn("no Kafka key so far names one of this collector's nodes: if they are sending, check --kafka-hash and --kafka-keys, or leave them out")
		})
	}
}

// advise logs the flags that fit the keys, if those contradict the stated ones, or none are stated.
func (c *Consumer) advise(duty *Duty, partitions int) {
	recent, suffixes := c.takeKeys(duty)
	if len(recent) == 0 || len(duty.Nodes) == 0 {
		return
	}
	stated, hash := c.chooser.hash != nil, recent.fittingHash(partitions)
	rightHash := stated && recent.fits(c.chooser.hash, partitions)
	if rightHash {
		hash = strings.ToLower(c.config.Choice.Hash)
	}
	flags := "no one --kafka-hash"
	if hash != "" {
		flags = "--kafka-hash " + hash + " --kafka-keys " + nodeMark + strings.Join(suffixes, ","+nodeMark)
	}
	unstated := func(suffix string) bool { return partitions > 1 && !slices.Contains(c.chooser.suffixes, suffix) }
	warn := func() {
		c.logger.Warn("Kafka records are not where the flags say, so some of this collector's may go unread", "recent_records_fit", flags)
	}
	switch isNews := hash != "" && flags != c.advised; {
	case stated && (!rightHash || slices.ContainsFunc(recent.suffixes(duty, suffixes), unstated)):
		c.keyLog.Do(warn)
	case stated && isNews && slices.ContainsFunc(suffixes, unstated): // That key may be out of use, so once is enough.
		warn()
	case !stated && isNews && recent.namesANode(duty):
		c.logger.Info("this collector reads other collectors' partitions too, since no hash is stated", "recent_records_fit", flags)
	default:
		return
	}
	c.advised = flags
}
