// Package samplefile stores samples in a byte or two each, in files that a crash may cut short anywhere.
//
// A file of [Names] numbers some series. A file of [Samples] begins with the name of such a file in the
// same folder, and refers to series by those numbers. So a name is written once for many windows.
// Both are runs of frames: a length and a CRC-32C in four bytes each, and that many bytes. If the length's top bit is set, those are in a Huffman code,
// and the checksum's top bit is flipped. Both are encoded in memory, and a [File] takes their frames to the disk.
package samplefile

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"
	"os"
	"sync"

	"github.com/klauspost/compress/huff0"
)

const (
	frameHeader = 8
	// fullFrame is the size at which a frame ends. No record is near mostFrame, so a longer frame is damaged.
	fullFrame = 32 << 10
	mostFrame = 64 << 20
	packedBit = 1 << 31
	// leastPacked is a disk's block, below which packing would save nothing.
	leastPacked = 4 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// spareFrames has the memory of those that have been written. A collector has so little room for garbage that any is costly.
var spareFrames = sync.Pool{New: func() any { return new(make([]byte, 0, fullFrame+fullFrame/4)) }}

// Frames are a part of a file, with their headers still blank.
type Frames []*[]byte

// A buffer gathers records in memory, so that whoever adds them never waits for the disk.
type buffer struct {
	// frame has room for a header, and then the latest records. It is in room, or is nil.
	frame []byte
	room  *[]byte
	full  Frames
	size  int // of those
}

// makeRoom comes before each record.
func (b *buffer) makeRoom() {
	if b.frame == nil || len(b.frame) >= fullFrame {
		b.turn()
	}
}

func (b *buffer) turn() {
	b.seal()
	b.room = spareFrames.Get().(*[]byte)
	b.frame = (*b.room)[:frameHeader]
}

func (b *buffer) seal() {
	if b.frame == nil {
		return
	}
	*b.room = b.frame
	b.full, b.size = append(b.full, b.room), b.size+len(b.frame)
	b.frame, b.room = nil, nil
}

// Unwritten returns how many bytes Cut would.
func (b *buffer) Unwritten() int { return b.size + len(b.frame) }

// Cut returns what has been added since the last call.
func (b *buffer) Cut() Frames {
	b.seal()
	cut := b.full
	b.full, b.size = nil, 0
	return cut
}

var packers = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}

// finish fills in a frame's header, and packs its records in place if that makes them shorter. Noisy samples shrink by a third.
func finish(frame []byte) []byte {
	var flags uint32
	if len(frame) > leastPacked {
		packer := packers.Get().(*huff0.Scratch)
		if packed, _, err := huff0.Compress1X(frame[frameHeader:], packer); err == nil { // It refuses what is too long, or would not shrink.
			frame, flags = append(frame[:frameHeader], packed...), packedBit
		}
		packers.Put(packer)
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeader)|flags)
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHeader:], castagnoli)^flags)
	return frame
}

func unpack(packed []byte) ([]byte, error) {
	table, coded, err := huff0.ReadTable(packed, nil)
	if err != nil {
		return nil, err
	}
	return table.Decoder().Decompress1X(make([]byte, 0, huff0.BlockSizeMax), coded)
}

// frames yields a file's frames, up to the first that is cut short or damaged. A file that cannot be read has none.
func frames(path string) iter.Seq[*cursor] {
	return func(yield func(*cursor) bool) {
		file, err := os.Open(path)
		if err != nil {
			return
		}
		defer file.Close()
		for in, header := bufio.NewReader(file), make([]byte, frameHeader); ; {
			_, err := io.ReadFull(in, header)
			first := binary.LittleEndian.Uint32(header)
			size, flags := first&^packedBit, first&packedBit
			if err != nil || size == 0 || size > mostFrame {
				return
			}
			records := make([]byte, size)
			_, err = io.ReadFull(in, records)
			if err != nil || crc32.Checksum(records, castagnoli)^flags != binary.LittleEndian.Uint32(header[4:]) {
				return
			}
			if flags == packedBit {
				records, err = unpack(records)
			}
			if err != nil || !yield(&cursor{rest: records}) {
				return
			}
		}
	}
}

// A cursor reads a frame's fields. Once one is malformed, all are zero.
type cursor struct {
	rest      []byte
	malformed bool
}

func (c *cursor) more() bool { return len(c.rest) > 0 }

func (c *cursor) number() uint64 {
	number, n := binary.Uvarint(c.rest)
	if n <= 0 {
		*c = cursor{malformed: true}
		return 0
	}
	c.rest = c.rest[n:]
	return number
}

func (c *cursor) signed() int64 { return unzigzag(c.number()) }

func (c *cursor) text() string {
	length := c.number()
	if length > uint64(len(c.rest)) {
		*c = cursor{malformed: true}
		return ""
	}
	text := string(c.rest[:length])
	c.rest = c.rest[length:]
	return text
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func zigzag(n int64) uint64   { return uint64(n<<1 ^ n>>63) }
func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }
