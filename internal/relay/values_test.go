package relay

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheNewestSampleIsHeldWhateverComesAfterIt(t *testing.T) {
	const now = 1000 * time.Hour
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		s := &series{Definition: relayed.Definition{Subject: new(feed.Subject), Name: new(feed.Name)}}
		var sent []relayed.Entry
		var newest relayed.Entry
		for range 30 {
			e := relayed.Entry{At: int64(now) - random.Int64N(40)*1e9, Value: float64(random.IntN(5))}
			switch draw := random.IntN(10); {
			case draw < 3 && sent != nil:
				e = sent[random.IntN(len(sent))]
			case draw == 3:
				e.At = int64(now + time.Hour)
			case draw == 4:
				e.Value = math.NaN()
			}
			sent = append(sent, e)
			s.note(&e, now)
			usable := value{e.At, math.Float64bits(e.Value)}.usable(now)
			if usable && e.At >= newest.At {
				newest = e
			}

			var copied held
			var chunk relayed.Chunk
			s.addHeld(&chunk)
			must.Do(relayed.ReadChunk(chunk.Bytes, copied.restore))
			if !usable && !copied.values[0].usable(now) {
				copied.remove(0)
			}
			if got := copied.values[copied.newest()]; newest.At != 0 && got != (value{newest.At, math.Float64bits(newest.Value)}) {
				t.Fatalf("seed %d: after %v it holds %v", seed, sent, s.values[:s.count])
			}
		}
	}
}
