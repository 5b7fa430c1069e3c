package samplefile

import (
	"encoding/binary"
	"path/filepath"
	"sync/atomic"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// Names is a file that numbers series from 0, in the order in which it lists them.
// Until it has synced a name, files of samples have that themselves. So no write needs two syncs.
type Names struct {
	buffer
	file string // its name
	// id tells it from the others of this process, in feed.Series.Numbered.
	id uint32
	// lasting counts those of the listed names that are synced.
	listed, lasting uint32
}

// mostNames is far more than a file has. A greater number is damage.
const mostNames = 1 << 26

var lastNames atomic.Uint32

// NewNames begins an empty list, for the file at some path.
func NewNames(path string) *Names { return &Names{file: filepath.Base(path), id: lastNames.Add(1)} }

// Listed returns how many names there are.
func (n *Names) Listed() uint32 { return n.listed }

// Rely lets later samples rely on so many names, which are synced.
func (n *Names) Rely(lasting uint32) { n.lasting = lasting }

// number returns a series' number, and lists it if it is new.
func (n *Names) number(s *feed.Series) uint32 {
	if s.Numbered.In != n.id {
		n.list(s)
	}
	return s.Numbered.As
}

func (n *Names) list(s *feed.Series) {
	s.Numbered = feed.Numbered{In: n.id, As: n.listed}
	n.listed++
	n.makeRoom()
	n.frame = appendName(n.frame, s)
}

func appendName(dst []byte, s *feed.Series) []byte {
	naming := uint64(s.OfLabels) << 1
	if s.Targeted {
		naming |= 1
	}
	return binary.AppendUvarint(appendText(appendText(appendText(dst, s.Line), string(s.Labels)), s.Metric), naming)
}

// name returns nil if it is malformed.
func (c *cursor) name() *feed.Series {
	subject := &feed.Subject{Line: c.text(), Labels: stream.Labels(c.text())}
	metric, naming := c.text(), c.number()
	if c.malformed || naming>>1 > uint64(len(metric)) {
		return nil
	}
	return &feed.Series{Subject: subject, Name: &feed.Name{Metric: metric, OfLabels: int32(naming >> 1), Targeted: naming&1 != 0}}
}

func readNames(path string) map[uint32]*feed.Series {
	all := map[uint32]*feed.Series{}
	for c := range frames(path) {
		for c.more() {
			all[uint32(len(all))] = c.name()
		}
	}
	return all
}
