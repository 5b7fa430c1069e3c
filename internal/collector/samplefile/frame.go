// Package samplefile stores samples in a byte or two each, in files that a crash may cut short anywhere.
//
// A file of [Names] numbers some series. A file of [Samples] begins with the name of such a file in the
// same folder, and refers to series by those numbers. So a name is written once for many windows.
// Both are runs of frames: a length and a CRC-32C in four bytes each, and that many bytes.
package samplefile

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"
	"os"
)

const (
	frameHeader = 8
	// fullFrame is the size at which a frame is written. No record is near mostFrame, so a longer frame is damaged.
	fullFrame = 32 << 10
	mostFrame = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A File is written in frames. Its first failure ends it: after a failed sync the
// system may have dropped some of it though a later sync succeeds, and frames make no sense without those before.
type File struct {
	file *os.File
	// frame has room for a header, and then the records that are not written yet.
	frame   []byte
	dirty   bool // it has records that are not synced
	synced  bool // it has some that are
	failure error
}

func (f *File) open(file *os.File) {
	*f = File{file: file, frame: append(f.frame[:0], make([]byte, frameHeader)...), dirty: true}
}

// added follows each record.
func (f *File) added() {
	if f.dirty = true; len(f.frame) >= fullFrame {
		f.flush()
	}
}

func (f *File) flush() {
	if records := f.frame[frameHeader:]; f.failure == nil && len(records) > 0 {
		binary.LittleEndian.PutUint32(f.frame, uint32(len(records)))
		binary.LittleEndian.PutUint32(f.frame[4:], crc32.Checksum(records, castagnoli))
		_, f.failure = f.file.Write(f.frame)
	}
	f.frame = f.frame[:frameHeader]
}

// Sync writes what has been added, if anything has, and gives the file to sync.
func (f *File) Sync(sync func(*os.File) error) error {
	if !f.dirty {
		return nil
	}
	if f.flush(); f.failure == nil {
		f.failure = sync(f.file)
	}
	f.dirty, f.synced = false, f.synced || f.failure == nil
	return f.failure
}

// Failed reports whether the file can take no more.
func (f *File) Failed() bool { return f.failure != nil }

// End closes the file, and returns its path. It deletes one of which nothing was synced, and then returns "".
func (f *File) End() (path string) {
	f.file.Close()                                    // What matters of it has been synced.
	if !f.synced && os.Remove(f.file.Name()) == nil { // A disk that keeps failing would get a file for each write.
		return ""
	}
	return f.file.Name()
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
			size := binary.LittleEndian.Uint32(header)
			if err != nil || size == 0 || size > mostFrame {
				return
			}
			records := make([]byte, size)
			_, err = io.ReadFull(in, records)
			if err != nil || crc32.Checksum(records, castagnoli) != binary.LittleEndian.Uint32(header[4:]) || !yield(&cursor{rest: records}) {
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
