package detect

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Unsaved says for how long each series' samples have gone on coming since the baselines were saved.
// A crash loses those samples. Their windows must not then count as a silence, after which a fault could pass for drift.
// Nor must a real silence be forgotten, or drift would pass for a fault.
type Unsaved struct {
	Windows uint32 // that had any samples
	Stops   []Stop // the series that did not last through them
	since   int64  // the time of the newest sample that was saved
}

// A Stop is a series that has fallen silent.
type Stop struct {
	Series uint64 // a hash of its line and its name
	At     int64  // the time of its last sample
	Long   bool   // it may have drifted, which the saved baselines do not know even if it has come back
}

// Saved returns the record of a detector whose baselines have just been saved or loaded.
func (d *Detector) Saved() Unsaved { return Unsaved{since: d.newestSample()} }

// NoteStops brings a record's stops up to date.
func (d *Detector) NoteStops(u *Unsaved) {
	newest := d.newestSample()
	u.Stops = slices.DeleteFunc(u.Stops, func(stop Stop) bool { return !stop.Long })
	kept := stopTimes(u.Stops)
	for _, m := range d.metrics {
		for slot, seen := range m.series.glances {
			if seen.until < u.since || seen.until >= newest {
				continue
			}
			s := m.series.read(slot, &d.scratch.series)
			if key := d.hashOf(m, slot, s); kept[key] == 0 {
				// Its next sample can be no sooner than the next window.
				long := s.silence(time.Duration(newest+d.buffer.length-s.Reader.LastTime), &moment{length: d.buffer.length})
				u.Stops = append(u.Stops, Stop{key, s.Reader.LastTime, long})
			}
		}
	}
}

// NoteLost takes the last record about the baselines just loaded. A series that was silent at their save is taken to have stayed so.
func (d *Detector) NoteLost(u Unsaved) {
	d.beforeChange()
	newest, stops := d.newestSample(), stopTimes(u.Stops)
	for _, m := range d.metrics {
		for slot, s := range m.series.edit {
			if s.Until < newest {
				continue
			}
			windows := int64(u.Windows)
			if at, stopped := stops[d.hashOf(m, slot, s)]; stopped {
				windows = min(windows, max(0, at-s.Reader.LastTime)/d.buffer.length)
			}
			s.lostWindows = uint16(windows)
		}
	}
}

func stopTimes(stops []Stop) map[uint64]int64 {
	times := make(map[uint64]int64, len(stops))
	for _, stop := range stops {
		times[stop.Series] = stop.At
	}
	return times
}

func (d *Detector) hashOf(m *metric, slot int, s *series) uint64 {
	return xxhash.Sum64String(d.lines[m.bindings[slot].Line] + "\x00" + s.name(m))
}

func (d *Detector) newestSample() (newest int64) {
	d.Learn()
	for _, m := range d.metrics {
		newest = max(newest, m.latest)
	}
	return newest
}
