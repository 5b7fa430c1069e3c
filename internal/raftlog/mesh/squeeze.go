package mesh

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A leader sends each large entry to every follower through one link, and a storm's set waits for that. So such an entry is
// compressed on its way, once for them all. That saves a quarter of the most varied set, and nearly all of an outage's.

const (
	// squeezedFrom is the size from which an entry takes far longer to send than to compress.
	squeezedFrom = 256 << 10
	// The last mostKept are kept for the other links, until none has come for keptFor. For a follower that is further behind, they are compressed again.
	keptFor, mostKept = time.Second, 16
)

// codec encodes and decodes a mesh's messages. It has what compressing their entries needs. It is safe for concurrent use.
type codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder

	mu         sync.Mutex
	recent     []*squeezed
	forgetting *time.Timer
}

type squeezed struct {
	plain  []byte
	packed func() []byte
}

func newCodec() *codec {
	// Only a bad option fails. A frame has its own checksum.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17), zstd.WithEncoderConcurrency(1))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxMessage))
	return &codec{encoder: encoder, decoder: decoder}
}

// squeeze returns a copy of a message with its only entry compressed, or nil if that would gain nothing.
func (c *codec) squeeze(m *pb.Message) *pb.Message {
	if len(m.GetEntries()) != 1 || len(m.GetEntries()[0].GetData()) < squeezedFrom {
		return nil
	}
	entry := m.GetEntries()[0]
	packed := c.find(entry.GetData()).packed()
	if len(packed) >= len(entry.GetData()) {
		return nil
	}
	m, entry = shallowCopy(new(pb.Message), m), shallowCopy(new(pb.Entry), entry)
	m.Entries, entry.Data = []*pb.Entry{entry}, packed
	return m
}

func shallowCopy[M protoreflect.ProtoMessage](empty, of M) M {
	of.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		empty.ProtoReflect().Set(field, value)
		return true
	})
	return empty
}

// find goes by the bytes themselves, so no change of leader or of the log can make it give another entry's.
func (c *codec) find(plain []byte) *squeezed {
	c.mu.Lock()
	defer c.mu.Unlock()
	if at := slices.IndexFunc(c.recent, func(known *squeezed) bool { return bytes.Equal(known.plain, plain) }); at >= 0 {
		return c.recent[at]
	}
	fresh := &squeezed{plain, sync.OnceValue(func() []byte { return c.encoder.EncodeAll(plain, nil) })}
	c.recent = append(slices.Delete(c.recent, 0, len(c.recent)/mostKept), fresh)
	if c.forgetting == nil {
		c.forgetting = time.AfterFunc(keptFor, c.forget)
	}
	c.forgetting.Reset(keptFor)
	return fresh
}

func (c *codec) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent = nil
}

// expand undoes squeeze, in place.
func (c *codec) expand(m *pb.Message) (err error) {
	if len(m.GetEntries()) != 1 {
		return errors.New("a compressed message lacks its entry, or has several")
	}
	m.Entries[0].Data, err = c.decoder.DecodeAll(m.GetEntries()[0].GetData(), nil)
	return err
}
