package detect

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/profile"
	"github.com/quorvet/quorvet/internal/collector/stream"
)

// A collector that falls behind a stream jumps to the present, and reads what it skipped afterwards. A cause among that may have been
// sent only once, so it still counts. But it explains no later outage, and the life between the two was skipped as well, perhaps in another partition.
// So each line's last such life is kept, whichever is read first.

// takeSkipped takes a sample that was read back, of anything but a state that is sent on change.
func (d *Detector) takeSkipped(line int, st *Stream, s Sample, at int64) {
	if d.meaningOfStream(st).Measures == profile.Cause {
		d.admit(line, st, stream.Sample{Time: at, Value: s.Value}, s, Taken)
	}
	d.followSkipped(line, st, s, at)
}

// followSkipped comes after any sample that was too old to test.
func (d *Detector) followSkipped(line int, st *Stream, s Sample, at int64) {
	name := d.lines[line]
	if at = min(at, d.present()-1); at > d.skippedLife[name] && d.mayShowLife(line, st, s) {
		if d.skippedLife == nil {
			d.skippedLife = map[string]int64{}
		}
		d.skippedLife[name] = at
	}
	if o := d.downtimeOf(line); o != nil && d.skippedLife[name] > o.UpAt {
		d.editDowntime(line).UpAt = d.skippedLife[name]
	}
}

func (d *Detector) meaningOfStream(st *Stream) *profile.Meaning {
	if id, known := d.ids[st.Metric]; known {
		return &d.metrics[id].config
	}
	d.NoteLabels(st.Metric, st.OfLabels)
	return new(d.meaning(st.Metric))
}

// mayShowLife errs towards life, since a cause that is wrongly kept hides a fault.
func (d *Detector) mayShowLife(line int, st *Stream, s Sample) bool {
	if meaning := d.meaningOfStream(st); meaning.Ignore || meaning.Measures == profile.Cause {
		return false
	}
	if s.Word != "" {
		code, isState := d.readWord(st, s.Word)
		if !isState {
			return false
		}
		s.Value = code
	}
	id, known := d.ids[st.Metric]
	switch {
	case !known:
		return true
	case st.InLabel():
		return st.odd.state.healthy && s.Value != 0
	case d.metrics[id].showsDown(s.Value):
		return false
	}
	// A dead line's counters are still polled, so levels count only where there is no link or probe.
	isLinkOrProbe := func(r ref) bool { return d.metrics[r.metric].role != noRole }
	return !d.metrics[id].isLevel() || !slices.ContainsFunc(d.index[line].refs, isLinkOrProbe)
}
