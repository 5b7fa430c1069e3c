package raftlog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/zstd"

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
	framePacked  = 'Z' // the same, compressed by Zstandard: only these are written since version 5
	frameLost    = 'L' // the LostKeys of a backup, as JSON, since version 6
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
	packer  *zstd.Encoder
	packed  []byte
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
		w.flush()
	}
	return w.err == nil
}

func (w *imageWriter) flush() {
	w.packed = w.packer.EncodeAll(w.records, append(w.packed[:0], framePacked))
	w.frame(w.packed)
	w.records = w.records[:0]
}

// imageRequest says what to write.
type imageRequest struct {
	header imageHeader
	have   holdings
	// effort is how hard to compress. By default it is the least, since a peer is waiting.
	effort zstd.EncoderLevel
	// lenders returns those to ask for what corrupt blocks hide. It may be nil.
	lenders func(core.Head) []lender
	// lacking, if set, is told what none of them had, and the image records those gaps. Otherwise they fail it.
	lacking func([]Gap)
}

// writeImage writes all the keys of a view, and the items that the receiver lacks.
func writeImage(out io.Writer, v *view, request imageRequest) error {
	header := request.header
	streams, err := v.streams()
	if err = errors.Join(err, v.getJSON(headKey, &header.Head)); err != nil {
		return err
	}
	if header.Head.Applied.Index == 0 {
		return ErrRecovering
	}
	w := &imageWriter{w: out, digest: sha256.New()}
	w.packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(cmp.Or(request.effort, zstd.SpeedFastest)), zstd.WithAllLitEntropyCompression(request.effort > zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(imageFrameBytes)) // The options are valid.
	_, w.err = io.WriteString(out, imageMagic)
	text, _ := json.Marshal(header)
	w.frame(append([]byte{frameHeader}, text...))
	var lenders []lender
	if request.lenders != nil {
		lenders = request.lenders(header.Head)
	}
	gaps, err := gather(v, streams, request.have, lenders, func(s Stream, seq uint64, value []byte) bool { return w.record(itemKey(s, seq), value) })
	switch {
	case w.err != nil || err != nil:
		return cmp.Or(w.err, err)
	case len(gaps) == 0:
	case request.lacking == nil:
		return unreadable(gaps)
	default:
		request.lacking(gaps)
	}
	for _, s := range slices.Sorted(maps.Keys(streams)) {
		w.record(boundsKey(s), streams[s].lacking(s, gaps).encode())
	}
	err = v.wholeKeys(func(key, value []byte) bool { return w.record(keyIn(spaceKeys, key[1:]), value) })
	if err := v.outcome(err); err != nil {
		return err
	}
	if w.flush(); len(v.patch.lost) > 0 {
		text, _ = json.Marshal(v.patch.lost)
		w.frame(append([]byte{frameLost}, text...))
	}
	w.frame(w.digest.Sum([]byte{frameEnd}))
	return w.err
}

type imageReader struct {
	// Contents is that of the frames read so far.
	Contents
	r        io.Reader
	digest   hash.Hash
	body     []byte
	unpacker *zstd.Decoder
	unpacked []byte
}

// ErrNotBackup is the error for any other kind of file.
var ErrNotBackup = errors.New("it is not a backup of the log")

// openImage reads the header. An empty cluster stands for any.
func openImage(in io.Reader, cluster string) (*imageReader, error) {
	magic := make([]byte, len(imageMagic))
	if _, err := io.ReadFull(in, magic); err != nil || string(magic) != imageMagic {
		return nil, errors.Join(ErrNotBackup, err)
	}
	r := &imageReader{r: in, digest: sha256.New()}
	r.unpacker, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxImageFrame)) // The options are valid.
	kind, err := r.next()
	if err != nil {
		return nil, err
	}
	if kind != frameHeader || json.Unmarshal(r.body[1:], &r.header) != nil {
		return nil, ErrNotBackup
	}
	return r, r.header.check(cmp.Or(cluster, r.header.Cluster))
}

func (r *imageReader) next() (kind byte, err error) {
	r.body, err = mesh.ReadFrame(r.r, r.body, maxImageFrame)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return 0, errors.New("it is cut short")
	case err != nil:
		return 0, err
	case len(r.body) == 0:
		return 0, ErrNotBackup
	case r.body[0] != frameEnd:
		r.digest.Write(r.body)
	case !bytes.Equal(r.body[1:], r.digest.Sum(nil)):
		return 0, mesh.ErrChecksum
	}
	return r.body[0], nil
}

// each calls take with each frame of records in turn, and checks that the image is whole.
func (r *imageReader) each(take func(records []byte) error) error {
	for {
		kind, err := r.next()
		if err != nil {
			return err
		}
		records := r.body[1:]
		switch kind {
		case frameEnd:
			return nil
		case frameRecords:
		case frameLost:
			records, err = nil, json.Unmarshal(records, &r.Keys)
		case framePacked:
			r.unpacked, err = r.unpacker.DecodeAll(records, r.unpacked[:0])
			records = r.unpacked
		default:
			err = fmt.Errorf("it has a frame of the unknown kind %d", kind)
		}
		if err == nil {
			err = errors.Join(eachRecord(records, r.noteGaps), take(records))
		}
		if err != nil {
			return err
		}
	}
}

func (r *imageReader) noteGaps(key, value []byte) bool {
	if key[0] == spaceBounds && len(key) == 2 {
		r.Gaps = append(r.Gaps, decodeBounds(Stream(key[1]), value).gaps...)
	}
	return true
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
	if err := r.each(func(records []byte) error { return s.stageRecords(records, keys, install) }); err != nil {
		return nil, err
	}
	return install, nil
}

func (s *store) stageRecords(records []byte, keys byte, install *pebble.Batch) error {
	staged := s.db.NewBatch()
	err := eachRecord(records, func(key, value []byte) bool {
		switch {
		case key[0] == spaceItems && len(key) == 10:
			_ = staged.Set(key, value, nil)
		case key[0] == spaceKeys:
			_ = staged.Set(keyIn(keys, key[1:]), value, nil)
		case key[0] == spaceBounds && len(key) == 2:
			_ = install.Set(key, value, nil)
			if first := decodeBounds(Stream(key[1]), value).first; first > 0 {
				s.expire(install, Stream(key[1]), 0, first)
			}
		default:
			return false
		}
		return true
	})
	if err != nil {
		return err
	}
	return s.commit(staged, false)
}

// eachRecord fails if the records are malformed, or if valid refuses one.
func eachRecord(records []byte, valid func(key, value []byte) bool) error {
	for len(records) > 0 {
		key, rest, keyOK := cutField(records)
		value, rest, valueOK := cutField(rest)
		if records = rest; !keyOK || !valueOK || len(key) == 0 || !valid(key, value) {
			return ErrNotBackup
		}
	}
	return nil
}

func cutField(data []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:size], data[n:][size:], true
}
