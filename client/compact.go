package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

// A reader waits for a compact set on several replicas at once, and asks each for a different
// part. A small set comes whole from all of them, and the first answer wins: a lost packet or
// a frozen replica costs nothing. A large set comes once, in parts, which spreads all
// readers evenly over the replicas. A part that fails or lags is asked of another replica.

// CompactSetType is the media type of a set's compact form.
const CompactSetType = "application/vnd.quorvet.set"

// GradedSetType asks for that form too, and says that a storm may come with two bits of strength for each alert.
const GradedSetType = CompactSetType + ";graded=1"

const (
	// maxParts is the most replicas that are asked at once.
	maxParts = 7
	// minLag is the least time for which a part may lag behind the others.
	minLag = 80 * time.Millisecond
)

func (c *Client) compactSet(ctx context.Context, number int64, wait time.Duration) (*Set, error) {
	var whole setPart
	var err error
	if number == FromLatest { // Replicas may differ on which that is.
		whole, err = c.wholeSet(ctx, wait)
	} else {
		whole, err = c.gatherParts(ctx, number, wait)
	}
	if err != nil {
		return nil, err
	}
	set := &Set{SetSummary: whole.SetSummary}
	alerts, _, err := wire.CutAlertList(whole.packed, math.MaxInt32)
	if err != nil || crc32.ChecksumIEEE(whole.packed) != whole.CRC32 || alerts.Len() != set.AlertCount {
		return nil, fmt.Errorf("the set of window %d is unreadable", set.Number)
	}
	set.list, set.index = alerts, alerts.Indexed()
	needed := 0
	if set.AlertCount > 0 {
		needed = int(set.index.At(set.AlertCount-1).Line) + 1
	}
	if set.names, err = c.namesFor(ctx, whole.names, needed); err != nil {
		return nil, err
	}
	return set, nil
}

func (c *Client) wholeSet(ctx context.Context, wait time.Duration) (setPart, error) {
	answer, err := c.race(ctx, request{method: http.MethodGet, path: windowPath(FromLatest, "/set", wait), wait: wait, accept: GradedSetType})
	if err != nil {
		return setPart{}, err
	}
	part, err := c.readPart(answer)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return part, err
}

// setPart is one replica's answer.
type setPart struct {
	SetSummary
	// Bytes and CRC32 are those of all the parts together.
	Bytes int    `json:"bytes"`
	CRC32 uint32 `json:"crc32"`

	names  string
	packed []byte
	// took is how long its body took to come.
	took time.Duration
}

func (c *Client) readPart(answer *response) (part setPart, err error) {
	began := time.Now()
	answer.patience = c.timeout
	body, err := answer.bytes()
	if err != nil {
		return part, err
	}
	heading, packed, _ := bytes.Cut(body, []byte("\n"))
	part.names, part.packed, part.took = answer.header.Get(NamesHeader), packed, time.Since(began)
	return part, json.Unmarshal(heading, &part)
}

// partNews is what became of one request for a part. It comes when the answer begins, and again when the request is over.
type partNews struct {
	index, replica int
	over           bool
	setPart
	err error
}

// wanted is the state of one part.
type wanted struct {
	// packed is nil until the part has come.
	packed []byte
	// asked lists the replicas that were asked for it, and running counts those still at it.
	asked   []int
	running int
	// begun says that an answer has begun, and overdue that the next idle replica should be asked too.
	begun, overdue bool
}

// gathering is the state of one set's parts.
type gathering struct {
	client *Client
	send   func(index, replica int)
	parts  []wanted
	// first is the part that came first.
	first *setPart
	// idle lists the replicas that have sent a part, and have not been asked for another.
	idle   []int
	broken map[int]bool
	failed failures
}

