package notify

import (
	"maps"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/state"
)

// bulletin is all that an Alertmanager should know, with the pages first. It never changes.
type bulletin struct {
	entries []entry
	index   map[labels]int32
	// raised is a watchdog's alert, and is nil in a leader's bulletin.
	raised *alert
}

// entry is a committed notice. A storm has very many, so they share the ledger's memory.
type entry struct {
	labels labels
	of     *standing // Only its id and its annotations may be read.
	notice *state.Notice
	// state is the notice's, or NoticeUnconfirmed if it is held back: it too is then neither sent nor ended.
	state state.NoticeState
}

func (e *entry) isPage() bool { return e.notice.Severity == incident.Critical }

// find returns nil for an alert that is no notice's.
func (b *bulletin) find(l labels) *entry {
	if at, known := b.index[l]; known {
		return &b.entries[at]
	}
	return nil
}

// in returns the entries of some lots.
func (b *bulletin) in(chosen *lots) (entries []*entry) {
	for at := range b.entries {
		if chosen.has(b.entries[at].labels) {
			entries = append(entries, &b.entries[at])
		}
	}
	return entries
}

// keepNotices deletes the alerts that a bulletin lacks.
func keepNotices[T any](alerts map[labels]T, b *bulletin) {
	maps.DeleteFunc(alerts, func(l labels, _ T) bool { return b.find(l) == nil })
}

// bulletin returns the notices. Those that some changes are about to set otherwise are held back.
func (l *ledger) bulletin(standings []*standing, changes map[incident.ID][]state.Notice) *bulletin {
	b, now := &bulletin{entries: make([]entry, 0, len(severities)*len(standings))}, l.Now()
	for _, severity := range severities {
		for _, s := range standings {
			notices := l.outbox.Notices[s.ID]
			planned, changing := changes[s.ID]
			for at := range notices {
				n := &notices[at]
				if n.Severity != severity || n.State == state.NoticeEnded && now.Sub(n.Until) >= lifetime {
					continue
				}
				e := entry{s.labelsOf(l.Cluster, n), s, n, n.State}
				if s.held && n.State == state.NoticeFiring || changing && !firesOn(n, planned) {
					e.state = state.NoticeUnconfirmed
				}
				b.entries = append(b.entries, e)
			}
		}
	}
	b.index = make(map[labels]int32, len(b.entries))
	for at, e := range b.entries {
		b.index[e.labels] = int32(at)
	}
	return b
}

// firesOn reports whether a notice fires, and still does among some that are planned.
func firesOn(n *state.Notice, planned []state.Notice) bool {
	return n.State == state.NoticeFiring && slices.ContainsFunc(planned, func(next state.Notice) bool {
		return next.Severity == n.Severity && next.Number == n.Number && next.State == state.NoticeFiring
	})
}
