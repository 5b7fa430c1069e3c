package table

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	bufferSize = 64 << 10
	maxRowSize = 1 << 20
)

// openText returns r as uncompressed UTF-8 whose rows end in a line feed.
func openText(r io.Reader) (*bufio.Reader, error) {
	r, err := unzip(r)
	if err != nil {
		return nil, err
	}
	r = transform.NewReader(r, transform.Chain(unicode.BOMOverride(transform.Nop), withoutMarks{}))
	return bufio.NewReaderSize(&rowEnds{source: r}, bufferSize), nil
}

// withoutMarks removes byte order marks, since files that were joined have one each.
// It searches for them: runes.Remove decodes every rune, which took a third of a large file's time.
type withoutMarks struct{ transform.NopResetter }

var byteOrderMark = []byte("\ufeff")

func (withoutMarks) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for marked := true; marked; {
		var text []byte
		if text, _, marked = bytes.Cut(src[read:], byteOrderMark); !marked && !atEOF {
			if at := bytes.LastIndexByte(text[max(0, len(text)-2):], byteOrderMark[0]); at >= 0 { // A mark may begin here.
				text, err = text[:max(0, len(text)-2)+at], transform.ErrShortSrc
			}
		}
		copied := copy(dst[written:], text)
		if written, read = written+copied, read+copied; copied < len(text) {
			return written, read, transform.ErrShortDst
		} else if marked {
			read += len(byteOrderMark)
		}
	}
	return written, read, err
}

// unzip returns r's content, which may or may not be gzipped.
func unzip(r io.Reader) (io.Reader, error) {
	raw := bufio.NewReaderSize(r, bufferSize)
	// A read error is reported by the next read.
	if magic, _ := raw.Peek(2); string(magic) == "\x1f\x8b" {
		return gzip.NewReader(raw)
	}
	return raw, nil
}

// Exceeds says that a file is longer than a limit, once it is unzipped. It holds none of it, and leaves any damage for a reader to report.
func Exceeds(file []byte, limit int64) bool {
	text, err := unzip(bytes.NewReader(file))
	if err != nil {
		return false
	}
	size, _ := io.CopyN(io.Discard, text, limit+1)
	return size > limit
}

// rowEnds turns CR and CRLF into LF, and stops at a row too long to be a record.
type rowEnds struct {
	source  io.Reader
	afterCR bool
	pending int // bytes since the last line feed
}

func (e *rowEnds) Read(p []byte) (int, error) {
	n, err := e.source.Read(p)
	if e.afterCR || bytes.IndexByte(p[:n], '\r') >= 0 {
		n = e.replaceCRs(p[:n])
	}
	if last := bytes.LastIndexByte(p[:n], '\n'); last >= 0 {
		e.pending = n - last
	} else if e.pending += n; e.pending > maxRowSize {
		return 0, fmt.Errorf("a row is longer than %d bytes", maxRowSize)
	}
	return n, err
}

func (e *rowEnds) replaceCRs(p []byte) (kept int) {
	for _, b := range p {
		repeat := e.afterCR && b == '\n'
		if e.afterCR = b == '\r'; e.afterCR {
			b = '\n'
		}
		if !repeat {
			p[kept] = b
			kept++
		}
	}
	return kept
}
