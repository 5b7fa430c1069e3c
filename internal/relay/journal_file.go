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
)

// The journal is a folder of numbered files, each a list of records:
//
//	size    4 bytes, of the body
//	check   4 bytes, of the size, so that a damaged one is not taken for a record that a crash cut short
//	check   4 bytes, of the body
//	body    its kind in 1 byte, a place in 8, and a chunk
const (
	// journalFolder has the format's number.
	journalFolder = "journal-2"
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

// readRecords visits a file's records. One that is cut short ends it, since that was never confirmed.
func readRecords(path string, visit func(kind recordKind, place uint64, chunk []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in, header, body := bufio.NewReaderSize(file, relayed.FullChunk), make([]byte, recordHeader), []byte(nil)
	for {
		if _, err := io.ReadFull(in, header); err != nil {
			return unlessEnd(err)
		}
		size := int(binary.BigEndian.Uint32(header))
		if binary.BigEndian.Uint32(header[4:]) != crc32.Checksum(header[:4], castagnoli) || size < bodyHeader || size > relayed.LargestFrame {
			return errDamaged
		}
		body = slices.Grow(body[:0], size)[:size]
		if _, err := io.ReadFull(in, body); err != nil {
			return unlessEnd(err)
		}
		if binary.BigEndian.Uint32(header[8:]) != crc32.Checksum(body, castagnoli) {
			return errDamaged
		}
		if err := visit(recordKind(body[0]), binary.BigEndian.Uint64(body[1:]), body[bodyHeader:]); err != nil {
			return err
		}
	}
}

func unlessEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func filePath(dir string, number int) string { return filepath.Join(dir, fmt.Sprintf("%010d", number)) }
