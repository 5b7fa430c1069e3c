package api

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/s2"
)

// A packedBody is a request's body, compressed as it arrives. A put of every line is then a fifth of its size.
type packedBody struct {
	// parts need no room for a second copy as they grow.
	parts [][]byte
}

func (b *packedBody) Write(part []byte) (int, error) {
	b.parts = append(b.parts, bytes.Clone(part))
	return len(part), nil
}

func pack(body io.Reader) (*packedBody, error) {
	b := new(packedBody)
	packer := s2.NewWriter(b, s2.WriterConcurrency(1))
	if _, err := io.Copy(packer, body); err != nil {
		return nil, err
	}
	return b, packer.Close()
}

// text returns the whole body from an offset on.
func (c *call) text(from int64) io.Reader {
	if c.packed == nil {
		return bytes.NewBuffer(c.content[from:])
	}
	parts := make([]io.Reader, len(c.packed.parts))
	for i, part := range c.packed.parts {
		parts[i] = bytes.NewReader(part)
	}
	text := s2.NewReader(io.MultiReader(parts...))
	_ = text.Skip(from) // A failure shows at the first read.
	return text
}
