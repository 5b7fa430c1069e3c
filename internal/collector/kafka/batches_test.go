package kafka

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

func encodeBatch(first int64, codec kgo.CompressionCodec, attributes int16, values ...string) []byte {
	batch := kmsg.RecordBatch{
		FirstOffset: first, Magic: 2, Attributes: attributes, FirstTimestamp: 1000, MaxTimestamp: 2000,
		LastOffsetDelta: int32(len(values) - 1), NumRecords: int32(len(values)),
	}
	for i, value := range values {
		r := kmsg.Record{OffsetDelta: int32(i), TimestampDelta64: int64(i), Value: []byte(value)}
		r.Length = int32(len(r.AppendTo(nil)) - 1)
		batch.Records = r.AppendTo(batch.Records)
	}
	if compressor := must.Get(kgo.DefaultCompressor(codec)); compressor != nil {
		records, used := compressor.Compress(new(bytes.Buffer), batch.Records)
		batch.Records, batch.Attributes = records, attributes|int16(used)
	}
	raw := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(raw[lengthAt:], uint32(len(raw)-afterLength))
	return withChecksum(raw)
}

func withChecksum(raw []byte) []byte {
	if len(raw) > afterChecksum {
		binary.BigEndian.PutUint32(raw[afterChecksum-4:], crc32.Checksum(raw[afterChecksum:], crc32.MakeTable(crc32.Castagnoli)))
	}
	return raw
}

// unconnected never makes a request.
func unconnected(tb testing.TB) *brokers {
	refuse := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	b := &brokers{options: must.Get(Config{Brokers: []string{"broker"}, Topic: "t", Format: feed.Influx, Dial: refuse}.options())}
	must.Do(b.open())
	tb.Cleanup(b.client.Close)
	return b
}

func transcript(b *brokers, from int64, batches ...[]byte) string {
	var text strings.Builder
	next := b.eachRecord(chunk{batches: slices.Concat(batches...)}, from,
		func(r *record) { fmt.Fprintf(&text, "%d:%s@%d ", r.offset, r.value, r.millis) },
		func(offset int64, err error) { fmt.Fprintf(&text, "%d:(%v) ", offset, err) })
	return fmt.Sprint(&text, "next ", next)
}

func TestBatchesAreReadInEachCompression(t *testing.T) {
	b := unconnected(t)
	for _, codec := range []kgo.CompressionCodec{kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()} {
		cut := encodeBatch(9, codec, 0, "e")
		got := transcript(b, 5, encodeBatch(4, codec, 0, "a", "b", "c"), encodeBatch(7, codec, controlBit, "commit"), encodeBatch(8, codec, brokersTimeBit, "d"), cut[:len(cut)-1])
		if want := "5:b@1001 6:c@1002 8:d@2000 next 9"; got != want {
			t.Errorf("%v: got %s, want %s", codec, got, want)
		}
	}
}

func TestABadBatchIsPassedOver(t *testing.T) {
	b, good := unconnected(t), encodeBatch(2, kgo.NoCompression(), 0, "c")
	damaged := encodeBatch(0, kgo.NoCompression(), 0, "a", "b")
	damaged[len(damaged)-2]++
	bomb := strings.Repeat(" ", feed.MaxBody)
	for _, c := range []struct {
		batch []byte
		why   string
	}{
		{damaged, "a batch fails its checksum"},
		{encodeBatch(0, kgo.ZstdCompression(), 0, "a", bomb), "a batch may hold 16 MiB, compressed or not"},
		{encodeBatch(0, kgo.NoCompression(), 0, "a", bomb), "a batch may hold 16 MiB, compressed or not"},
	} {
		if got, want := transcript(b, 0, c.batch, good), "0:("+c.why+") 2:c@1000 next 3"; got != want {
			t.Errorf("got %.200s, want %s", got, want)
		}
		if got := transcript(b, 1, c.batch); !strings.HasSuffix(got, "next 2") {
			t.Errorf("at the end of a partition, got %.200s", got)
		}
	}
}

func TestARecordsHeadersTakeNoMemory(t *testing.T) {
	b, raw := unconnected(t), encodeBatch(0, kgo.NoCompression(), 0)
	body := (&kmsg.Record{Value: []byte("a"), Headers: make([]kmsg.Header, 1<<20)}).AppendTo(nil)[1:]
	raw = append(binary.AppendVarint(raw, int64(len(body))), body...)
	binary.BigEndian.PutUint32(raw[lengthAt:], uint32(len(raw)-afterLength))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got := transcript(b, 0, withChecksum(raw))
	if runtime.ReadMemStats(&after); !strings.HasPrefix(got, "0:a@") || after.TotalAlloc-before.TotalAlloc > 4*uint64(len(raw)) {
		t.Errorf("got %s, for %d bytes", got, after.TotalAlloc-before.TotalAlloc)
	}
}

func FuzzBatches(f *testing.F) {
	b := unconnected(f)
	f.Add(encodeBatch(0, kgo.NoCompression(), 0, "a", "b"))
	f.Add(encodeBatch(0, kgo.Lz4Compression(), 0, "a", "b"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if next := b.eachRecord(chunk{batches: withChecksum(slices.Clone(raw))}, 1, func(*record) {}, func(int64, error) {}); next < 1 {
			t.Errorf("it went back to %d", next)
		}
	})
}
