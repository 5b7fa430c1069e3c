package aggregator_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestOffLinesAreListedApartThroughAFailover(t *testing.T) {
	lengthy.Test(t)
	simcluster.Run(t, simcluster.Config{Aggregators: 3, Mergers: 3, Log: io.Discard}, func(t *testing.T, c *simcluster.Cluster) {
		const dark, denied = "line-3", "line-4"
		liar := c.CollectorNames()[0]
		c.StartCollectors(func(name string, _ int64, lines []string) (r fdr.Report, _ bool) {
			if at := slices.Index(lines, map[bool]string{false: dark, true: denied}[name == liar]); at >= 0 {
				r.NoData, r.Off = []uint32{uint32(at)}, []uint32{uint32(at)}
			}
			return r, true
		})
		time.Sleep(time.Minute)
		leader := c.Leader()
		c.Aggregators[leader].Kill()
		time.Sleep(time.Minute)
		reader := c.Operator((leader + 1) % 3)
		last := must.Get(reader.Latest(t.Context())).Number
		for number := last - 8; number <= last; number++ {
			window, off := must.Get(reader.Window(t.Context(), number)), must.Get(reader.Off(t.Context(), number))
			if window.Status != client.Published || window.OffLines != 1 || window.BlindLines+window.AlertCount != 0 || !slices.Equal(off.Lines, []string{dark}) {
				t.Errorf("%+v, with %v off", window, off.Lines)
			}
		}
	})
}
