package kafka

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// A streamTable has what has come of each series. It has no pointers, and is in the order in which the series first came,
// which is mostly that of each poll. A feed.Series remembers its number here, so a sample takes no search.
type streamTable struct {
	// edition is in feed.Series.Numbered. It changes with the numbers, and is never 0.
	edition uint32
	rows    []streamRow
	// unlisted counts the rows that lines with too many have let go.
	unlisted int
}

type streamRow struct {
	pace
	key uint64 // of its name within its line
	// isState is the host's answer, as of some edition of knownStates.
	isState bool
	askedIn uint32
}

func (n streamName) key() uint64 { return xxhash.Sum64String(n.metric + "{" + string(n.labels)) }

// numbersOf returns none for a line that was pruned while a fetch still had it.
func (t *streamTable) numbersOf(line *hearing) []uint32 {
	if line.edition != t.edition {
		line.streams, line.edition = nil, t.edition
	}
	return line.streams
}

// find returns nil for a series of a line that has not been heard. The row is valid until the table's next change.
func (t *streamTable) find(line *hearing, s *feed.Series) *streamRow {
	if s.Numbered.In == t.edition {
		return &t.rows[s.Numbered.As]
	}
	key := streamName{s.Metric, s.Labels}.key()
	for _, number := range t.numbersOf(line) {
		if t.rows[number].key == key {
			s.Numbered = feed.Numbered{In: t.edition, As: number}
			return &t.rows[number]
		}
	}
	return nil
}

// enter is find, but adds a series that is new. That starts with its line's pace and delay, which outlast a restart.
func (t *streamTable) enter(line *hearing, s *feed.Series) *streamRow {
	if row := t.find(line, s); row != nil {
		return row
	}
	if len(line.streams) >= mostStreams {
		line.streams, t.unlisted = nil, t.unlisted+len(line.streams)
	}
	line.streams = append(line.streams, uint32(len(t.rows)))
	t.rows = append(t.rows, streamRow{pace: pace{Interval: line.Interval, delay: delay{Usual: line.Usual}}, key: streamName{s.Metric, s.Labels}.key()})
	return t.find(line, s)
}

// slowest returns the longest time between the polls of any of a line's series.
func (t *streamTable) slowest(line *hearing) time.Duration {
	interval := line.Interval
	for _, number := range t.numbersOf(line) {
		interval = max(interval, t.rows[number].Interval)
	}
	return interval
}

// prune forgets the series that have stopped, and those of any other lines than these.
func (t *streamTable) prune(lines map[string]*hearing, now time.Time) {
	kept := 0
	for _, line := range lines {
		line.streams = slices.DeleteFunc(t.numbersOf(line), func(number uint32) bool { return momentOf(now).since(t.rows[number].heardAt) > 2*longestPoll })
		kept += len(line.streams)
	}
	if kept == len(t.rows) && cap(t.rows) <= kept+kept/16+64 {
		return
	}
	places := make([]*uint32, len(t.rows)) // where each row's number is
	for _, line := range lines {
		for i, number := range line.streams {
			places[number] = &line.streams[i]
		}
		line.edition = t.edition + 1
	}
	rows := make([]streamRow, 0, kept)
	for number, place := range places {
		if place != nil {
			*place, rows = uint32(len(rows)), append(rows, t.rows[number])
		}
	}
	*t = streamTable{edition: t.edition + 1, rows: rows}
}
