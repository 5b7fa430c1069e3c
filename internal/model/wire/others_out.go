package wire

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// KindOthersOut follows a Refusal on a connection that is kept (see KindReopen), for a collector that has said [Deposits].
// It has the [OthersOut] that hold until the next one.
const KindOthersOut Kind = 38

// OthersOut names the aggregators that have just told the sender that they take no reports either.
// Each is the CRC-32 of its address, in four big-endian bytes.
type OthersOut []byte

// With adds an aggregator.
func (o OthersOut) With(address string) OthersOut {
	return binary.BigEndian.AppendUint32(o, crc32.ChecksumIEEE([]byte(address)))
}

// Has reports whether an aggregator is among them.
func (o OthersOut) Has(address string) bool {
	sought := OthersOut{}.With(address)
	for named := range slices.Chunk(o, len(sought)) {
		if slices.Equal(named, sought) {
			return true
		}
	}
	return false
}
