package kafka

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// Where a record batch has its length, leader's epoch and version, and where the part under its checksum begins.
const lengthAt, afterLength, epochAt, versionAt, afterChecksum = 8, 12, 12, 16, 21

// Bits of a batch's attributes.
const codecBits, brokersTimeBit, controlBit = 0x07, 0x08, 0x20

// A record's key and value are valid only while it is visited.
type record struct {
	offset     int64
	millis     int64
	key, value []byte
}

func (r *record) time() time.Time { return time.UnixMilli(r.millis) }
func (r *record) size() int64     { return int64(len(r.key) + len(r.value)) }

// room is the memory into which each batch in turn is decompressed. It is a [kgo.PoolDecompressBytes].
type room []byte

func (r *room) GetDecompressBytes([]byte, kgo.CompressionCodecType) []byte { return *r }
func (r *room) PutDecompressBytes(used []byte)                             { *r = used }

// aborted has the aborted transactions of one chunk whose ends are still to come.
type aborted []kmsg.FetchResponseTopicPartitionAbortedTransaction

// hides takes each batch in turn, and reports whether it was aborted, or only marks the end of a transaction.
func (a *aborted) hides(batch *kmsg.RecordBatch) bool {
	within := func(t kmsg.FetchResponseTopicPartitionAbortedTransaction) bool {
		return t.ProducerID == batch.ProducerID && t.FirstOffset <= batch.FirstOffset
	}
	if batch.Attributes&controlBit != 0 {
		*a = slices.DeleteFunc(*a, within)
		return true
	}
	return slices.ContainsFunc(*a, within)
}

// wholeBatches leaves out the last one if the broker has cut it off, as it does where the answer is full.
func (c chunk) wholeBatches(yield func(raw []byte) bool) {
	for rest := c.batches; len(rest) > afterChecksum; {
		size := afterLength + int64(binary.BigEndian.Uint32(rest[lengthAt:]))
		if size > int64(len(rest)) || size <= afterChecksum || !yield(rest[:size]) {
			return
		}
		rest = rest[size:]
	}
}

// lastEpoch returns that of the leader which wrote the last batch, or nil.
func (c chunk) lastEpoch() *int32 {
	var last []byte
	for raw := range c.wholeBatches {
		last = raw
	}
	if last == nil {
		return nil
	}
	return new(int32(binary.BigEndian.Uint32(last[epochAt:])))
}

// compacted reports whether any of the offsets [from, to) that the chunk covers has no record. Only compaction leaves such holes.
func (c chunk) compacted(from, to int64) bool {
	for raw := range c.wholeBatches {
		var batch kmsg.RecordBatch
		if from >= to || batch.ReadFrom(raw) != nil {
			break
		}
		if batch.FirstOffset > from || batch.NumRecords <= batch.LastOffsetDelta {
			return true
		}
		from = batch.FirstOffset + int64(batch.LastOffsetDelta) + 1
	}
	return false
}

// eachRecord visits the records from an offset on, and returns the offset to fetch next. Only one call may run at a time.
// A batch that cannot be read is passed over, since it would be the same the next time.
func (b *brokers) eachRecord(got chunk, from int64, visit func(*record), unreadable func(offset int64, err error)) (next int64) {
	next = from
	for raw := range got.wholeBatches {
		first := int64(binary.BigEndian.Uint64(raw))
		more, err := b.readBatch(raw, &got.aborted, func(r *record) {
			if r.offset >= next {
				visit(r)
			}
		})
		if err != nil {
			unreadable(first, err)
			next++ // Its header may not say where it ends.
		}
		next = max(next, first+more+1)
	}
	return next
}

// readBatch returns how many offsets the batch takes after its first.
func (b *brokers) readBatch(raw []byte, undone *aborted, visit func(*record)) (more int64, err error) {
	var batch kmsg.RecordBatch
	if raw[versionAt] != 2 {
		return 0, errors.New("a batch is in a format from before Kafka 0.11")
	}
	if batch.ReadFrom(raw) != nil || uint32(batch.CRC) != crc32.Checksum(raw[afterChecksum:], crc32.MakeTable(crc32.Castagnoli)) {
		return 0, errors.New("a batch fails its checksum")
	}
	if more = int64(batch.LastOffsetDelta); undone.hides(&batch) {
		return more, nil
	}
	records, err := b.decompressor.Decompress(batch.Records, kgo.CompressionCodecType(batch.Attributes&codecBits))
	if errors.Is(err, kgo.ErrMaxDecompress) || len(records) > feed.MaxBody {
		return more, fmt.Errorf("a batch may hold %d MiB, compressed or not", feed.MaxBody>>20)
	} else if err != nil {
		return more, fmt.Errorf("decompressing a batch: %w", err)
	}
	if batch.Attributes&codecBits != 0 {
		b.room = records
	}
	var r record
	for all := (kbin.Reader{Src: records}); len(all.Src) > 0; {
		// The headers at its end are not read, since a count of them can ask for forty times the batch's size in memory.
		one := kbin.Reader{Src: all.VarintBytes()}
		one.Int8() // attributes
		r.millis = batch.FirstTimestamp + one.Varlong()
		r.offset = batch.FirstOffset + int64(one.Varint())
		if r.key, r.value = one.VarintBytes(), one.VarintBytes(); !one.Ok() {
			return more, errors.New("a batch has a broken record")
		}
		if batch.Attributes&brokersTimeBit != 0 {
			r.millis = batch.MaxTimestamp
		}
		visit(&r)
	}
	return more, nil
}
