package main

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorvet/quorvet/internal/support/clock"
)

var metrics = [...]string{"hwGponDeviceOntControlRunStatus", "hwGponDeviceOntControlLastDownCause", "hwGponOntOpticalDdmRxPower"}

type node struct {
	name  string
	lines []string
}

func newNode(number, lines int) node {
	n := node{name: fmt.Sprintf("olt-%d.example.net", number)}
	for i := range lines {
		n.lines = append(n.lines, fmt.Sprintf("%s/GPON 0/%d/%d/%d", n.name, i/512, i/32%16, i%32))
	}
	return n
}

// unevenNodes have from 100 to 6,400 lines.
func unevenNodes(lines int) (nodes []node) {
	for lines > 0 {
		size := min(lines, int(100*math.Pow(64, rand.Float64())))
		nodes, lines = append(nodes, newNode(len(nodes), size)), lines-size
	}
	return nodes
}

type series struct {
	labels []byte
	light  bool
}

// A poller spreads its writes evenly over each poll.
type poller struct {
	url    string
	every  time.Duration
	writes [][]series
	// confirmed and failed count samples.
	confirmed, failed atomic.Int64
	confirming        delays
}

func newPoller(address string, nodes []node, o options) *poller {
	p := &poller{url: "http://" + address + "/api/v1/write", every: o.Poll}
	var all []series
	for _, n := range nodes {
		var its []series
		for i, metric := range metrics {
			for _, line := range n.lines {
				its = append(its, series{labels("__name__", metric, "instance", n.name, "job", "states", "line", line), i == len(metrics)-1})
			}
		}
		all, p.writes = append(all, its...), slices.AppendSeq(p.writes, slices.Chunk(its, o.Batch))
	}
	if o.Mixed {
		rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		p.writes = slices.Collect(slices.Chunk(all, o.Batch))
	}
	return p
}

func field(out []byte, number protowire.Number, body []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(out, number, protowire.BytesType), body)
}

func labels(pairs ...string) (out []byte) {
	for pair := range slices.Chunk(pairs, 2) {
		out = field(out, 1, field(field(nil, 1, []byte(pair[0])), 2, []byte(pair[1])))
	}
	return out
}

// run stamps each write with the moment at which it is sent, so members can tell how long it took.
func (p *poller) run(ctx context.Context) {
	step := p.every / time.Duration(len(p.writes))
	var body, one, sample []byte
	for turn, next := 0, time.Now(); ctx.Err() == nil; turn++ {
		write := p.writes[turn%len(p.writes)]
		next = next.Add(step)
		stamp := time.UnixMilli(max(next.UnixMilli(), time.Now().UnixMilli()+1))
		body = body[:0]
		for _, s := range write {
			value := 1.0
			if s.light {
				value = math.Round(-1900 + 8*rand.NormFloat64())
			}
			sample = protowire.AppendFixed64(protowire.AppendTag(sample[:0], 1, protowire.Fixed64Type), math.Float64bits(value))
			sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(stamp.UnixMilli()))
			one = field(append(one[:0], s.labels...), 2, sample)
			body = field(body, 1, one)
		}
		packed := snappy.Encode(nil, body)
		if clock.Sleep(ctx, time.Until(stamp)) == nil {
			p.send(packed, len(write), stamp)
		}
	}
}

func (p *poller) send(body []byte, samples int, stamp time.Time) {
	answer, err := http.Post(p.url, "application/x-protobuf", bytes.NewReader(body))
	if err == nil {
		answer.Body.Close()
	}
	if err != nil || answer.StatusCode != http.StatusNoContent {
		p.failed.Add(int64(samples))
		return
	}
	p.confirmed.Add(int64(samples))
	p.confirming.add(time.Since(stamp), 1)
}
