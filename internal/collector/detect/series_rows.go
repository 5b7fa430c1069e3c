package detect

import (
	"slices"

	"github.com/quorvet/quorvet/internal/collector/stream"
)

// An interface that is made anew, as at a PPPoE redial, keeps its name and gets another ifIndex. Some agents go on sending
// its old row too, as down. So of the rows with one name, only those that are up can be interfaces of their own,
// and one that is up takes the place of one that is down. The link's state decides, and the interface's other metrics follow it.

// rowMove returns what becomes of a rival with some value, given what its timing alone suggests.
func (d *Detector) rowMove(st *Stream, value float64, timed stream.Move) stream.Move {
	m, o := d.bound(st.ref)
	if !st.id.IsAnotherRow(*o.Source.Identity) {
		return timed
	}
	rivalUp, sourceUp := m.failure(value) == 0, m.failure(o.Source.Newest.Value) == 0
	if m.role != linkState {
		rows := d.linkRows(o.Line, st.id)
		if len(rows) == 0 {
			return timed
		}
		rivalUp, sourceUp = slices.Contains(rows, st.id.Row()), slices.Contains(rows, o.Source.Row())
	}
	switch {
	case rivalUp && !sourceUp:
		return stream.TakeOver
	case !rivalUp && timed == stream.Split:
		st.odd.rival = stream.Rival{}
		return stream.Wait
	}
	return timed
}

// linkRows returns the rows that feed the link states of a stream's interface.
func (d *Detector) linkRows(line int32, id *stream.Identity) (rows []string) {
	for _, r := range d.index[line].refs {
		if m, o := d.bound(r); m.role == linkState && o.Source.Row() != "" && id.Part.Fit(string(o.Source.Part)) {
			rows = append(rows, o.Source.Row())
		}
	}
	return rows
}
