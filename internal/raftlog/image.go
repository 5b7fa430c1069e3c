package raftlog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/quorvet/quorvet/internal/raftlog/core"
	"github.com/quorvet/quorvet/internal/raftlog/mesh"
)

// An image is an applied state on its way to a peer or to a backup. It is
// imageMagic, then checksummed frames that each begin with their kind: one
// header, any number of frames of records, and the SHA-256 of all those.
const (
	imageMagic = "quorvet image\n"

	frameHeader  = 'H' // an imageHeader, as JSON
	frameRecords = 'R' // keys and values of the store, each after its length
	frameEnd     = 'E'

	imageFrameBytes = 256 << 10
	// maxImageFrame allows for one very large value.
	maxImageFrame = 1 << 30
)

type imageHeader struct {
	label
	Head core.Head `json:"head"`
	// Term is the sender's, read after its state.
	Term uint64 `json:"term"`
}

// holdings gives, for each stream, the first item that a receiver lacks.
type holdings map[Stream]uint64

type imageWriter struct {
	w       io.Writer
	digest  hash.Hash
	records []byte
	err     error
}

func (w *imageWriter) frame(body []byte) {
	if w.err == nil {
		w.digest.Write(body)
		w.err = mesh.WriteFrame(w.w, body)
	}
}

func (w *imageWriter) record(key, value []byte) bool {
	w.records = append(binary.AppendUvarint(w.records, uint64(len(key))), key...)
	w.records = append(binary.AppendUvarint(w.records, uint64(len(value))), value...)
	if len(w.records) >= imageFrameBytes {
		w.frame(w.records)
		w.records = w.records[:1]
	}
	return w.err == nil
}

// writeImage writes all the keys of a view, and the items that the receiver lacks.
func writeImage(out io.Writer, v *view, header imageHeader, have holdings) error {
	streams, err := v.streams()
	if err = errors.Join(err, v.getJSON(headKey, &header.Head)); err != nil {
		return err
	}
	if header.Head.Applied.Index == 0 {
		return ErrRecovering
	}
	w := &imageWriter{w: out, digest: sha256.New(), records: []byte{frameRecords}}
	_, w.err = io.WriteString(out, imageMagic)
	text, _ := json.Marshal(header)
	w.frame(append([]byte{frameHeader}, text...))
	for s := range 256 {
		b := streams[Stream(s)]
		_ = v.scan(itemKey(Stream(s), max(b.first, have[Stream(s)])), itemKey(Stream(s), b.next), false, w.record)
	}
	from, to := span(spaceBounds)
	_ = v.scan(from, to, false, w.record)
	_ = v.Scan(nil, nil, false, func(key, value []byte) bool { return w.record(keyIn(spaceKeys, key), value) })
	if err := v.outcome(nil); err != nil {
		return err
	}
	w.frame(w.records)
	w.frame(w.digest.Sum([]byte{frameEnd}))
	return w.err
}

type imageReader struct {
	r      io.Reader
	header imageHeader
	digest hash.Hash
	body   []byte
}

var errNotImage = errors.New("it is not a backup of the log")

func openImage(in io.Reader, cluster string) (*imageReader, error) {
	magic := make([]byte, len(imageMagic))
	if _, err := io.ReadFull(in, magic); err != nil || string(magic) != imageMagic {
		return nil, errors.Join(errNotImage, err)
	}
	r := &imageReader{r: in, digest: sha256.New()}
	kind, err := r.next()
	if err != nil {
		return nil, err
	}
	if kind != frameHeader || json.Unmarshal(r.body[1:], &r.header) != nil {
		return nil, errNotImage
	}
	return r, r.header.check(cluster)
}

func (r *imageReader) next() (kind byte, err error) {
	r.body, err = mesh.ReadFrame(r.r, r.body, maxImageFrame)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return 0, errors.New("it is cut short")
	case err != nil:
		return 0, err
	case len(r.body) == 0:
		return 0, errNotImage
	case r.body[0] != frameEnd:
		r.digest.Write(r.body)
	case !bytes.Equal(r.body[1:], r.digest.Sum(nil)):
		return 0, mesh.ErrChecksum
	}
	return r.body[0], nil
}

// stage stores an image's items and keys, which no reader sees yet, and returns a batch
// that brings them into sight. A crash before that batch is stored leaves the old state whole.
func (s *store) stage(r *imageReader) (*pebble.Batch, error) {
	var old byte
	if err := s.read(func(v *view) error { old = v.keySpace(); return nil }); err != nil {
		return nil, err
	}
	keys, leftovers := otherKeySpace(old), s.db.NewBatch()
	clearSpace(leftovers, keys)
	if err := s.commit(leftovers, false); err != nil {
		return nil, err
	}
	install := s.db.NewBatch()
	clearSpace(install, spaceBounds)
	clearSpace(install, old)
	_ = install.Set(keySpaceKey, []byte{keys}, nil)
	for {
		kind, err := r.next()
		switch {
		case err != nil:
			return nil, err
		case kind == frameEnd:
			return install, nil
		case kind != frameRecords:
			return nil, fmt.Errorf("it has a frame of the unknown kind %d", kind)
		}
		if err := s.stageRecords(r.body[1:], keys, install); err != nil {
			return nil, err
		}
	}
}

func (s *store) stageRecords(records []byte, keys byte, install *pebble.Batch) error {
	staged := s.db.NewBatch()
	for len(records) > 0 {
		key, rest, keyOK := cutField(records)
		value, rest, valueOK := cutField(rest)
		switch records = rest; {
		case !keyOK || !valueOK || len(key) == 0:
			return errNotImage
		case key[0] == spaceItems && len(key) == 10:
			_ = staged.Set(key, value, nil)
		case key[0] == spaceKeys:
			_ = staged.Set(keyIn(keys, key[1:]), value, nil)
		case key[0] == spaceBounds && len(key) == 2:
			_ = install.Set(key, value, nil)
			if first := decodeBounds(value).first; first > 0 {
				_ = install.DeleteRange(itemKey(Stream(key[1]), 0), itemKey(Stream(key[1]), first), nil)
			}
		default:
			return errNotImage
		}
	}
	return s.commit(staged, false)
}

func cutField(data []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:size], data[n:][size:], true
}
