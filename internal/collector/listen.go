package collector

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"syscall"
)

// The loopback ports from which a collector takes the first that is free.
const (
	firstPort = 9480
	portCount = 4000
)

// A Front is the side that pollers see: a socket, its certificate and its token. A relay has the same one as a collector.
type Front struct {
	disk   disk
	logger *slog.Logger
}

// NewFront returns one that keeps its address and its certificate in a data folder.
func NewFront(data string, logger *slog.Logger) Front { return Front{disk(data), logger} }

func (c *Collector) front() Front { return Front{c.disk, c.logger} }

// Listen is that of the collector's Front.
func (c *Collector) Listen(address string, feeds Feeds) (net.Listener, error) {
	return c.front().Listen(address, feeds)
}

// Listen opens the HTTP address, and records it in the data folder.
//
// With no address it reuses the recorded one if that is on loopback, and
// otherwise takes a free loopback port. So collectors can share a host with no
// configuration, and each keeps its port whatever order they restart in.
func (f Front) Listen(address string, feeds Feeds) (net.Listener, error) {
	recorded, err := f.disk.read(addressFile)
	if err != nil {
		return nil, err
	}
	if last, err := netip.ParseAddrPort(strings.TrimSpace(string(recorded))); address == "" && err == nil && last.Addr().Is4() && last.Addr().IsLoopback() {
		address = last.String()
	}
	if address != "" && feeds.Token == "" {
		if at, err := net.ResolveTCPAddr("tcp", address); err == nil && !at.IP.IsLoopback() {
			return nil, fmt.Errorf("other machines could write samples to %s: listen on loopback, or give --token-file", address)
		}
	}
	listener, err := listen(address)
	if err != nil {
		return nil, fmt.Errorf("%w (if this program is not running already, give it another address with --listen)", err)
	}
	secured, err := f.secure(listener, address, feeds)
	if taken := listener.Addr().String() + "\n"; err == nil && taken != string(recorded) { // A restart must work on a full disk.
		err = f.disk.write(addressFile, []byte(taken))
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return secured, nil
}

func listen(address string) (listener net.Listener, err error) {
	if address != "" {
		return net.Listen("tcp", address)
	}
	for i := range portCount {
		listener, err = net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(firstPort+i))
		if !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return listener, err
}
