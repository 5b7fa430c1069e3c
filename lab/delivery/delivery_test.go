// Package delivery compares ways of getting a decided window to its readers.
//
//	go test ./lab/delivery -run '^$' -bench . -benchtime 5x -cpu 2
package delivery

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/api/apitest"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
)

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkStorm takes 2,000,000 alerts through the standard library, and
// through what ships. Only the last includes reading the record, and TLS.
func BenchmarkStorm(b *testing.B) {
	const lines = 2_000_000
	c := apitest.New(b, apitest.Options{Inventory: topology.SyntheticInventory(lines), Replicas: 1})
	reader, alerts := c.Client(principal.Reader), apitest.Scatter(lines, lines)
	c.DecideAfter(0, alerts, nil)
	text, err := reader.Raw(b.Context(), "/v1/windows/latest")
	check(b, err)
	window, err := client.ParseWindow(text)
	check(b, err)
	var zipped bytes.Buffer

	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"standard/marshal", func() error { return json.NewEncoder(io.Discard).Encode(window) }},
		{"standard/gzip", func() error {
			zipped.Reset()
			stream := gzip.NewWriter(&zipped)
			_, _ = stream.Write(text) // Close reports the error.
			return stream.Close()
		}},
		{"standard/unmarshal", func() error { return json.Unmarshal(text, new(client.Window)) }},
		{"shipped/parse", func() error { _, err := client.ParseWindow(text); return err }},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				check(b, step.run())
			}
		})
	}
	b.Run("shipped/everything", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			number := c.DecideAfter(0, alerts, nil)
			b.StartTimer()
			_, err := reader.Window(b.Context(), number)
			check(b, err)
		}
		b.ReportMetric(float64(len(text))/1e6, "plain-MB")
	})
}

// inTurn is the client that lost: short polls of one replica at a time, each given up after a timeout.
func inTurn(ctx context.Context, reader *client.Client, window int64) error {
	const poll, margin = time.Second, time.Second
	for i := 0; ; {
		attempt, cancel := context.WithTimeout(ctx, poll+margin)
		_, err := reader.Pin(reader.Addresses()[i]).Await(attempt, window, poll)
		timedOut := attempt.Err() != nil
		if cancel(); err == nil {
			return nil
		}
		if timedOut {
			i++
		}
	}
}

// BenchmarkPausedReplica times from a decision until it is read, when the reader's replica froze 1 s before.
func BenchmarkPausedReplica(b *testing.B) {
	hedged := func(ctx context.Context, reader *client.Client, window int64) error {
		_, err := reader.Await(ctx, window, time.Minute)
		return err
	}
	for name, read := range map[string]func(context.Context, *client.Client, int64) error{"in-turn": inTurn, "hedged": hedged} {
		b.Run(name, func(b *testing.B) {
			c := apitest.New(b, apitest.Options{Replicas: 5})
			reader := c.Client(principal.Reader)
			for b.Loop() {
				b.StopTimer()
				preferFirst(b, c, reader)
				c.Replicas[0].Set(apitest.Paused)
				done := make(chan error)
				go func() { done <- read(b.Context(), reader, c.Head().Last+1) }()
				time.Sleep(time.Second)
				c.Decide([]uint32{1}, nil)
				b.StartTimer()
				check(b, <-done)
			}
		})
	}
}

// preferFirst makes replica 0 the last one that answered the reader.
func preferFirst(b *testing.B, c *apitest.Cluster, reader *client.Client) {
	c.Decide(nil, nil)
	c.Replicas[0].Set(apitest.Healthy)
	for _, other := range c.Replicas[1:] {
		other.Set(apitest.CutOff)
		defer other.Set(apitest.Healthy)
	}
	_, err := reader.Latest(b.Context())
	check(b, err)
}
