package aggregator

import (
	"iter"
	"sync"
	"time"

	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A strain says why a voter may have work on every line. The garbage collector, the patience with a silent leader
// and a leader's patience with itself all go by it. Each value outranks those before it.
type strain int

const (
	calm strain = iota
	// recovering has missed windows to work through.
	recovering
	// afterStorm had one in its last minute of sets. Incidents, reports and readers are still at it.
	afterStorm
	// inStorm has over a tenth of the lines in its latest set.
	inStorm
)

// aftermath is for how long the work on a storm or a backlog goes on.
const aftermath = time.Minute

// lastStorm keeps the strain of the sets up to one record, since a storm's is slow to read.
type lastStorm struct {
	mu     sync.Mutex
	digest wire.Digest
	strain strain
}

func (s *Server) strain() strain {
	head, last := s.store.Head(), &s.lastStorm
	last.mu.Lock()
	defer last.mu.Unlock()
	if head.Current != nil && head.Digest != last.digest {
		var err error
		last.strain = strainOfSets(head, func(yield func(wire.Summary) bool) {
			err = s.store.Summaries(head.Latest-head.Schedule.Horizon(), head.Latest+1, true, yield)
		})
		if err == nil {
			last.digest = head.Digest
		}
	}
	if len(head.Missed) > 0 {
		return max(last.strain, recovering)
	}
	return last.strain
}

// strainOfSets takes the records, newest first. An outage's windows say nothing, so a storm that led into one still counts after it.
func strainOfSets(head *state.Head, records iter.Seq[wire.Summary]) strain {
	var age time.Duration
	for record := range records {
		switch storm := 10*record.AlertLines > head.Current.Rule.Lines; {
		case storm && record.Window == head.Latest:
			return inStorm
		case storm:
			return afterStorm
		case !record.AllBlind:
			age += head.Schedule.Window
		}
		if age > aftermath {
			break
		}
	}
	return calm
}
