package uplink

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

type tapped struct {
	net.Conn
	writes [][]byte
}

func (c *tapped) Write(b []byte) (int, error) {
	c.writes = append(c.writes, slices.Clone(b))
	return c.Conn.Write(b)
}

func TestALargeFrameIsOneWriteOfSmallRecords(t *testing.T) {
	scenario(t, nil, func(t *testing.T, c *cluster) {
		near, far := net.Pipe()
		received := make(chan []byte)
		go func() {
			all, _ := io.ReadAll(tls.Server(far, c.tls["a"]))
			received <- all
		}()
		tap, frame := &tapped{Conn: near}, slices.Repeat([]byte("a storm"), 2000)
		socket := &socket{Conn: tap}
		secure := tls.Client(socket, c.ClientTLS(wire.ReportProtocol))
		must.Do(secure.Handshake())
		tap.writes = nil
		must.Do(socket.writeFrame(secure, frame))
		if near.Close(); !slices.Equal(<-received, frame) || len(tap.writes) != 1 {
			t.Fatalf("the frame did not arrive whole in one write, but in %d", len(tap.writes))
		}
		const header, seal = 5, 17
		for rest := tap.writes[0]; len(rest) > 0; {
			size := int(binary.BigEndian.Uint16(rest[3:]))
			if rest = rest[header+size:]; size > recordSize+seal {
				t.Errorf("a record has %d bytes", size)
			}
		}
	})
}