func (c *Client) gatherParts(ctx context.Context, number int64, wait time.Duration) (setPart, error) {
	addresses := c.addresses.list()
	count, start := min(len(addresses), maxParts), int(c.quickest.Load())
	news := make(chan partNews, 2*count*len(addresses))
	asking, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()

	g := &gathering{client: c, parts: make([]wanted, count), broken: map[int]bool{}, failed: failures{addresses: addresses}}
	g.send = func(index, replica int) {
		path := fmt.Sprintf("/v1/windows/%d/set?part=%d&parts=%d&wait=%dms", number, index, count, wait.Milliseconds())
		requests.Go(func() {
			n := partNews{index: index, replica: replica}
			answer, err := c.open(asking, addresses[replica], request{method: http.MethodGet, path: path, wait: wait, accept: GradedSetType})
			if err == nil {
				news <- n
				n.setPart, err = c.readPart(answer)
			}
			n.over, n.err = true, err
			news <- n
		})
	}
	for index := range count {
		g.ask(index, (start+index)%len(addresses))
	}
	return g.run(ctx, news)
}

func (g *gathering) ask(index, replica int) {
	part := &g.parts[index]
	part.asked, part.running, part.overdue = append(part.asked, replica), part.running+1, false
	g.send(index, replica)
}

func (g *gathering) run(ctx context.Context, news <-chan partNews) (setPart, error) {
	// silence runs from the first answer's beginning, and lag from its end.
	var silence, lag <-chan time.Time
	for slices.ContainsFunc(g.parts, func(part wanted) bool { return part.running > 0 }) {
		select {
		case <-silence:
			for i := range g.parts {
				g.parts[i].overdue = !g.parts[i].begun
			}
		case <-lag:
			for i := range g.parts {
				g.parts[i].overdue = true
			}
			lag = time.After(2*minLag + g.first.took)
		case n := <-news:
			if !n.over {
				if g.parts[n.index].begun = true; silence == nil {
					silence = time.After(minLag)
				}
				continue
			}
			if refused(n.err) && silence == nil {
				return setPart{}, n.err
			}
			if whole, done, err := g.take(n); done || err != nil {
				return whole, err
			}
			if lag == nil && g.first != nil {
				lag = time.After(minLag + g.first.took)
			}
		}
		for index := range g.parts {
			g.askAgain(index)
		}
	}
	return setPart{}, g.failed.err(ctx)
}

// take notes the end of a request, and returns the whole set once there is one.
func (g *gathering) take(n partNews) (whole setPart, done bool, err error) {
	g.parts[n.index].running--
	if n.err == nil && g.first != nil && (n.CRC32 != g.first.CRC32 || n.names != g.first.names) {
		n.err = errors.New("its set differs from another replica's")
	}
	if n.err != nil {
		if !g.broken[n.replica] {
			g.broken[n.replica], err = true, g.failed.add(n.replica, n.err)
		}
		return whole, false, err
	}
	if g.first == nil {
		g.first = &n.setPart
		g.client.quickest.Store(int32(n.replica))
	}
	if len(n.packed) == n.Bytes {
		return n.setPart, true, nil
	}
	g.parts[n.index].packed, g.idle = n.packed, append(g.idle, n.replica)
	pieces := make([][]byte, len(g.parts))
	for i, part := range g.parts {
		if pieces[i] = part.packed; part.packed == nil {
			return whole, false, nil
		}
	}
	n.packed = slices.Concat(pieces...)
	return n.setPart, true, nil
}

// askAgain gives an overdue part to an idle replica, so that a hedge never loads a busy one.
// A part that nobody is sending goes to any replica, chosen at random to spread the readers.
func (g *gathering) askAgain(index int) {
	part := &g.parts[index]
	if part.packed != nil || part.running > 0 && !part.overdue {
		return
	}
	usable := func(replica int) bool { return !g.broken[replica] && !slices.Contains(part.asked, replica) }
	if at := slices.IndexFunc(g.idle, usable); at >= 0 {
		g.ask(index, g.idle[at])
		g.idle = slices.Delete(g.idle, at, at+1)
	} else if part.running == 0 {
		others := rand.Perm(len(g.failed.addresses))
		if at := slices.IndexFunc(others, usable); at >= 0 {
			g.ask(index, others[at])
		}
	}
}
