package relay

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// The journal is a folder of numbered files, each a list of records:
//
//	size    4 bytes, of the body
//	check   4 bytes, of the size, so that a damaged one is not taken for a record that a crash cut short
//	check   4 bytes, of the body
//	body    its kind in 1 byte, a place in 8, and a chunk
const (
	// journalFolder has the format's number.
	journalFolder = "journal-3"
	recordHeader  = 12
	bodyHeader    = 9
)

type recordKind byte

const (
	// recordSamples has samples as they came.
	recordSamples recordKind = iota + 1
	// recordHeld has some series' held values.
	recordHeld
	// recordForgotten has an entry for each series that was dropped at the start of its node's term.
	recordForgotten
	// recordPaces follows a recordHeld, and says when its series were heard from. It has no chunk: see pace.go.
	recordPaces
	// recordSpells follows that, and has a chunk with two entries for each spell of those series: see spells.go.
	recordSpells
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendRecord(out []byte, kind recordKind, place uint64, chunk []byte) []byte {
	start := len(out)
	out = append(append(out, make([]byte, recordHeader)...), byte(kind))
	out = append(binary.BigEndian.AppendUint64(out, place), chunk...)
	header, body := out[start:], out[start+recordHeader:]
	binary.BigEndian.PutUint32(header, uint32(len(body)))
	binary.BigEndian.PutUint32(header[4:], crc32.Checksum(header[:4], castagnoli))
	binary.BigEndian.PutUint32(header[8:], crc32.Checksum(body, castagnoli))
	return out
}

var errDamaged = errors.New("a record is damaged")

// readRecords visits a file's records. One that is cut short or torn ends it, since that was never confirmed.
func readRecords(path string, visit func(kind recordKind, place uint64, chunk []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in, header, body := bufio.NewReaderSize(file, relayed.FullChunk), make([]byte, recordHeader), []byte(nil)
	for end := int64(0); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return unlessEnd(err)
		}
		size := int(binary.BigEndian.Uint32(header))
		end += recordHeader
		if binary.BigEndian.Uint32(header[4:]) != crc32.Checksum(header[:4], castagnoli) || size < bodyHeader || size > relayed.LargestFrame {
			return unlessTorn(file, end)
		}
		end += int64(size)
		body = slices.Grow(body[:0], size)[:size]
		if _, err := io.ReadFull(in, body); err != nil {
			return unlessEnd(err)
		}
		if binary.BigEndian.Uint32(header[8:]) != crc32.Checksum(body, castagnoli) {
			return unlessTorn(file, end)
		}
		if err := visit(recordKind(body[0]), binary.BigEndian.Uint64(body[1:]), body[bodyHeader:]); err != nil {
			return err
		}
	}
}

// unlessTorn takes the end of a header or body that fails its check. It returns errDamaged unless a power cut explains that.
// A file can have grown without its data, so that it ends in zeros from somewhere in a record that was never synced.
// A few zeros at a record's very end may be its own, unless they begin with a sector.
func unlessTorn(file *os.File, end int64) error {
	const sector, ownZeros = 512, recordHeader
	from, size, err := durable.ZeroTail(file)
	if err != nil {
		return err
	}
	unwritten := size > end || end-from >= ownZeros || (end-1)/sector*sector >= from
	if from < end && unwritten {
		return nil
	}
	return errDamaged
}

func unlessEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func filePath(dir string, number int) string { return filepath.Join(dir, fmt.Sprintf("%010d", number)) }
