package listener

import (
	"bytes"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

// deaf lets a TLS client send its hello, and leaves the answer to the test.
type deaf struct{ net.Conn }

func (deaf) Read([]byte) (int, error) { return 0, io.EOF }

func TestOnlyACollectorThatAsksIsToldOfTheQueue(t *testing.T) {
	const handshakeRecord, alertRecord = 22, 21
	for name, c := range map[string]struct {
		hint       string
		held, shut time.Duration
		want       []byte
	}{
		"no wait":         {wire.QueueHint, 0, 0, []byte{handshakeRecord}},
		"a wait":          {wire.QueueHint, time.Second, 0, []byte{wire.Queued, handshakeRecord}},
		"too long a wait": {wire.QueueHint, time.Minute, 0, []byte{wire.Queued, wire.Full, alertRecord}},
		"starting":        {wire.QueueHint, 0, time.Second, []byte{handshakeRecord}},
		"cut off":         {wire.QueueHint, 0, time.Minute, []byte{alertRecord}},
		"not asked":       {"other", time.Minute, 0, []byte{alertRecord}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, d := time.Now(), &meteredServer{socket: NewListener(), authority: must.Get(identity.NewAuthority("test"))}
			go Serve(t.Context(), d.socket, Config{
				Credentials: d.node(principal.Aggregator), Window: time.Second, Refused: func(string) {}, Logger: slog.New(slog.DiscardHandler),
				Routes: []Route{{
					Protocol: wire.ReportProtocol, Role: principal.Collector,
					Open: func() bool { return time.Since(began) >= c.shut }, Hold: func() bool { return time.Since(began) < c.held },
				}},
			})
			near, far := net.Pipe()
			defer near.Close()
			d.socket.Admit(far, principal.Identity{})
			config := d.node(principal.Collector).ClientTLS(wire.ReportProtocol)
			config.NextProtos = append(config.NextProtos, wire.SpareHint, c.hint)
			_ = tls.Client(deaf{near}, config).Handshake()
			got := make([]byte, len(c.want))
			if _, err := io.ReadFull(near, got); !bytes.Equal(got, c.want) {
				t.Errorf("%s: the answer began %v, want %v (%v)", name, got, c.want, err)
			}
		})
	}
}
