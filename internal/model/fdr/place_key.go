package fdr

import (
	"crypto/sha256"
	"encoding/binary"
)

// KeyOf returns the key of a port, or of a node if port is empty.
//
// It is the first 8 bytes, big-endian, of the SHA-256 of the three names, each after its length as a varint.
// Among a million places, two share a key once in 37 million inventories.
func KeyOf(region, node, port string) PlaceKey {
	var room [128]byte
	text := room[:0]
	for _, name := range [...]string{region, node, port} {
		text = append(binary.AppendUvarint(text, uint64(len(name))), name...)
	}
	sum := sha256.Sum256(text)
	return PlaceKey(binary.BigEndian.Uint64(sum[:]))
}
