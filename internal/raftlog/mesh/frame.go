package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A frame is its body's length and CRC-32C, 4 bytes each, then the body.
const frameHeader = 8

// ErrChecksum says that a frame was changed on its way.
var ErrChecksum = errors.New("a checksum does not match")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// WriteFrame writes body as one frame.
func WriteFrame(w io.Writer, body []byte) error {
	var header [frameHeader]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(body)))
	binary.BigEndian.PutUint32(header[4:], crc32.Checksum(body, castagnoli))
	if _, err := w.Write(header[:]); err != nil {
		return err
	}
	_, err := w.Write(body)
	return err
}

// ReadFrame returns the body of the next frame, which may have up to limit
// bytes. It reuses buffer if that is large enough.
func ReadFrame(r io.Reader, buffer []byte, limit int) ([]byte, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > limit {
		return nil, fmt.Errorf("a frame of %d bytes is over the limit of %d", size, limit)
	}
	if cap(buffer) < size {
		buffer = make([]byte, size)
	}
	body := buffer[:size]
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	if crc32.Checksum(body, castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return nil, ErrChecksum
	}
	return body, nil
}
