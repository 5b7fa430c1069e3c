package state

import (
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/raftlog"
)

var outboxCommands = []func() Command{func() Command { return new(SetNotices) }}

const tableNotices table = "outbox/n/" // by incident

var keyOutboxRevision = []byte("outbox/revision")

// NoticeState is where a Notice is in its life. Apart from a restore, or an end that is still owed (Notice.OpenAt), it only moves down this list.
type NoticeState string

const (
	// NoticeUnconfirmed fired at a backup, and nothing has shown its fault since the restore. It is neither sent nor ended.
	NoticeUnconfirmed NoticeState = "unconfirmed"
	NoticeFiring      NoticeState = "firing"
	// NoticeEnding is over, but its receiver may not know that yet.
	NoticeEnding NoticeState = "ending"
	// NoticeEnded has had its end delivered.
	NoticeEnded NoticeState = "ended"
)

// Notice is one alert in Alertmanager for an incident: its ticket if the severity is a warning, and otherwise its page.
// It is committed before it is first sent, so any leader can end it.
type Notice struct {
	// These make its labels, and never change.
	Name     string            `json:"name"`
	Severity incident.Severity `json:"severity"`
	Region   string            `json:"region,omitempty"`
	Node     string            `json:"node,omitempty"`
	Cause    wire.Cause        `json:"cause,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	// Number is higher than that of the incident's notice before it of the same severity. An outage's is a window.
	Number int64 `json:"number"`

	State NoticeState `json:"state"`
	From  time.Time   `json:"from"`
	Until time.Time   `json:"until,omitzero"` // set once it is ending
	// Repages is the incident's count when the notice began.
	Repages int `json:"repages,omitempty"`
	// Witnesses name the runs of Alertmanager that have had it firing. A run lasts from one start to the next.
	// Once it has ended, they name those that have outlived its end.
	Witnesses []string `json:"witnesses,omitempty"`
	// Unsent says that no Alertmanager can have had it.
	Unsent bool `json:"unsent,omitempty"`
	// Heard says that an Alertmanager has had it firing with no silence, inhibition or muted hours, so a receiver may have it open.
	Heard bool `json:"heard,omitempty"`
	// Followed says that Heard has been kept from its start. Without it, Heard may be false for a notice that has rung.
	Followed bool `json:"followed,omitempty"`
	// OpenAt has a bit for each of several routes that has heard it, and not its end. It is set only if Alertmanager has muted hours.
	OpenAt uint64 `json:"open_at,omitempty"`
	// Orphaned says that it has lost all its witnesses while it was ending.
	Orphaned bool `json:"orphaned,omitempty"`
}

// Outbox has what Alertmanager is being told.
type Outbox struct {
	// Revision counts its changes. It is 0 in a store of 0.4.0 or earlier.
	Revision uint64 `json:"revision"`
	// Notices has each incident's, oldest first.
	Notices map[incident.ID][]Notice `json:"notices"`
}

// SetNotices replaces the notices of some incidents, if the outbox still has that Revision.
type SetNotices Outbox

// Kind implements Command.
func (*SetNotices) Kind() Kind { return 1656 }

func (s *SetNotices) apply(c *change) ([]byte, error) {
	var revision uint64
	if err := load(c.tx, keyOutboxRevision, &revision); err != nil {
		return nil, err
	}
	if revision != s.Revision {
		return refuse("the outbox is at revision %d, and not %d", revision, s.Revision)
	}
	for id, notices := range s.Notices {
		if key := tableNotices.key(uint64(id)); len(notices) == 0 {
			c.tx.Delete(key)
		} else if err := c.save(key, notices); err != nil {
			return nil, err
		}
	}
	return nil, c.save(keyOutboxRevision, revision+1)
}

// OutboxRevision returns the Revision of the Outbox.
func (s *Store) OutboxRevision() (uint64, error) {
	return view(s, func(r raftlog.Reader) (revision uint64, err error) {
		err = load(r, keyOutboxRevision, &revision)
		return revision, err
	})
}

// Outbox returns all notices.
func (s *Store) Outbox() (Outbox, error) {
	return view(s, func(r raftlog.Reader) (Outbox, error) {
		outbox := Outbox{Notices: map[incident.ID][]Notice{}}
		if err := load(r, keyOutboxRevision, &outbox.Revision); err != nil {
			return outbox, err
		}
		return outbox, tableNotices.scan(r, 0, math.MaxUint64, false, func(id uint64, value []byte) (bool, error) {
			var notices []Notice
			err := decodeRow(value, &notices)
			outbox.Notices[incident.ID(id)] = notices
			return true, err
		})
	})
}
