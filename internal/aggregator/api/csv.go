package api

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strings"

	"github.com/klauspost/compress/flate"
)

func (c *call) wantsCSV() bool {
	format := choice(c, "format", c.query.Get("format"), "json", "csv")
	return format == "csv" || format == "" && strings.Contains(c.Header.Get("Accept"), "text/csv")
}

// sendCSV streams a file of any length.
func sendCSV(w http.ResponseWriter, write func(io.Writer) error) {
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	allow(w, partTimeout)
	_ = http.NewResponseController(w).Flush() // A search may be slow to find its first line.
	out := bufio.NewWriterSize(patientWriter{w}, 64<<10)
	if cmp.Or(write(out), out.Flush()) != nil {
		panic(http.ErrAbortHandler) // The reader must not take a part for the whole.
	}
}

// packedCSV is a whole file, compressed while it waits for its reader.
type packedCSV []byte

func packCSV(write func(io.Writer) error) (packedCSV, error) {
	var packed bytes.Buffer
	stream, _ := flate.NewWriter(&packed, flate.BestSpeed) // The level is valid.
	err := cmp.Or(write(stream), stream.Close())
	return bytes.Clone(packed.Bytes()), err
}

func (p packedCSV) held() int { return len(p) }

func (p packedCSV) send(w http.ResponseWriter) {
	sendCSV(w, func(out io.Writer) error {
		_, err := io.Copy(out, flate.NewReader(bytes.NewReader(p)))
		return err
	})
}

// A patientWriter gives each part of a long answer its own deadline.
type patientWriter struct{ http.ResponseWriter }

func (w patientWriter) Write(p []byte) (int, error) {
	allow(w.ResponseWriter, partTimeout)
	return w.ResponseWriter.Write(p)
}
