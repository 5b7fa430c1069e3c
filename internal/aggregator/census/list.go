package census

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/state"
	"github.com/quorvet/quorvet/internal/model/wire"
)

// A List is the fleet at one moment. It never changes.
type List struct {
	head *state.Head
	now  time.Time
	// enrolled is by id.
	enrolled []placement.Collector
	// rows has the most troubled first.
	rows []*Row
	// unasked has the aggregators that gave no page.
	unasked []state.Aggregator
}

// A Row is one collector of a List.
type Row struct {
	Sighting
	// about is nil until ToldMS is set.
	about *wire.About
	// committee is -1 if it has no seat.
	committee, lines int
	states           states
}

// merge adds what another aggregator has seen. The newest word holds, and a report has come once any aggregator has it.
func (r *Row) merge(s *Sighting, about *wire.About) {
	r.HeardMS = max(r.HeardMS, s.HeardMS)
	if s.Window > r.Window || s.Window == r.Window && s.ReportedMS < r.ReportedMS {
		r.Window, r.ReportedMS, r.Blind = s.Window, s.ReportedMS, s.Blind
	}
	if s.ValidFromMS > r.ValidFromMS {
		r.ExpiresMS, r.ValidFromMS = s.ExpiresMS, s.ValidFromMS
	}
	if s.toldAfter(&r.Sighting) {
		r.about, r.ToldMS, r.Edition = about, s.ToldMS, s.Edition
	}
}

// NewList joins the pages, by aggregator id, with the collectors that are enrolled and not retired.
func NewList(head *state.Head, now time.Time, pages map[uint64]Page) *List {
	enrolled := enrolledIn(head)
	l, rows := &List{head: head, now: now, enrolled: enrolled}, make([]Row, len(enrolled))
	for _, aggregator := range head.Aggregators {
		page, answered := pages[aggregator.ID]
		if !answered {
			l.unasked = append(l.unasked, aggregator)
		}
		for i := range page.Sightings {
			// A merger may outlive a restore, which can undo an enrolment and set the time back.
			if s := &page.Sightings[i]; int(s.Collector) < len(rows) && l.since(s.HeardMS) > -time.Minute {
				rows[s.Collector].merge(s, &page.Abouts[page.Said[i]])
			}
		}
	}
	l.rows = make([]*Row, 0, len(rows))
	for id := range rows {
		if enrolled[id].Retired {
			continue
		}
		r := &rows[id]
		r.Collector, r.committee = uint32(id), -1
		if committee, _, seated := head.Current.Seat(r.Collector); seated {
			r.committee, r.lines = committee, len(head.Current.Committees[committee].Lines)
		}
		r.Blind = min(r.Blind, r.lines)
		r.states, l.rows = l.statesOf(r), append(l.rows, r)
	}
	slices.SortFunc(l.rows, func(a, b *Row) int {
		return cmp.Or(cmp.Compare(a.states.worst(), b.states.worst()), cmp.Compare(b.Blind, a.Blind), cmp.Compare(a.Collector, b.Collector))
	})
	return l
}

// enrolledIn adds those that only a coming epoch has, since that may be waiting for them to start.
func enrolledIn(head *state.Head) []placement.Collector {
	enrolled := head.Current.Collectors
	if next := head.Next; next != nil && len(next.Collectors) > len(enrolled) {
		return slices.Concat(enrolled, next.Collectors[len(enrolled):])
	}
	return enrolled
}

func (l *List) since(ms int64) time.Duration { return l.now.Sub(time.UnixMilli(ms)) }

// lag is how long after its window's close the newest report came.
func (l *List) lag(r *Row) time.Duration {
	return max(0, time.UnixMilli(r.ReportedMS).Sub(l.head.Schedule.Close(r.Window)))
}

var untold = wire.About{Version: "unknown"}

func (r *Row) said() *wire.About { return cmp.Or(r.about, &untold) }

func (r *Row) version() string { return cmp.Or(r.said().Version, untold.Version) }

// Select returns the rows that a query admits, in order.
func (l *List) Select(q client.FleetQuery) (rows []*Row) {
	search, wanted := strings.ToLower(q.Search), stateNamed(q.State)
	for _, r := range l.rows {
		switch c := &l.enrolled[r.Collector]; {
		case q.State != "" && r.states&wanted == 0:
		case q.Region != "" && c.Region != q.Region:
		case q.Version != "" && r.version() != q.Version:
		case q.Config != "" && r.said().Config != q.Config:
		case search != "" && !strings.Contains(strings.ToLower(c.Name), search):
		default:
			rows = append(rows, r)
		}
	}
	return rows
}

// mostVersions bounds the counts, since every liar may claim a version of its own.
const mostVersions = 20

// Summary counts some rows. It lists none.
func (l *List) Summary(rows []*Row) client.Fleet {
	fleet := client.Fleet{At: l.now.UTC(), Total: len(rows), States: map[string]int{}, Versions: map[string]int{}, Unasked: []client.Unasked{}}
	versions := map[string]int{}
	for _, r := range rows {
		versions[r.version()]++
		for name := range r.states.names {
			fleet.States[name]++
		}
	}
	commonestFirst := func(a, b string) int { return cmp.Or(versions[b]-versions[a], cmp.Compare(a, b)) }
	for rank, version := range slices.SortedFunc(maps.Keys(versions), commonestFirst) {
		if rank < mostVersions {
			fleet.Versions[version] += versions[version]
		} else {
			fleet.Versions["others"] += versions[version]
		}
	}
	for _, a := range l.unasked {
		fleet.Unasked = append(fleet.Unasked, client.Unasked{Index: int(a.ID - 1), Address: a.Address, Merger: a.Merger})
	}
	return fleet
}

// Public returns a row as the API gives it.
func (l *List) Public(r *Row) client.Collector {
	enrolled, said := &l.enrolled[r.Collector], r.said()
	c := client.Collector{
		Name: enrolled.Name, Region: enrolled.Region, States: slices.Collect(r.states.names),
		Version: r.version(), Config: said.Config, ConfigError: said.ConfigError, Lines: r.lines, BlindLines: r.Blind,
	}
	if r.ReportedMS != 0 {
		c.LastReport, c.LagMS = time.UnixMilli(r.ReportedMS).UTC(), l.lag(r).Milliseconds()
	}
	if r.ExpiresMS != 0 {
		c.CertificateExpires = time.UnixMilli(r.ExpiresMS).UTC()
	}
	for _, reason := range said.Blind {
		if lines := min(int(reason.Lines), r.Blind); lines > 0 { // The report may be newer than the reasons.
			c.WhyBlind = append(c.WhyBlind, client.BlindReason{Lines: lines, Why: reason.Why})
		}
	}
	return c
}
