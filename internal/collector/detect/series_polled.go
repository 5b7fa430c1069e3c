package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// The labels with which a line has been polled show whether its states have been replaced: see series_replaced.go.
// Its series have those of the present. This file remembers the others: those of old samples, and of streams that have lost or never got a series.

// mostPolledAs bounds the sets of labels of one line. Past that a replaced state may not be known for one, which blinds its line.
const mostPolledAs = 32

// A period is from the first to the last poll that is known.
type period struct{ first, last int64 }

var never = period{math.MaxInt64, math.MinInt64}

func (p period) join(other period) period {
	return period{min(p.first, other.first), max(p.last, other.last)}
}

// polledAs has some undeclared labels with which a line was polled. It is kept for retiredAfter from the time that it was noted.
type polledAs struct {
	rest stream.Labels
	period
	noted int64
}

func (d *Detector) notePolledAs(line int, rest stream.Labels, at int64) {
	name, now := d.lines[line], d.present()
	all := d.polledAs[name]
	if i := slices.IndexFunc(all, func(p polledAs) bool { return p.rest == rest }); i >= 0 {
		all[i].period, all[i].noted = all[i].join(period{at, at}), now
		return
	}
	all = slices.DeleteFunc(all, func(p polledAs) bool { return now-p.noted > int64(retiredAfter) })
	if len(all) < mostPolledAs {
		all = append(all, polledAs{rest, period{at, at}, now})
	}
	if d.polledAs == nil {
		d.polledAs = map[string][]polledAs{}
	}
	d.polledAs[name] = all
}

// noteOldPoll takes a sample that is too old to test, of anything but a state that is sent on change.
func (d *Detector) noteOldPoll(line int, st *Stream, at int64) {
	meaning := d.meaningOfStream(st)
	switch {
	case meaning.Ignore || meaning.Measures == profile.Cause:
	case st.identified:
		d.notePolledAs(line, st.id.Rest, at)
	default:
		d.notePolledAs(line, stream.Identify(st.Labels, st.Targeted, d.config, *meaning).Rest, at)
	}
}

// polledWith reports whether some polled metric of a state's line has a label with some value at present.
func (d *Detector) polledWith(r ref, name, value string) bool {
	_, o := d.bound(r)
	return slices.ContainsFunc(d.index[o.Line].refs, func(polled ref) bool {
		return d.hasPolledLabel(r, polled, name, value) && !d.isRetired(polled)
	})
}

// wasPolledWith returns when a state's line is known to have been polled with a label, besides the present.
// A saved series only adds to what this run has seen. By itself it would not say which other labels were polled beside it.
func (d *Detector) wasPolledWith(r ref, name, value string) period {
	_, o := d.bound(r)
	known := never
	for _, p := range d.polledAs[d.lines[o.Line]] {
		if p.rest.Get(name) == value {
			known = known.join(p.period)
		}
	}
	if known == never {
		return never
	}
	for _, polled := range d.index[o.Line].refs {
		if _, its := d.bound(polled); d.hasPolledLabel(r, polled, name, value) && d.isRetired(polled) {
			known = known.join(period{its.Source.Newest.Time, its.Source.Newest.Time})
		}
	}
	return known
}

// polledSideBySide reports whether a polled metric of a state's line has a series for each of two values of a label, and they are otherwise declared alike.
// A stream that only goes on from another takes its series over, so these have overlapped. Unlike polledAs, that is still known after a restart.
func (d *Detector) polledSideBySide(r ref, name, one, other string) bool {
	_, o := d.bound(r)
	refs := d.index[o.Line].refs
	return slices.ContainsFunc(refs, func(a ref) bool {
		_, first := d.bound(a)
		return d.hasPolledLabel(r, a, name, one) && slices.ContainsFunc(refs, func(b ref) bool {
			_, second := d.bound(b)
			return b.metric == a.metric && second.Source.Part == first.Source.Part && d.hasPolledLabel(r, b, name, other)
		})
	})
}

func (d *Detector) hasPolledLabel(state, other ref, name, value string) bool {
	m, its := d.bound(other)
	isPolled := other.metric != state.metric && its.Claimed && !its.onChange(m)
	return isPolled && cmp.Or(its.Source.Rest.Get(name), its.Source.Part.Get(name)) == value
}

func (d *Detector) isRetired(r ref) bool {
	_, s, _ := d.view(r)
	return s.Retired
}
