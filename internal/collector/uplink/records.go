package uplink

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// recordSize is the most that a link puts in one TLS record. An aggregator keeps a buffer
// of twice a link's largest record for as long as the link lasts, and it has thousands of links.
const recordSize = 960

// A socket is a link's connection beneath TLS. It can join records into one write.
type socket struct {
	net.Conn
	// told gets what the aggregator says of its queue. It is nil once TLS has begun.
	told func(word byte)
	mu   sync.Mutex
	// joined is nil unless records are being joined.
	joined []byte
}

func (s *socket) Read(b []byte) (int, error) {
	for {
		n, err := s.Conn.Read(b)
		for s.told != nil && n > 0 {
			if b[0] != wire.Queued && b[0] != wire.Full {
				s.told = nil
				break
			}
			s.told(b[0])
			n = copy(b, b[1:n])
		}
		if n > 0 || err != nil || len(b) == 0 {
			return n, err
		}
	}
}

func (s *socket) Write(record []byte) (int, error) {
	s.mu.Lock()
	if s.joined == nil {
		s.mu.Unlock()
		return s.Conn.Write(record)
	}
	defer s.mu.Unlock()
	s.joined = append(s.joined, record...)
	return len(record), nil
}

// swap returns the records that have been joined, and has later ones appended to next.
func (s *socket) swap(next []byte) (joined []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	joined, s.joined = s.joined, next
	return joined
}

// writeFrame sends a frame through TLS in small records.
func (s *socket) writeFrame(secure *tls.Conn, frame []byte) error {
	s.swap(make([]byte, 0, len(frame)+len(frame)/32+32))
	for piece := range slices.Chunk(frame, recordSize) {
		if _, err := secure.Write(piece); err != nil {
			return err
		}
	}
	_, err := s.Conn.Write(s.swap(nil))
	return err
}
