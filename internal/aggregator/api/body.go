package api

import (
	"bytes"
	"cmp"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/cores"
)

const (
	// itemsPerPart keeps a part near a megabyte: it stays in the CPU's cache
	// between rendering and compressing, and a storm still spreads over the cores.
	itemsPerPart = 1 << 15
	// minCompressed is the shortest list that is worth compressing.
	minCompressed = 64
	// partTimeout is how long a reader may take over one part of a body.
	partTimeout = 30 * time.Second
)

// encoding is a Content-Encoding.
type encoding string

const (
	plain     encoding = ""
	zstandard encoding = "zstd"
	gzipped   encoding = "gzip"
)

// negotiate picks the fastest encoding that the request accepts.
func negotiate(r *http.Request) encoding {
	best := plain
	for offer := range strings.SplitSeq(r.Header.Get("Accept-Encoding"), ",") {
		name, weight, weighted := strings.Cut(strings.ReplaceAll(offer, " ", ""), ";q=")
		if q, _ := strconv.ParseFloat(weight, 64); weighted && q == 0 {
			continue
		}
		switch encoding(name) {
		case zstandard:
			return zstandard
		case gzipped:
			best = gzipped
		}
	}
	return best
}

// document is a JSON object whose last member is a list that may be very long.
type document struct {
	// head runs up to the list's opening bracket.
	head  []byte
	items int
	// appendItem is called concurrently.
	appendItem func(dst []byte, i int) []byte
	// allOf, if set, stands for those two.
	allOf *epochLines
	// giveWay, if set, is called before each part, and may wait.
	giveWay func()
}

func (d document) parts() int { return max(1, (d.items+itemsPerPart-1)/itemsPerPart) }

func (d document) appendPart(dst []byte, part int) []byte {
	if d.giveWay != nil {
		d.giveWay()
	}
	if part == 0 {
		dst = append(dst, d.head...)
	}
	for i := part * itemsPerPart; i < min(d.items, (part+1)*itemsPerPart); i++ {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = d.appendItem(dst, i)
	}
	if part == d.parts()-1 {
		dst = append(dst, "]}\n"...)
	}
	return dst
}

// body is a rendered document, shared by everyone who asks for it.
type body struct {
	// mediaType is JSON if empty.
	mediaType string
	encoding  encoding
	parts     [][]byte
	// size is the sum of the parts, and plainSize the same before compression.
	size, plainSize int
	// sharing keeps in memory the body whose parts this one has, if any.
	sharing *body
}

var (
	scratch    = sync.Pool{New: func() any { return new([]byte) }}
	compressor = sync.OnceValue(func() *zstd.Encoder {
		// TLS guards the bytes, so they need no checksum. Only a bad option fails.
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<17), zstd.WithEncoderConcurrency(min(cores.Count(), 8)))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(min(cores.Count(), 8)))
		return decoder
	})
)

// render encodes the document. The plain text of a compressed body is never held whole.
func (d document) render(want encoding) *body {
	switch {
	case want == plain || d.items < minCompressed:
		return d.renderParts(plain, bytes.Clone)
	case want == zstandard: // Zstandard frames may be concatenated.
		return d.renderParts(zstandard, frameOf)
	default:
		return d.renderGzip()
	}
}

// frameOf compresses a text as one Zstandard frame.
func frameOf(text []byte) []byte {
	packed := scratch.Get().(*[]byte)
	defer scratch.Put(packed)
	*packed = compressor().EncodeAll(text, (*packed)[:0])
	return bytes.Clone(*packed)
}

func (d document) renderParts(as encoding, encode func(text []byte) []byte) *body {
	b := &body{encoding: as, parts: make([][]byte, d.parts())}
	var next, plainSize atomic.Int64
	work := func() {
		text := scratch.Get().(*[]byte)
		defer scratch.Put(text)
		for part := int(next.Add(1) - 1); part < len(b.parts); part = int(next.Add(1) - 1) {
			*text = d.appendPart((*text)[:0], part)
			plainSize.Add(int64(len(*text)))
			b.parts[part] = encode(*text)
			runtime.Gosched() // Heartbeats and reports share these cores.
		}
	}
	var helpers sync.WaitGroup
	for range min(cores.Count(), len(b.parts)) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
	b.plainSize = int(plainSize.Load())
	for _, part := range b.parts {
		b.size += len(part)
	}
	return b
}

// renderGzip writes one stream, since not every reader takes concatenated ones.
func (d document) renderGzip() *body {
	var packed bytes.Buffer
	stream, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // The level is valid, and a Buffer takes every write.
	b := &body{encoding: gzipped}
	var text []byte
	for part := range d.parts() {
		text = d.appendPart(text[:0], part)
		b.plainSize += len(text)
		_, _ = stream.Write(text)
		if part == d.parts()-1 {
			_ = stream.Close()
		}
		b.size += packed.Len()
		b.parts = append(b.parts, bytes.Clone(packed.Bytes()))
		packed.Reset()
	}
	return b
}

// announce sets the headers of the body.
func (b *body) announce(w http.ResponseWriter) {
	header := w.Header()
	header.Set("Content-Type", cmp.Or(b.mediaType, jsonType))
	header.Set("Content-Length", strconv.Itoa(b.size))
	header.Set("Vary", "Accept, Accept-Encoding")
	if b.encoding != plain {
		header.Set("Content-Encoding", string(b.encoding))
		header.Set(client.LengthHeader, strconv.Itoa(b.plainSize))
	}
}

// send writes the body. A reader that stalls is cut off.
func (b *body) send(w http.ResponseWriter) {
	b.announce(w)
	for _, part := range b.parts {
		if _, err := (patientWriter{w}).Write(part); err != nil {
			return
		}
	}
}

// allow gives the answer so much longer to be written, whatever the server's own timeout.
func allow(w http.ResponseWriter, d time.Duration) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(d)) // A writer without deadlines has none to lift.
}
