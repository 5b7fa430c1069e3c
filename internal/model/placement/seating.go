package placement

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"
)

// ReadSeating reads only the head of an encoded epoch: its collectors, its
// committees' members and its rule. The result has no inventory and no lines,
// and costs the same however many there are.
func ReadSeating(r io.Reader) (*Epoch, error) {
	head := make([]byte, len(epochMagic)+1)
	if _, err := io.ReadFull(r, head); err != nil {
		return nil, fmt.Errorf("damaged epoch: %w", err)
	}
	if _, err := versionOf(head); err != nil {
		return nil, err
	}
	unpacker, err := zstd.NewReader(r, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	body, e := bufio.NewReader(unpacker), &Epoch{}
	length, err := binary.ReadUvarint(body)
	if err == nil {
		err = json.NewDecoder(io.LimitReader(body, int64(length))).Decode(e)
	}
	if err != nil {
		return nil, fmt.Errorf("damaged epoch: %w", err)
	}
	return e, nil
}
