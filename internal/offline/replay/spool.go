package replay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
)

// defaultMemory is how many bytes of samples a spool holds before it writes them out.
const defaultMemory = 16 << 20

type sample struct {
	offset       int64 // from the window's start, in nanoseconds
	value        float64
	line, metric uint32
	labels       uint32 // see labelSets
}

// A spool sorts samples by window, in bounded memory. Whenever that is full, it
// appends a run to a temporary file: a block of samples for each window, in
// order. Reading then takes each window's blocks from the heads of the runs.
type spool struct {
	memory  int
	windows map[int64]*bucket
	held    []int64 // the windows that have samples in memory
	size    int     // of those samples

	file *os.File
	end  int64
	runs []*sortedRun
}

// A bucket is one window of a spool.
type bucket struct {
	number  int64
	count   int
	encoded []byte // the samples that are in no run
}

func (s *spool) bucket(number int64) *bucket {
	b := s.windows[number]
	if b == nil {
		b = &bucket{number: number}
		s.windows[number] = b
	}
	return b
}

func (s *spool) numbers() []int64 { return slices.Sorted(maps.Keys(s.windows)) }

func (s *spool) add(to *bucket, one sample) error {
	before := len(to.encoded)
	if before == 0 {
		s.held = append(s.held, to.number)
	}
	to.encoded = one.appendTo(to.encoded)
	to.count++
	if s.size += len(to.encoded) - before; s.size < s.memory {
		return nil
	}
	if err := s.spill(); err != nil {
		return fmt.Errorf("a large file is sorted in a temporary folder, which TMPDIR chooses: %w", err)
	}
	return nil
}

func (s *spool) spill() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "quorvet-samples-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil { // It lasts while it is open, so a kill leaves nothing.
			return err
		}
	}
	out := bufio.NewWriterSize(s.file, 1<<18)
	start := s.end
	slices.Sort(s.held)
	for _, number := range s.held {
		b := s.windows[number]
		head := binary.AppendUvarint(binary.AppendUvarint(out.AvailableBuffer(), uint64(number)), uint64(len(b.encoded)))
		s.end += int64(len(head) + len(b.encoded))
		_, _ = out.Write(head) // Flush reports any error.
		_, _ = out.Write(b.encoded)
		b.encoded = nil
	}
	s.held, s.size = s.held[:0], 0
	s.runs = append(s.runs, &sortedRun{blocks: bufio.NewReader(io.NewSectionReader(s.file, start, s.end-start)), next: -1})
	return out.Flush()
}

// take removes a window, which must be the earliest, and returns its blocks of samples.
func (s *spool) take(number int64) (blocks [][]byte, err error) {
	for _, r := range s.runs {
		block, err := r.take(number)
		if err != nil {
			return nil, fmt.Errorf("reading the temporary file: %w", err)
		}
		blocks = append(blocks, block)
	}
	blocks = append(blocks, s.windows[number].encoded)
	delete(s.windows, number)
	return blocks, nil
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is wanted any more.
	}
}

// A sortedRun is blocks in the order of their windows: each a window's number, a length, and samples.
type sortedRun struct {
	blocks *bufio.Reader
	next   int64 // the window of the block at its head, or -1 before that is read
}

// take returns a window's block, if that is at the head of the run.
func (r *sortedRun) take(window int64) ([]byte, error) {
	if r.next < 0 {
		number, err := binary.ReadUvarint(r.blocks)
		if errors.Is(err, io.EOF) {
			number = math.MaxInt64
		} else if err != nil {
			return nil, err
		}
		r.next = int64(number)
	}
	if r.next != window {
		return nil, nil
	}
	r.next = -1
	length, err := binary.ReadUvarint(r.blocks)
	if err != nil {
		return nil, err
	}
	block := make([]byte, length)
	_, err = io.ReadFull(r.blocks, block)
	return block, err
}

func (s sample) appendTo(to []byte) []byte {
	for _, n := range [...]uint64{uint64(s.offset), uint64(s.line), uint64(s.metric), uint64(s.labels)} {
		to = binary.AppendUvarint(to, n)
	}
	return binary.LittleEndian.AppendUint64(to, math.Float64bits(s.value))
}

func decode(block []byte, visit func(sample)) {
	for len(block) > 0 {
		var numbers [4]uint64
		for i := range numbers {
			n, size := binary.Uvarint(block)
			numbers[i], block = n, block[size:]
		}
		visit(sample{
			offset: int64(numbers[0]), line: uint32(numbers[1]), metric: uint32(numbers[2]), labels: uint32(numbers[3]),
			value: math.Float64frombits(binary.LittleEndian.Uint64(block)),
		})
		block = block[8:]
	}
}
