// Package graph keeps a day of each series on a collector's disk: a point a minute, in about half a byte.
//
// A file holds up to three hours, and is named after its format and its first minute. It is only appended to,
// by the process that made it, and never synced. So a crash tears at most its end, which reads as a gap.
//
//	file   = row...                        one for each minute
//	row    = minute, end × shelves, block × shelves
//	block  = checksum, size, names, points
//
// A line's name chooses its shelf, so a reader needs only one block of each row, and no index. Each end is that of a block,
// from the start of the first. Minute, end and checksum take 4 bytes, and size is a varint. A block has names only
// if it is the file's first, or the shelf's series have changed. Its points then start afresh: see pen.
// Names are a list of the series' distinct names, and then each line with its series' places in that list.
//
// Files are kept for up to 30 hours. A point is the mean of its windows' means.
// It is rounded to an eighth of the distance from the baseline to the healthy band's edge, or far outside the band to a
// thirty-second of its distance from the baseline.
//
// For 3,500 lines of 5 noisy metrics, on a busy AMD EPYC machine, that writes 24 MB a day and takes 0.45 MiB of memory and
// 10 ms a minute. Reading a line's day takes 14 ms:
//
//	go test ./internal/collector/graph -run '^$' -bench Minute -benchtime 1440x
package graph

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/detect"
	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	shelves     = 64
	headerSize  = 4 + 4*shelves
	fileMinutes = 180
	fileName    = "%d.v1"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// shelfOf is FNV-1a, written out because the library's allocates.
func shelfOf(line string) uint8 {
	sum := uint32(2166136261)
	for i := range len(line) {
		sum = (sum ^ uint32(line[i])) * 16777619
	}
	return uint8((sum ^ sum>>16) % shelves)
}

// checksum covers the minute too, so that damage cannot move a point in time.
func checksum(minute wire.Minute, block []byte) uint32 {
	return crc32.Update(uint32(minute), castagnoli, block)
}

// A Folder is the path of the files.
type Folder string

func (f Folder) path(first wire.Minute) string {
	return filepath.Join(string(f), fmt.Sprintf(fileName, first))
}

// files returns their first minutes, in order.
func (f Folder) files() (firsts []wire.Minute) {
	entries, _ := os.ReadDir(string(f)) // It is made with the first row.
	for _, entry := range entries {
		var first wire.Minute
		if _, err := fmt.Sscanf(entry.Name(), fileName, &first); err == nil && entry.Name() == fmt.Sprintf(fileName, first) {
			firsts = append(firsts, first)
		}
	}
	slices.Sort(firsts)
	return firsts
}

// A Writer adds rows to a folder. Only one may, and it is not safe for concurrent use. Readers need no lock.
type Writer struct {
	folder Folder
	// first and last are the minutes in the present file. With a first of 0, the next row begins another.
	first, last wire.Minute
	shelves     [shelves]shelf
	hash        maphash.Hash
}

// A shelf has a pen for each series of its lines, and the hash of their names.
type shelf struct {
	names uint64
	pens  []pen
}

// NewWriter returns a Writer that leaves earlier files as they are, until they expire.
func NewWriter(folder Folder) *Writer { return &Writer{folder: folder} }

// A Source appends the points of a line's series, as [detect.Detector.TakePoints] does.
type Source func(to []detect.Point, line int) []detect.Point

// Row encodes a minute without touching the disk, so the caller may hold a lock. It must pass the row to Append.
func (w *Writer) Row(minute wire.Minute, lines []string, source Source) []byte {
	if w.first == 0 || minute <= w.last || minute >= w.first+fileMinutes {
		w.first, w.shelves = minute, [shelves]shelf{}
	}
	w.last = minute
	homes := make([]uint8, len(lines))
	for line, name := range lines {
		homes[line] = shelfOf(name)
	}
	row := make([]byte, headerSize, headerSize+4*len(lines))
	binary.BigEndian.PutUint32(row, uint32(minute))
	var found contents
	for number := range uint8(shelves) {
		found = contents{found.lines[:0], found.ends[:0], found.points[:0]}
		for line, home := range homes {
			if home == number {
				found.points = source(found.points, line)
				found.lines, found.ends = append(found.lines, lines[line]), append(found.ends, len(found.points))
			}
		}
		start := len(row)
		row = w.shelves[number].appendBlock(append(row, 0, 0, 0, 0), found, found.hash(&w.hash))
		binary.BigEndian.PutUint32(row[start:], checksum(minute, row[start+4:]))
		binary.BigEndian.PutUint32(row[4+4*int(number):], uint32(len(row)-headerSize))
	}
	return row
}

func (s *shelf) appendBlock(to []byte, found contents, hash uint64) []byte {
	var names []byte
	if s.pens == nil || s.names != hash {
		names, *s = found.names(), shelf{hash, make([]pen, len(found.points))}
	}
	w := bitWriter{data: appendSized(to, names)}
	for i, point := range found.points {
		s.pens[i].put(&w, point)
	}
	return w.data
}

// contents are one shelf's points in one minute. Those of lines[i] end at ends[i].
type contents struct {
	lines  []string
	ends   []int
	points []detect.Point
}

func (c contents) hash(h *maphash.Hash) uint64 {
	h.Reset()
	for i, line := range c.lines {
		maphash.WriteComparable(h, line)
		maphash.WriteComparable(h, c.ends[i])
	}
	for _, point := range c.points {
		maphash.WriteComparable(h, [2]string{point.Metric, point.Selector})
	}
	return h.Sum64()
}

func (c contents) names() []byte {
	var list, lines []byte
	places, start := map[string]int{}, 0
	for i, line := range c.lines {
		var own []byte
		for _, point := range c.points[start:c.ends[i]] {
			name := wire.MetricName(point.Metric + point.Selector)
			if _, listed := places[name]; !listed {
				places[name], list = len(places), appendSized(list, name)
			}
			own = binary.AppendUvarint(own, uint64(places[name]))
		}
		lines, start = appendSized(appendSized(lines, line), own), c.ends[i]
	}
	return append(appendSized(nil, list), lines...)
}

func appendSized[T string | []byte](to []byte, field T) []byte {
	return append(binary.AppendUvarint(to, uint64(len(field))), field...)
}

// Append writes the last Row. As it begins a file, it removes those that have expired.
func (w *Writer) Append(row []byte) error {
	flags := os.O_WRONLY | os.O_APPEND
	var tidyErr error
	if w.first == w.last {
		flags |= os.O_CREATE | os.O_TRUNC
		tidyErr = errors.Join(os.MkdirAll(string(w.folder), 0o777), w.expire())
	}
	file, err := os.OpenFile(w.folder.path(w.first), flags, 0o666)
	if err == nil {
		_, err = file.Write(row)
		err = errors.Join(err, file.Close())
	}
	if err != nil { // The next row would be a difference from one that is not there.
		w.first = 0
	}
	return errors.Join(err, tidyErr)
}

// expire removes the files that are too old, and those that a clock which was set back has left in the future.
func (w *Writer) expire() (err error) {
	for _, first := range w.folder.files() {
		if first+fileMinutes+wire.GraphMinutes <= w.first || first > w.first {
			err = errors.Join(err, os.Remove(w.folder.path(first)))
		}
	}
	return err
}
