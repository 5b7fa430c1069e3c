package uplink

import (
	"net"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestMain(m *testing.M) {
	// The compressor makes its channels at its first use, which must not be in a synctest bubble.
	must.Get(wire.DecodeAssignment(must.Get(wire.EncodeAssignment(&wire.Assignment{}))))
	m.Run()
}

func TestTipsGoToTheFirstOwnerInFewFramesAndFollowItsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, nil)
		c.uplink.Tip(1, 7)
		synctest.Wait()
		for position := range uint32(3 * wire.MaxTips) {
			c.uplink.Tip(1, position/2)
		}
		time.Sleep(10 * time.Second)
		c.kill("a")
		time.Sleep(time.Second)
		c.uplink.Tip(1, 9)
		time.Sleep(time.Second)
		c.locked(func() {
			if first, second := c.nodes["a"].tips, c.nodes["b"].tips; !reflect.DeepEqual(first, []int{1, wire.MaxTips}) || !reflect.DeepEqual(second, []int{1}) {
				t.Errorf("the first owner got frames of %v tips, and the second %v", first, second)
			}
		})
	})
}

func TestSeatsAndTipsAreKeptForTheProberWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, nil)
		seat, tips := wire.Seat{Epoch: 1, Seat: 4, Seats: 21}, wire.Tips{Epoch: 1, Tips: []wire.Tip{{Seat: 2, Position: 7}}}
		var link net.Conn
		c.locked(func() { link = c.nodes["a"].link })
		must.Get(link.Write(seat.Frame()))
		for range 2 * mostHeard {
			must.Get(link.Write(tips.Frame(wire.KindTips)))
		}
		synctest.Wait()
		if heard := c.uplink.Tips(); c.uplink.Seat(1) != seat || len(heard) != mostHeard || !reflect.DeepEqual(heard[0], tips) || c.uplink.Tips() != nil {
			t.Errorf("the seat is %+v, and the tips %v", c.uplink.Seat(1), heard)
		}
	})
}
