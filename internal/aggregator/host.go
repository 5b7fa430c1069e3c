package aggregator

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/aggregator/notify"
	"github.com/quorvet/quorvet/internal/support/quiet"
	"github.com/quorvet/quorvet/internal/support/volatile"
)

// Host is what an aggregator uses of the machine that it runs on. A field that is
// nil means the real thing. Clusters in simulated time supply all of them.
type Host struct {
	// Dial connects to a peer or an Alertmanager.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// FS holds the data folder.
	FS vfs.FS
	// Memory outlives the process but not the machine's run. If it is nil, there is none.
	Memory volatile.Cell
	// Wall is the machine's clock, which may be wrong.
	Wall func() time.Time
	// Pipe makes a pipe that is read in turn with the sockets.
	Pipe func() (io.ReadCloser, io.WriteCloser, error)
}

func (h Host) connect(ctx context.Context, address string) (net.Conn, error) {
	if h.Dial == nil {
		conn, err := connectEagerly(ctx, func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", address) })
		return quiet.Conn(conn), err
	}
	return h.Dial(ctx, "tcp", address)
}

// transport carries requests to Alertmanager.
func (h Host) transport() http.RoundTripper {
	transport := notify.NewTransport()
	if h.Dial != nil {
		transport.Proxy, transport.DialContext = nil, h.Dial
	}
	return transport
}
