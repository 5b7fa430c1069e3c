package state

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/raftlog"
)

const streamEvents raftlog.Stream = 16 // by sequence number

var (
	keyTracked       = []byte("incident/tracked")       // the last window whose changes are committed
	keyTrackedLate   = []byte("incident/tracked-late")  // the same, for Head.LateSeq
	keyTrackedMutes  = []byte("incident/tracked-mutes") // how many Tracks have had a Mute
	keyUsual         = []byte("incident/usual")         // the tracker's usual rates, as of keyTracked
	keyIncidentCount = []byte("incident/count")
	keyEventCount    = []byte("incident/event-count")
	keySilenceCount  = []byte("incident/silence-count")
)

// table is a prefix of keys, which go on with big-endian numbers.
type table string

const (
	tableIncidents table = "incident/i/" // by id
	tableMembers   table = "incident/m/" // by id: the lines affected now
	tableEver      table = "incident/a/" // by id: all lines ever affected
	tableOnlyBlind table = "incident/b/" // by id: written up to 0.4.0, and no longer read
	tableOnsets    table = "incident/o/" // by id and window: the lines that joined it with that onset
	tableEvidence  table = "incident/v/" // by id
	tableFormer    table = "incident/f/" // by id and window: the evidence with which it opened, once it has relapsed
	tableHistory   table = "incident/h/" // by id and sequence number: its events, which outlive the stream's
	tableLive      table = "incident/l/" // by id; an index
	tableEnded     table = "incident/e/" // by the millisecond of its ClosedAt and id; an index
	tableSilences  table = "incident/s/" // by id
	tableMeasured  table = "incident/j/" // by the first of measuredRow line ids: those that have ever had a verdict
	tableMoves     table = "incident/p/" // by line id over movesRow, and window: the lines that were moved
	tableSightings table = "incident/y/" // by topic and slot
)

func (t table) key(numbers ...uint64) []byte {
	key := []byte(t)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// scan visits the rows whose first number is in [from, to), giving each row's
// last number. It stops when visit returns false or an error.
func (t table) scan(r raftlog.Reader, from, to uint64, reverse bool, visit func(last uint64, value []byte) (bool, error)) (err error) {
	scanErr := r.Scan(t.key(from), t.key(to), reverse, func(key, value []byte) (more bool) {
		more, err = visit(binary.BigEndian.Uint64(key[len(key)-8:]), value)
		return more && err == nil
	})
	return errors.Join(scanErr, err)
}

// rows decodes the values that scan would visit.
func rows[T any](r raftlog.Reader, t table, from, to uint64) (all []T, err error) {
	err = t.scan(r, from, to, false, func(_ uint64, value []byte) (bool, error) {
		var row T
		err := decodeRow(value, &row)
		all = append(all, row)
		return true, err
	})
	return all, err
}

func decodeRow(data []byte, value any) error {
	if len(data) == 0 || data[0] != valueVersion {
		return errIncidentFormat
	}
	return json.Unmarshal(data[1:], value)
}

var errIncidentFormat = errors.New("an incident is stored in an unknown format: run a newer quorvet")

// indexKey returns the incident's row in tableLive or tableEnded.
func indexKey(i *incident.Incident) []byte {
	if i.State.Live() {
		return tableLive.key(uint64(i.ID))
	}
	return tableEnded.key(uint64(i.ClosedAt().UnixMilli()), uint64(i.ID))
}

func (c *change) appendEvent(event incident.Event) (err error) {
	if event.Seq, err = c.count(keyEventCount); err != nil {
		return err
	}
	text, err := json.Marshal(event)
	if err != nil {
		return err
	}
	value := append([]byte{valueVersion}, text...)
	c.tx.Append(streamEvents, event.Seq, value)
	if event.Incident != 0 {
		c.journal.News++
		c.tx.Set(tableHistory.key(uint64(event.Incident), event.Seq), value)
	}
	return nil
}

// incident returns a Refusal if there is none.
func (c *change) incident(id incident.ID) (*incident.Incident, error) {
	i, err := readIncident(c.tx, id)
	if errors.Is(err, ErrNoIncident) {
		return nil, Refusal(fmt.Sprintf("there is no incident %d", id))
	}
	return i, err
}

func readIncident(r raftlog.Reader, id incident.ID) (*incident.Incident, error) {
	var i incident.Incident
	if err := load(r, tableIncidents.key(uint64(id)), &i); err != nil {
		return nil, err
	}
	if i.ID == 0 {
		return nil, ErrNoIncident
	}
	return &i, nil
}
