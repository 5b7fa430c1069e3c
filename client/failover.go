package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
)

const (
	// hedgeAfter is how long a read waits before it asks one more replica as well.
	// A paused replica looks just like a long poll, so only asking others bounds the delay.
	hedgeAfter = 250 * time.Millisecond
	// largeBody is the size from which it matters which replica sends an answer.
	largeBody = 1 << 20
	// retryAfter is the pause after every replica has failed.
	retryAfter = 100 * time.Millisecond
)

// Raw returns the exact, uncompressed body of a GET, such as "/v1/windows/7".
func (c *Client) Raw(ctx context.Context, path string) ([]byte, error) {
	return c.read(ctx, path, 0)
}

// get decodes the JSON answer to a GET.
func get[T any](ctx context.Context, c *Client, path string) (T, error) {
	body, err := c.Raw(ctx, path)
	return decode[T](body, err)
}

// post sends a change as JSON and decodes the answer.
func post[T any](ctx context.Context, c *Client, path string, change any) (T, error) {
	body, err := json.Marshal(change)
	if err == nil {
		body, err = c.change(ctx, request{method: http.MethodPost, path: path, body: body})
	}
	return decode[T](body, err)
}

func decode[T any](body []byte, err error) (T, error) {
	var value T
	if err != nil {
		return value, err
	}
	if err := json.Unmarshal(body, &value); err != nil {
		return value, fmt.Errorf("unreadable answer: %w", err)
	}
	return value, nil
}

// read returns a GET's body. If a replica dies mid-body, the next one is asked.
func (c *Client) read(ctx context.Context, path string, wait time.Duration) ([]byte, error) {
	var broken error
	for range c.addresses.list() {
		answer, err := c.race(ctx, request{method: http.MethodGet, path: path, wait: wait})
		if err != nil {
			return nil, err
		}
		answer.patience = c.timeout
		body, err := answer.bytes()
		if err == nil || ctx.Err() != nil {
			return body, err
		}
		broken = err
		c.moveOn()
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, broken)
}

// maxHedged replicas include a healthy one while a third of them, which is one site in three, and one more are silent.
// Every long poll ends up at that many, so it stops growing at 15 replicas.
func maxHedged(replicas int) int { return min(replicas, 15)/3 + 2 }

// moveOn prefers the next replica.
func (c *Client) moveOn() {
	c.preferred.Store((c.preferred.Load() + 1) % int32(len(c.addresses.list())))
}

// attempt is what one replica made of a request.
type attempt struct {
	replica int
	answer  *response
	err     error
	took    time.Duration
}

// race asks the preferred replica, then others as it fails or dawdles, and
// returns the first answer that settles the matter.
//
// The same replica tends to be first for every reader. So one that only wins a long poll does not
// become the preferred one, and its answer is dropped if it is large and the preferred one may yet
// send it. That one gets hedgeAfter more. The readers then stay spread over the replicas in a storm.
func (c *Client) race(ctx context.Context, r request) (*response, error) {
	addresses := c.addresses.list()
	attempts := make(chan attempt, len(addresses))
	running := map[int]context.CancelFunc{}
	defer func() { abandon(running, attempts) }()
	failed := failures{addresses: addresses}
	hedge := time.NewTicker(hedgeAfter)
	defer hedge.Stop()

	first, asked := int(c.preferred.Load()), 0
	var dropped []int
	patient, atOnce := r.wait > 0, maxHedged(len(addresses))
	if r.costly {
		atOnce = 1
	}
	for {
		if len(dropped) > 0 && !patient {
			running[dropped[0]], dropped = c.launch(ctx, addresses, dropped[0], r, attempts), dropped[1:]
		} else if asked < len(addresses) && len(running) < atOnce && len(dropped) == 0 {
			replica := (first + asked) % len(addresses)
			asked++
			running[replica] = c.launch(ctx, addresses, replica, r, attempts)
		}
		if len(running) == 0 {
			return nil, failed.err(ctx)
		}
		select {
		case <-hedge.C:
			patient = patient && dropped == nil
		case a := <-attempts:
			delete(running, a.replica)
			patient = patient && a.replica != first
			if a.err == nil && patient && a.answer.length("Content-Length") >= largeBody {
				if a.answer.Close(); dropped == nil {
					hedge.Reset(hedgeAfter)
				}
				dropped = append(dropped, a.replica)
				continue
			}
			if a.err == nil || refused(a.err) {
				if !patient || a.took < hedgeAfter {
					c.preferred.Store(int32(a.replica))
				}
				return a.answer, a.err
			}
			if err := failed.add(a.replica, a.err); err != nil {
				return nil, err
			}
		}
	}
}

// launch starts an attempt, and returns the way to call it off.
func (c *Client) launch(ctx context.Context, addresses []string, replica int, r request, attempts chan<- attempt) context.CancelFunc {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		began := time.Now()
		answer, err := c.open(ctx, addresses[replica], r)
		if err != nil {
			cancel()
		} else {
			context.AfterFunc(answer.ctx, cancel)
		}
		attempts <- attempt{replica, answer, err, time.Since(began)}
	}()
	return cancel
}

// abandon calls off the attempts that lost a race.
func abandon(running map[int]context.CancelFunc, attempts <-chan attempt) {
	for _, cancel := range running {
		cancel()
	}
	for range running {
		if a := <-attempts; a.err == nil {
			a.answer.Close()
		}
	}
}

// write sends a change to one replica after another, for as long as it is
// certain that none has taken it.
func (c *Client) write(ctx context.Context, r request) ([]byte, error) {
	addresses := c.addresses.list()
	failed := failures{addresses: addresses}
	first := int(c.preferred.Load())
	for i := range addresses {
		replica := (first + i) % len(addresses)
		answer, err := c.open(ctx, addresses[replica], r)
		if err == nil {
			c.preferred.Store(int32(replica))
			return answer.bytes()
		}
		if _, answered := errors.AsType[*Error](err); errors.Is(err, ErrUncertain) || answered && !errors.Is(err, ErrUnavailable) && !refusedLocally(err) {
			return nil, err
		}
		if err := failed.add(replica, err); err != nil {
			return nil, err
		}
	}
	return nil, failed.err(ctx)
}

// failures says why each replica did not answer.
type failures struct {
	addresses, reasons []string
	// refusers counts those that refused locally.
	refusers int
}

// add returns a local refusal once most replicas have given one, since it is then the cluster's answer.
func (f *failures) add(replica int, err error) (final error) {
	if f.reasons = append(f.reasons, f.addresses[replica]+": "+err.Error()); refusedLocally(err) {
		if f.refusers++; 2*f.refusers > len(f.addresses) {
			return err
		}
	}
	return nil
}

func (f failures) err(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w (%s)", ErrUnavailable, strings.Join(f.reasons, "; "))
}

// outage logs the start and the end of a spell in which no replica answers.
type outage struct {
	client *Client
	since  time.Time
}

// endure pauses before the next try.
func (o *outage) endure(ctx context.Context, err error) {
	if o.since.IsZero() {
		o.since = time.Now()
		o.client.logger.Warn("the cluster is not answering; still trying", "error", err)
	}
	o.client.addresses.update()
	select {
	case <-ctx.Done():
	case <-time.After(retryAfter):
	}
}

func (o *outage) end() {
	if !o.since.IsZero() {
		o.client.logger.Info("the cluster is answering again", "after", time.Since(o.since).Round(time.Millisecond))
		o.since = time.Time{}
	}
}
