package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/wire"
)

// A reader waits for a compact set on several replicas at once, and asks each for a different
// part. A small set comes whole from all of them, and the first answer wins: a lost packet or
// a frozen replica costs nothing. A large set comes once, in parts, which spreads all
// readers evenly over the replicas. A part that fails or lags is asked of another replica.

// CompactSetType is the media type of a set's compact form.
const CompactSetType = "application/vnd.quorvet.set"

const (
	// maxParts is the most replicas that are asked at once.
	maxParts = 7
	// minLag is the least time for which a part may lag behind the others.
	minLag = 100 * time.Millisecond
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
	set.lines, set.strengths, _, err = wire.CutAlerts(whole.packed, math.MaxInt32)
	if err != nil || crc32.ChecksumIEEE(whole.packed) != whole.CRC32 || len(set.lines) != set.AlertCount {
		return nil, fmt.Errorf("the set of window %d is unreadable", set.Number)
	}
	needed := 0
	if len(set.lines) > 0 {
		needed = int(set.lines[len(set.lines)-1]) + 1
	}
	if set.names, err = c.namesFor(ctx, whole.names, needed); err != nil {
		return nil, err
	}
	return set, nil
}

func (c *Client) wholeSet(ctx context.Context, wait time.Duration) (setPart, error) {
	answer, err := c.race(ctx, request{method: http.MethodGet, path: windowPath(FromLatest, "/set", wait), wait: wait, accept: CompactSetType})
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

// partResult ends one request for a part.
type partResult struct {
	index, replica int
	setPart
	err error
}

// gathering is the state of one set's parts.
type gathering struct {
	client *Client
	ask    func(index, replica int)
	// parts holds nil for those that have not come, and first the part that came first.
	parts [][]byte
	first *setPart
	// asked lists the replicas that were asked for each part, and running counts those still at it.
	asked   [][]int
	running []int
	// ready lists the replicas that have sent a part, the next to be asked first.
	ready  []int
	broken map[int]bool
	failed failures
}

func (c *Client) gatherParts(ctx context.Context, number int64, wait time.Duration) (setPart, error) {
	count, start := min(len(c.addresses), maxParts), int(c.quickest.Load())
	results := make(chan partResult, count*len(c.addresses))
	asking, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()

	g := &gathering{client: c, parts: make([][]byte, count), asked: make([][]int, count), running: make([]int, count), broken: map[int]bool{}}
	g.ask = func(index, replica int) {
		g.asked[index], g.running[index] = append(g.asked[index], replica), g.running[index]+1
		query := url.Values{"part": {fmt.Sprint(index)}, "parts": {fmt.Sprint(count)}, "wait": {wait.String()}}
		r := request{method: http.MethodGet, path: windowPath(number, "/set?"+query.Encode(), 0), wait: wait, accept: CompactSetType}
		requests.Go(func() {
			result := partResult{index: index, replica: replica}
			var answer *response
			if answer, result.err = c.open(asking, c.addresses[replica], r); result.err == nil {
				result.setPart, result.err = c.readPart(answer)
			}
			results <- result
		})
	}
	for index := range count {
		g.ask(index, (start+index)%len(c.addresses))
	}
	return g.run(ctx, results)
}

func (g *gathering) run(ctx context.Context, results <-chan partResult) (setPart, error) {
	var lag <-chan time.Time
	for slices.Max(g.running) > 0 {
		select {
		case <-lag:
			for index := range g.parts {
				g.askAgain(index)
			}
			lag = time.After(2 * max(minLag, g.first.took))
		case result := <-results:
			if g.running[result.index]--; refused(result.err) && g.first == nil {
				return setPart{}, result.err
			}
			if whole, done := g.take(result); done {
				return whole, nil
			}
			if lag == nil && g.first != nil {
				lag = time.After(max(minLag, g.first.took))
			}
			for index, running := range g.running {
				if running == 0 {
					g.askAgain(index)
				}
			}
		}
	}
	return setPart{}, g.failed.err(ctx)
}

// take notes a result, and returns the whole set once there is one.
func (g *gathering) take(r partResult) (whole setPart, done bool) {
	if r.err == nil && g.first != nil && (r.CRC32 != g.first.CRC32 || r.names != g.first.names) {
		r.err = errors.New("its set differs from another replica's")
	}
	if r.err != nil {
		g.broken[r.replica] = true
		g.failed.add(g.client.addresses[r.replica], r.err)
		return whole, false
	}
	if g.first == nil {
		g.first = &r.setPart
		g.client.quickest.Store(int32(r.replica))
	}
	if len(r.packed) == r.Bytes {
		return r.setPart, true
	}
	g.parts[r.index], g.ready = r.packed, append(g.ready, r.replica)
	if slices.ContainsFunc(g.parts, func(part []byte) bool { return part == nil }) {
		return whole, false
	}
	r.packed = slices.Concat(g.parts...)
	return r.setPart, true
}

// askAgain asks for a missing part of a replica that has not been asked for it, by preference one that has the set.
func (g *gathering) askAgain(index int) {
	if g.parts[index] != nil {
		return
	}
	usable := func(replica int) bool { return !g.broken[replica] && !slices.Contains(g.asked[index], replica) }
	if at := slices.IndexFunc(g.ready, usable); at >= 0 {
		replica := g.ready[at]
		g.ready = slices.Delete(g.ready, at, at+1)
		g.ask(index, replica)
		return
	}
	for step := range g.client.addresses {
		if replica := (g.asked[index][0] + step) % len(g.client.addresses); usable(replica) {
			g.ask(index, replica)
			return
		}
	}
}
