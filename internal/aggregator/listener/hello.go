package listener

import "encoding/binary"

// fields reads a TLS message. Past its end, or after a field that is cut short, every field is empty.
type fields []byte

func (f *fields) take(size int) fields {
	if size > len(*f) {
		*f = nil
		return nil
	}
	field := (*f)[:size]
	*f = (*f)[size:]
	return field
}

// number reads one of up to four bytes.
func (f *fields) number(size int) int {
	var padded [4]byte
	copy(padded[4-size:], f.take(size))
	return int(binary.BigEndian.Uint32(padded[:]))
}

// vector reads a field that begins with its length.
func (f *fields) vector(lengthSize int) fields { return f.take(f.number(lengthSize)) }

// offeredTicket returns the first session ticket in a record that holds a client's hello, if there is one.
// crypto/tls shows it only after the key exchange. See RFC 8446, sections 4.1.2 and 4.2.11.
func offeredTicket(hello fields) []byte {
	const headers, versionAndRandom, preSharedKey = 5 + 4, 2 + 32, 41
	hello.take(headers + versionAndRandom)
	hello.vector(1) // The session's id.
	hello.vector(2) // The ciphers.
	hello.vector(1) // The compression methods.
	for extensions := hello.vector(2); len(extensions) > 0; {
		if kind, body := extensions.number(2), extensions.vector(2); kind == preSharedKey {
			identities := body.vector(2)
			return identities.vector(2)
		}
	}
	return nil
}
