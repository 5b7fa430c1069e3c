package aggregator

import (
	"context"
	"net"
	"time"
)

// A paused aggregator's queue of new connections fills with the fleet's, and its machine then drops any request for another.
// TCP repeats that only after a second or more, so its peers would be that late to reach it once it wakes.

// askAgain is well over a round trip between sites.
const askAgain = 200 * time.Millisecond

// connectEagerly returns the outcome of a dial, unless another gets through first. Beside the first, which is left
// to run for a far peer, it starts a new one at each askAgain.
func connectEagerly(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	racing, stop := context.WithCancel(ctx)
	defer stop()
	first := make(chan outcome, 1)
	go func() {
		conn, err := dial(racing)
		first <- outcome{conn, err}
		stop()
	}()
	var other net.Conn
	ticker := time.NewTicker(askAgain)
	defer ticker.Stop()
	for other == nil && racing.Err() == nil {
		select {
		case <-racing.Done():
		case <-ticker.C:
			briefly, cancel := context.WithTimeout(racing, askAgain)
			if conn, err := dial(briefly); err == nil {
				other = conn
			}
			cancel()
		}
	}
	stop()
	got := <-first
	if other == nil {
		return got.conn, got.err
	}
	if got.err == nil {
		got.conn.Close()
	}
	return other, nil
}
