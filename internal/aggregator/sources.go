package aggregator

import (
	"context"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/aggregator/peer"
	"github.com/quorvet/quorvet/internal/aggregator/relaying"
)

// kafkaReadersCall has no use for its request.
const kafkaReadersCall peer.Method[bool, []uint32] = "kafka-readers"

const (
	// kafkaReadersKept bounds how often all aggregators are asked.
	kafkaReadersKept = 5 * time.Second
	// kafkaReaderHeard is how long what a collector said counts after it was last heard.
	kafkaReaderHeard = 5 * time.Minute
)

// lastReaders is used by one flight at a time.
type lastReaders struct {
	flights singleflight.Group
	readers relaying.Readers
	until   time.Time
}

func (s *node) wireKafkaReaders() {
	kafkaReadersCall.Serve(s.mesh, func(context.Context, bool) ([]uint32, error) {
		return s.ingest.Census.KafkaReaders(s.Now().Add(-kafkaReaderHeard)), nil
	})
}

// kafkaReaders needs no answer from every aggregator, since a collector tells three.
func (s *Server) kafkaReaders(ctx context.Context) relaying.Readers {
	last := &s.lastReaders
	readers, _, _ := last.flights.Do("", func() (any, error) {
		if time.Now().Before(last.until) {
			return last.readers, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pulse/2) // Others may be waiting for it.
		defer cancel()
		last.readers, last.until = relaying.Readers{}, time.Now().Add(kafkaReadersKept)
		for _, answer := range kafkaReadersCall.CallAll(ctx, s.mesh, idsOf(s.everyone()), true) {
			for _, id := range answer.Reply {
				last.readers[id] = true
			}
		}
		return last.readers, nil
	})
	return readers.(relaying.Readers)
}

func (s *Server) sources(ctx context.Context) []client.SourceCount {
	if head := s.store.Head(); head.Current != nil {
		return s.relayDirectory.Sources(head, s.kafkaReaders(ctx))
	}
	return nil
}

func (s *Server) sourcesOf(ctx context.Context, line uint32) int {
	return relaying.SourcesOf(s.store.Head(), s.kafkaReaders(ctx), line)
}
