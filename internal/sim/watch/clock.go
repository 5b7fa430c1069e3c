package watch

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/client"
)

// A clock tells the cluster's time, which this machine's clock need not keep.
type clock struct{ offset atomic.Int64 }

func (c *clock) now() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }

// since returns how long ago a moment of the cluster's time was.
func (c *clock) since(t time.Time) time.Duration { return c.now().Sub(t) }

// set measures the offset against one aggregator. A status bears the time at which it was
// sent, and takes half a round trip to come. Delay only lowers a reading, so the largest is best.
func (c *clock) set(ctx context.Context, reader *client.Client) (err error) {
	for _, address := range reader.Addresses() {
		if err = c.setBy(ctx, reader.Pin(address)); err == nil {
			break
		}
	}
	return err
}

func (c *clock) setBy(ctx context.Context, replica *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var answered atomic.Pointer[time.Time]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answered.Store(new(time.Now())) }})
	var ahead, roundTrip time.Duration
	for i := range 5 {
		status, err := replica.Status(ctx)
		if err != nil {
			return err
		}
		reading, asked := status.Time.Sub(*answered.Load()), time.Now()
		// A status waits for the aggregator's peers, so the round trip is timed by a call that does not.
		if _, err := replica.Me(ctx); err != nil {
			return err
		}
		trip := answered.Load().Sub(asked)
		if i == 0 {
			ahead, roundTrip = reading, trip
		}
		ahead, roundTrip = max(ahead, reading), min(roundTrip, trip)
	}
	c.offset.Store(int64(ahead + roundTrip/2))
	return nil
}
