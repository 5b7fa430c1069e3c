package incident

import "github.com/quorvet/quorvet/internal/model/lineset"

// On slow polls, Memory holds two polls of a line. Its stray alerts of the last hours tell one that is always a little broken from a new fault.

// These are in slots of young windows.
const (
	straysKept = 36
	onsetTakes = 4 // a new weak fault may need three polls to be sure
)

// noteStrays writes down the lines that have begun to alert, and have got no incident.
func (t *Tracker) noteStrays() {
	began := func(at int) uint64 { return t.history.failing(at) &^ t.history.alerts.word(at, 1) }
	t.diary.note(entry{topicStrays, t.window / young}, straysKept, lineset.Select(t.topology.Len(), began).In(t.free))
}

// strayed counts the slots in which a line did so, of those that are at least so old.
func (t *Tracker) strayed(line uint32, age int64) (times int) {
	for ; age <= straysKept; age++ {
		if t.diary.lines[entry{topicStrays, t.window/young - age}].Has(line) {
			times++
		}
	}
	return times
}
