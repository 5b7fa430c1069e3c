package feed

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A Series is one set of labels. A poller sends the same ones for days, so each
// is read once, and then known by the hash of its text.
type Series struct {
	// It shares these with others, and so fits one line of the processor's cache.
	*Subject
	*Name
	// Sum is set for the total of a delta sum.
	Sum *stream.Sum
	// Route is for the sink, to remember where it puts the samples.
	Route any
	// Numbered is for the log of samples, or for the reader of a stream, which has no log.
	Numbered Numbered

	key  uint64
	next *Series // what followed it last time, and most likely will again
}

// A Subject is what a series measures.
type Subject struct {
	Line string
	// Labels are those that name neither the line nor the metric.
	Labels stream.Labels
}

// A Name is that of a series' metric.
type Name struct {
	Metric string
	// OfLabels is how many bytes at the end of Metric come from labels that are no name.
	OfLabels int32
	// Targeted says that the line is from a label that names what a poller measures.
	Targeted bool

	refusal *dropped
}

// dropped says why a series' samples are passed over.
type dropped struct {
	problem Problem
	why     string
}

// A catalogue is swept whenever it has grown by catalogueBytes, so that labels which change with every write cannot fill the memory.
// The series that are in use stay, since the sink keeps with each what it knows of its pollers.
const (
	catalogueBytes = 64 << 20
	entryBytes     = 200
	// mostSeries is what a collector can test. Series may take largeEntry bytes on average.
	mostSeries, largeEntry = 1 << 20, 512
	// idleFor is more than the time between any two polls.
	idleFor = time.Hour
)

// A catalogue holds the series seen so far.
type catalogue struct {
	naming   Naming
	byKey    map[uint64]*Series
	subjects map[string]*Subject // by line
	names    map[Name]*Name
	bytes    int
	sorted   int // labels of the series that are new in this write
	last     *Series
	// most is how many series may outlast a sweep, and kept the bytes of those that did.
	most, kept int
	// marked is when the series last had their next cleared. One that has a next has been sent since.
	marked time.Time
	// newest has the last that were made, which the sink may not have seen yet.
	newest []*Series
}

var seed = maphash.MakeSeed()

// hashOf is what series' keys are made from. It differs in each run. For text as short as labels, it takes a third of the time of xxHash.
func hashOf(text []byte) uint64 { return maphash.Bytes(seed, text) }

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
	if c.byKey == nil || c.bytes-c.kept > max(catalogueBytes, c.kept/4) {
		c.sweep(time.Now())
	}
	s := &Series{key: key}
	if refusal := c.name(s, ls); refusal != nil {
		s.Subject, s.Name = c.shareSubject(nil, ""), &Name{refusal: refusal}
		c.bytes += len(refusal.why)
	}
	c.byKey[key], c.last.next, c.last = s, s, s
	c.bytes += entryBytes
	c.newest = append(c.newest[max(0, len(c.newest)-batchSize):], s)
	return s
}

// sweep keeps only the series that the sink has a route for, and that are still sent. If those are too many it keeps none.
func (c *catalogue) sweep(now time.Time) {
	all, newest := c.byKey, map[*Series]bool{c.last: true}
	for _, s := range c.newest {
		newest[s] = true
	}
	c.byKey, c.subjects, c.names, c.last = map[uint64]*Series{}, map[string]*Subject{}, map[Name]*Name{}, new(Series)
	c.bytes, c.kept = 0, 0
	if c.most == 0 {
		return
	}
	due := now.Sub(c.marked) > idleFor
	for key, s := range all {
		if s.Route != nil && (s.next != nil || !due) || newest[s] {
			c.byKey[key] = s
			c.bytes += entryBytes + len(s.Line) + len(s.Labels) + len(s.Metric)
		}
		if s.next != nil { // No series that stays may hold on to one that goes.
			s.next = s
		}
		if due {
			s.next = nil
		}
	}
	if due {
		c.marked = now
	}
	if len(c.byKey) > c.most || c.bytes > c.most*largeEntry {
		c.byKey, c.bytes = map[uint64]*Series{}, 0
	}
	c.kept = c.bytes
}

// renew returns a series in place of one that the sink must not take to go on.
func (c *catalogue) renew(old *Series) *Series {
	s := &Series{Subject: old.Subject, Name: old.Name, key: old.key}
	old.key = ^old.key // so that the series before it no longer expects it
	c.byKey[s.key], c.last = s, s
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
	if max(len(line), len(metric)) > longestName {
		return &dropped{Malformed, fmt.Sprintf("the name of %.80q, or of its line, is over %d bytes", name, longestName)}
	}
	if lineParts == len(c.naming.Line) && metricParts > 0 {
		s.Subject = c.shareSubject(line, ls.others(c.naming))
		s.Name = c.shareName(Name{Metric: string(metric), OfLabels: ls.afterName(c.naming.Metric), Targeted: slices.ContainsFunc(c.naming.Line, profile.NamesTarget)})
		c.bytes, c.sorted = c.bytes+len(s.Labels), c.sorted+len(ls)
		return nil
	}
	wanted := c.naming.Line
	if lineParts == len(wanted) {
		wanted = c.naming.Metric
	}
	return &dropped{Unnamed, fmt.Sprintf("%.80q needs the label or tag %s", name, strings.Join(wanted, ", "))}
}

// others returns the labels that name neither the line nor the metric.
func (ls labels) others(naming Naming) stream.Labels {
	var pairs []string
	for _, l := range ls {
		name := string(l.name)
		if len(l.value) > 0 && !slices.Contains(naming.Line, name) && !slices.Contains(naming.Metric, name) && !ls.repeats(name, naming) {
			pairs = append(pairs, stream.Pair(l.name, l.value))
		}
	}
	return stream.Join(pairs)
}

// repeats reports whether a label of an Influx point says only what others do.
func (ls labels) repeats(name string, naming Naming) bool {
	if slices.Contains(naming.Metric, NameLabel) {
		return name == MeasurementLabel || name == FieldLabel
	}
	return name == NameLabel && ls.get(FieldLabel) != nil
}

// shareSubject looks only at a line's latest subject, since a poll's series come together.
func (c *catalogue) shareSubject(line []byte, others stream.Labels) *Subject {
	s := c.subjects[string(line)]
	switch {
	case s == nil:
		s, c.bytes = &Subject{string(line), others}, c.bytes+len(line)+entryBytes
	case s.Labels != others:
		s = &Subject{s.Line, others}
	}
	c.subjects[s.Line] = s
	return s
}

func (c *catalogue) shareName(name Name) *Name {
	if c.names[name] == nil {
		c.names[name], c.bytes = new(name), c.bytes+len(name.Metric)+entryBytes
	}
	return c.names[name]
}

// scrapePrefix begins the names of the series in which Prometheus and its kin describe a scrape.
const scrapePrefix = "scrape_"

// describePoller picks out the series that a poller adds to every target. They carry
// the line's label, but a poller's failure makes a line blind and not faulty.
// In Influx, up is more likely a link's state.
func (ls labels) describePoller() bool {
	name, field := ls.get(NameLabel), ls.get(FieldLabel)
	switch string(name) {
	case "up", "ALERTS", "ALERTS_FOR_STATE":
		return field == nil
	}
	return bytes.HasPrefix(name, []byte(scrapePrefix)) || bytes.HasPrefix(field, []byte(scrapePrefix))
}

// Numbered says in which list a series has a number, or 0, and what that is.
type Numbered struct{ In, As uint32 }
