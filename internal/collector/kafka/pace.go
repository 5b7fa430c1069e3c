package kafka

import (
	"cmp"
	"time"
)

// A moment is in Unix nanoseconds, and 0 stands for never. Each sample takes several sums, which cost ten times as much with a time.Time.
type moment int64

func momentOf(t time.Time) moment { return moment(t.UnixNano()) }

func (m moment) time() time.Time { return time.Unix(0, int64(m)) }

func (m moment) since(earlier moment) time.Duration { return time.Duration(m - earlier) }

// An arrival is when a sample has come, and how old it was then.
type arrival struct {
	now moment
	age time.Duration
	// delay is its age without the reader's own pause, which says nothing of its pipeline.
	delay time.Duration
	// dated is its time, but no later than now.
	dated moment
}

func arrivalOf(t, now time.Time, paused time.Duration) arrival {
	a := arrival{now: momentOf(now), age: now.Sub(t)}
	a.delay = a.age - min(paused, max(0, a.age))
	a.dated = max(1, a.now-moment(max(0, a.age)))
	return a
}

// A pace is how often, and how late, the samples of a line or a series come.
type pace struct {
	// Interval is the time between its polls, in whole windows, or 0 if that is not known yet.
	Interval time.Duration `json:"interval,omitempty"`
	delay

	heardAt moment
	newest  moment        // of its samples
	gap     time.Duration // before that sample's window
}

// note takes a sample, and reports whether it is newer than all before. Only then is it news.
func (p *pace) note(a arrival, window time.Duration) (newest bool) {
	if setBack := p.newest.since(a.now) > time.Second; a.dated <= p.newest && !setBack {
		return false
	}
	if gap := time.Duration(a.dated/moment(window)-p.newest/moment(window)) * window; gap > 0 && p.newest != 0 {
		p.Interval, p.gap = min(gap, cmp.Or(p.gap, p.Interval, gap), longestPoll), gap // One long gap is an outage.
	}
	p.newest, p.heardAt = a.dated, a.now
	p.arrive(a.delay, a.now)
	return true
}

// A delay is how late samples come. A pipeline that is always late has nothing newer to give, unlike one that is catching up.
type delay struct {
	Usual time.Duration `json:"usual_delay,omitempty"`

	// These are the ages on arrival of the newest sample, and of the one that came at checkedAt.
	last, checked time.Duration
	checkedAt     moment
}

// arrive takes the age of the newest sample. A backlog cannot raise the usual delay, since its ages fall as it is read.
func (d *delay) arrive(age time.Duration, now moment) {
	if since := now.since(d.checkedAt).Abs(); since >= batching/2 {
		catchingUp := d.checked-age > since/4
		if steady := min(age, d.last); d.checkedAt != 0 && (steady < d.Usual || !catchingUp) {
			d.Usual = steady
		}
		d.checked, d.checkedAt = age, now
	}
	d.last = age
}
