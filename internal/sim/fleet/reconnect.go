package fleet

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/sim/chance"
)

// reconnect drops every connection in each Nth window, at a moment that all of
// a fleet's processes draw alike.
func (f *fleet) reconnect(ctx context.Context) error {
	every := int64(f.ReconnectEvery)
	for number := (f.schedule.At(f.now())/every + 1) * every; ; number += every {
		share := chance.Key(f.Scenario.Seed).Named("reconnect").At(uint64(number)).Uniform()
		if !f.sleepUntil(ctx, f.schedule.Start(number).Add(time.Duration(share*float64(f.schedule.Window)))) {
			return ctx.Err()
		}
		f.logger.Info("dropping every connection", "window", number)
		f.dialer.dropAll()
	}
}

// A dialer remembers the connections that are open.
type dialer struct {
	open sync.Map // of *trackedConn
}

func (d *dialer) dial(ctx context.Context, member uint32, address string) (net.Conn, error) {
	conn, err := sourceFor(member, address).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	tracked := &trackedConn{Conn: conn, dialer: d}
	d.open.Store(tracked, nil)
	return tracked, nil
}

func (d *dialer) dropAll() {
	var conns []*trackedConn // Listed first, so that no new connection is dropped too.
	for conn := range d.open.Range {
		conns = append(conns, conn.(*trackedConn))
	}
	for _, conn := range conns {
		_ = conn.Close()
	}
}

type trackedConn struct {
	net.Conn
	dialer *dialer
}

func (c *trackedConn) Close() error {
	c.dialer.open.Delete(c)
	return c.Conn.Close()
}
