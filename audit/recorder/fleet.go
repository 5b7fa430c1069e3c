package recorder

import (
	"context"
	"fmt"
	"net"
	"sync"

	"github.com/quorvet/quorvet/audit/record"
	"github.com/quorvet/quorvet/internal/collector/uplink"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/pace"
)

// fleet is this recorder's collectors. One goroutine uses it at a time.
type fleet struct {
	Config
	// linked is how long their links last.
	linked    context.Context
	addresses []string
	out       *record.Writer

	// seats has every recorder's, and collectors this one's.
	seats      []seat
	collectors []*collector
	playing    sync.WaitGroup
}

// connect links this recorder's share of the seats, and waits for them until ctx ends.
func (f *fleet) connect(ctx context.Context, seats []seat) error {
	for i, seat := range seats {
		if f.seats = append(f.seats, seat); f.hosts(i % f.Parts) {
			if _, err := f.link(); err != nil {
				return err
			}
		}
	}
	for _, collector := range f.collectors {
		if err := pace.Until(ctx, func() bool {
			return collector.uplink.Assignment() != nil && collector.uplink.Linked() >= min(wire.Owners, len(f.addresses))
		}); err != nil {
			return fmt.Errorf("%s did not connect: %w", collector.name, err)
		}
	}
	return nil
}

// link starts connecting the collector of the last seat.
func (f *fleet) link() (*collector, error) {
	index := len(f.seats) - 1
	c := &collector{seat: f.seats[index], script: f.script(), out: f.out, addresses: f.addresses, revises: f.Revise}
	own, err := folder.LoadCollector(folder.CollectorDir(f.Dir, c.name))
	if err != nil {
		return nil, err
	}
	dial := f.dialer(c.name)
	if source := f.Source; source.IsValid() {
		for range index {
			source = source.Next()
		}
		dial = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}}).DialContext
	}
	if f.JSON && index%2 == 0 {
		c.uplink = newPoster(own.Credentials.ClientTLS("http/1.1"), dial, f.addresses)
	} else {
		c.uplink = frames{uplink.New(uplink.Config{Credentials: own.Credentials, Seeds: f.addresses, Dial: dial, OnAnchors: c.answerPoll})}
	}
	linked, unlink := context.WithCancel(f.linked)
	c.unlink = unlink
	go c.uplink.Run(linked)
	f.collectors = append(f.collectors, c)
	return c, nil
}

// play has a collector report each window from first on, once it has an assignment, until it leaves or ctx ends.
func (f *fleet) play(ctx context.Context, c *collector, first int64) {
	ctx, c.stop = context.WithCancel(ctx)
	f.playing.Go(func() {
		if pace.Until(ctx, func() bool { return c.uplink.Assignment() != nil }) == nil {
			c.play(ctx, first)
		}
	})
}
