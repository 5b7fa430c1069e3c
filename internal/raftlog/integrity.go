package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble checks every block, but not that it still has every file. If a
// write-ahead log is missing, or a folder was copied while in use, it opens with
// a stretch of writes gone from the middle, which no old disk looks like.
//
// So batches form a chain. Each sets its own link and deletes the one before,
// except link 0. A whole store thus holds link 0 and the latest. Any other link
// is one whose deletion was lost.
func linkKey(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{spaceChain}, n) }

// chainEnd names a store's latest batch: how many there have been, and the run that wrote it, which is its link's value.
type chainEnd struct{ Links, Run uint64 }

func (s *store) chainEnd() chainEnd {
	s.order <- struct{}{}
	defer func() { <-s.order }()
	return s.end
}

// link adds the next link to a batch. Batches must be stored in that order.
func (s *store) link(b *pebble.Batch) {
	_ = b.Set(linkKey(s.end.Links), binary.AppendUvarint(nil, s.run), nil)
	if s.end.Links > 1 {
		_ = b.Delete(linkKey(s.end.Links-1), nil)
	}
	s.end = chainEnd{s.end.Links + 1, s.run}
}

func (s *store) checkChain() error {
	var links []uint64
	from, to := span(spaceChain)
	err := (&view{store: s, source: s.db}).scan(from, to, false, func(key, value []byte) bool {
		links = append(links, binary.BigEndian.Uint64(key[1:]))
		run, _ := binary.Uvarint(value)
		s.end = chainEnd{links[len(links)-1] + 1, run}
		return true
	})
	if err == nil && len(links) > 0 && (links[0] != 0 || len(links) > 2) {
		return fmt.Errorf("%w: some of its writes are missing", ErrDamaged)
	}
	return err
}

// checkManifest must come before pebble.Open, which takes a corrupt record of
// its manifest for the end, and deletes the tables that the rest would have
// named. Only a last record that a crash cut short is allowed.
func checkManifest(files vfs.FS, dir string) error {
	if _, err := files.Stat(dir); err != nil {
		return nil //nolint:nilerr // There is no store yet, or Open will say what is wrong.
	}
	desc, err := pebble.Peek(dir, files)
	if err != nil || !desc.Exists {
		return err
	}
	file, err := files.Open(desc.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	manifest, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	for records := record.NewReader(bytes.NewReader(manifest), 0); ; {
		offset := min(records.Offset(), int64(len(manifest)))
		r, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, r)
		}
		if errors.Is(err, io.EOF) || err != nil && cutShort(manifest, int(offset)) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s is corrupt at byte %d", desc.ManifestFilename, offset)
		}
	}
}

// cutShort says that the record at an offset runs into the end of the file, or into zeros
// that fill the rest. A record has a chunk in each 32 KiB block that it touches. A chunk
// begins with a checksum (4 bytes), a length (2) and a type (1).
func cutShort(file []byte, offset int) bool {
	const block, header, whole, last = 32 << 10, 7, 1, 4
	written := len(bytes.TrimRight(file, "\x00"))
	for {
		if room := block - offset%block; room < header {
			offset += room
		}
		if offset+header > written {
			return true
		}
		end, kind := offset+header+int(binary.LittleEndian.Uint16(file[offset+4:])), file[offset+header-1]
		switch {
		case end > offset-offset%block+block:
			return false
		case end > written:
			return true
		case kind == whole || kind == last:
			return false
		}
		offset = end
	}
}
