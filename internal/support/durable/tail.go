package durable

import (
	"bytes"
	"os"
)

// ZeroTail returns where the zeros at a file's end begin, and its size. A power cut can leave them in place of what was not synced.
func ZeroTail(file *os.File) (from, size int64, _ error) {
	info, err := file.Stat()
	if err != nil {
		return 0, 0, err
	}
	block := make([]byte, 64<<10)
	for from = info.Size(); from > 0; {
		part := block[:min(from, int64(len(block)))]
		from -= int64(len(part))
		if _, err := file.ReadAt(part, from); err != nil {
			return 0, 0, err
		}
		if written := bytes.TrimRight(part, "\x00"); len(written) > 0 {
			return from + int64(len(written)), info.Size(), nil
		}
	}
	return 0, info.Size(), nil
}
