package feed

import (
	"bytes"
	"fmt"
	"strings"
	"time"
)

// A Series is one set of labels. A poller sends the same ones for days, so each
// is read once, and then known by the hash of its text.
type Series struct {
	Line, Metric string
	// Source fingerprints the labels, and is the same in every run. Two series
	// of one line and metric differ in it.
	Source uint32
	// OfLabels is how many bytes at the end of Metric come from labels that are no name.
	OfLabels int32
	Traits
	// Slot and Past are for the sink: where it puts the samples, and how they have compared with another series'.
	Slot Slot
	Past Past

	key     uint64
	next    *Series // what followed it last time, and most likely will again
	refusal *dropped
}

// A Slot is a place among a sink's lines and metrics, as they were in one generation.
type Slot struct {
	Generation, Line, Metric int32
	Stray                    bool // the metric is only a first guess
	OtherState               bool // it says whether a link is in some state other than up
}

// A Past is what a sink remembers of a series that it does not test.
type Past struct {
	Heard uint8 // samples, up to a few
	Last  float64
	Mean  float64 // of its last few
	// Alone is the collector's uptime from which it may stand for a link's series for up, or 0 while that is coming.
	Alone time.Duration
	// Likes is how many in a row have read like those of the metric Twin, and Offset by how much they were higher on average.
	Likes  uint8
	Twin   int32
	Offset float64
	// Least and Most bound its values.
	Least, Most float64
}

// dropped says why a series' samples are passed over.
type dropped struct {
	problem Problem
	why     string
}

// A catalogue starts afresh once it takes catalogueBytes, so that labels which
// change with every write cannot fill the memory. It holds some 300,000 series.
const (
	catalogueBytes = 64 << 20
	entryBytes     = 150
)

// A catalogue holds the series seen so far.
type catalogue struct {
	naming Naming
	byKey  map[uint64]*Series
	names  map[string]string // one copy of each
	bytes  int
	sorted int // labels of the series that are new in this write
	last   *Series
}

// find returns nil for a series that it does not know.
func (c *catalogue) find(key uint64) *Series {
	if c.last != nil && c.last.next != nil && c.last.next.key == key {
		c.last = c.last.next
		return c.last
	}
	s := c.byKey[key]
	if s != nil {
		c.last.next, c.last = s, s
	}
	return s
}

// enter returns the series with a key, and makes it from its labels if it is new.
func (c *catalogue) enter(key uint64, ls labels) *Series {
	if s := c.find(key); s != nil {
		return s
	}
	if c.byKey == nil || c.bytes > catalogueBytes {
		*c = catalogue{naming: c.naming, sorted: c.sorted, byKey: map[uint64]*Series{}, names: map[string]string{}, last: new(Series)}
	}
	s := &Series{key: key, Source: uint32(ls.fingerprint() >> 32)}
	if s.refusal = c.name(s, ls); s.refusal != nil {
		c.bytes += len(s.refusal.why)
	}
	c.byKey[key], c.last.next, c.last = s, s, s
	c.bytes += entryBytes
	return s
}

// name gives a series its line and metric, or says why it has none.
func (c *catalogue) name(s *Series, ls labels) *dropped {
	name := ls.get(NameLabel)
	if len(name) == 0 {
		return &dropped{Malformed, "a series has no " + NameLabel}
	}
	if ls.describePoller() {
		return &dropped{Ignored, fmt.Sprintf("%.80q describes the poller", name)}
	}
	line, lineParts := ls.join(c.naming.Line, '/')
	metric, metricParts := ls.join(c.naming.Metric, '_')
	if lineParts == len(c.naming.Line) && metricParts > 0 {
		s.Line, s.Metric, s.Traits = c.keep(line), c.keep(metric), ls.traits(c.naming)
		s.OfLabels = ls.afterName(c.naming.Metric)
		c.bytes, c.sorted = c.bytes+len(s.Labels), c.sorted+len(ls)
		return nil
	}
	wanted := c.naming.Line
	if lineParts == len(wanted) {
		wanted = c.naming.Metric
	}
	return &dropped{Unnamed, fmt.Sprintf("%.80q needs the label or tag %s", name, strings.Join(wanted, ", "))}
}

func (c *catalogue) keep(name []byte) string {
	kept, ok := c.names[string(name)]
	if !ok {
		kept = string(name)
		c.names[kept] = kept
		c.bytes += len(kept) + entryBytes
	}
	return kept
}

// ScrapePrefix begins the names of the series in which Prometheus and its kin describe a scrape.
const ScrapePrefix = "scrape_"

// describePoller picks out the series that a poller adds to every target. They carry
// the line's label, but a poller's failure makes a line blind and not faulty.
// In Influx, up is more likely a link's state.
func (ls labels) describePoller() bool {
	name, field := ls.get(NameLabel), ls.get(FieldLabel)
	switch string(name) {
	case "up", "ALERTS", "ALERTS_FOR_STATE":
		return field == nil
	}
	return bytes.HasPrefix(name, []byte(ScrapePrefix)) || bytes.HasPrefix(field, []byte(ScrapePrefix))
}
