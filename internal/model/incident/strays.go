package incident

import "github.com/quorvet/quorvet/internal/model/lineset"

// On slow polls, Memory holds two polls of a line. Its stray alerts of the last hours tell one that is always a little broken from a new fault.

// These are in slots of young windows.
const (
	straysKept = 36
	onsetTakes = 4 // a new weak fault may need three polls to be sure
)

// noteStrays writes down the lines that have begun to alert, and have got no incident.
// Apart from those it notes the clear faults that have gone to a summary, so that one which keeps returning stays there.
func (t *Tracker) noteStrays() {
	began := func(at int) uint64 { return t.history.failing(at) &^ t.history.alerts.word(at, 1) }
	t.diary.note(entry{topicStrays, t.window / young}, straysKept, lineset.Select(t.topology.Len(), began).In(t.free))
	for _, c := range t.cases {
		if c.Kind == Fault && c.Scattered {
			for _, p := range c.parts(t.window-1, began) {
				t.diary.note(entry{topicRepeats, t.window / young}, straysKept, p.Lines.In(t.history.clear.Word))
			}
		}
	}
}

// strayed counts the slots of a topic that have a line, of those that are at least so old.
func (t *Tracker) strayed(topic Topic, line uint32, age int64) (times int) {
	for ; age <= straysKept; age++ {
		if t.diary.lines[entry{topic, t.window/young - age}].Has(line) {
			times++
		}
	}
	return times
}
