package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/model/incident"
	"github.com/quorvet/quorvet/internal/model/lineset"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/raftlog"
)

// movesRow is how many line ids share a row of tableMoves. One line's past is then a short scan, and a large edit few rows.
const movesRow = 4096

// AddMoves also commits the moves that took effect in the Track's window. It uses them up. Call it once at most, and after AddMeasured.
func (t *Track) AddMoves(moves []incident.Move) {
	for len(moves) > 0 {
		row, data := moves[0].First/movesRow, []byte(nil)
		for len(moves) > 0 && moves[0].First/movesRow == row {
			m := &moves[0]
			count := min(m.Count, movesRow-m.First%movesRow)
			for _, n := range []uint64{uint64(m.First % movesRow), uint64(count), uint64(m.From), uint64(m.Holder)} {
				data = binary.AppendUvarint(data, n)
			}
			m.First, m.Count = m.First+count, m.Count-count
			if m.Count == 0 {
				moves = moves[1:]
			}
		}
		t.Moves, t.lines = append(t.Moves, movedRow{row, len(data)}), append(t.lines, data...)
	}
}

// movedRow locates a row of tableMoves. A Track's binary part ends with them.
type movedRow struct {
	Row   uint32 `json:"row"`
	Bytes int    `json:"bytes"`
}

// movedRows returns those rows.
func (t *Track) movedRows() (rows [][]byte, err error) {
	rest := t.lines
	for _, m := range slices.Backward(t.Moves) {
		if m.Bytes < 0 || m.Bytes > len(rest) {
			return nil, errors.New("its moves are cut short")
		}
		rows, rest = append(rows, rest[len(rest)-m.Bytes:]), rest[:len(rest)-m.Bytes]
	}
	slices.Reverse(rows)
	return rows, nil
}

func (t *Track) saveMoves(c *change, rows [][]byte) {
	for n, m := range t.Moves {
		c.tx.Set(tableMoves.key(uint64(m.Row), uint64(t.Window)), append([]byte{valueVersion}, rows[n]...))
	}
}

// expireMoves drops those before a time, unless an incident that is kept is older.
func (c *change) expireMoves(before time.Time) error {
	err := tableIncidents.scan(c.tx, 0, math.MaxUint64, false, func(_ uint64, row []byte) (bool, error) {
		var oldest incident.Incident
		err := decodeRow(row, &oldest)
		if opened := cmp.Or(oldest.First, oldest.Opened); opened.Before(before) {
			before = opened
		}
		return false, err
	})
	var expired [][]byte
	for row, more := uint64(0), true; more && err == nil; { // Each scan ends at a move that is kept, and the next skips the rest of its row.
		more = false
		err = c.tx.Scan(tableMoves.key(row), tableMoves.key(math.MaxUint64), false, func(key, _ []byte) bool {
			numbers := key[len(tableMoves):]
			if window := int64(binary.BigEndian.Uint64(numbers[8:])); c.head.Schedule.End(window).Before(before) {
				expired = append(expired, slices.Clone(key))
				return true
			}
			row, more = binary.BigEndian.Uint64(numbers)+1, true
			return false
		})
	}
	for _, key := range expired {
		c.tx.Delete(key)
	}
	return err
}

// datedMove has the first window in which its lines were elsewhere.
type datedMove struct {
	incident.Move
	window int64
}

// readMoves returns a row's, oldest first.
func readMoves(r raftlog.Reader, row uint32) (moves []datedMove, err error) {
	err = tableMoves.scan(r, uint64(row), uint64(row)+1, false, func(window uint64, data []byte) (bool, error) {
		if len(data) == 0 || data[0] != valueVersion {
			return false, errIncidentFormat
		}
		for data = data[1:]; len(data) > 0; {
			var numbers [4]uint64
			for at := range numbers {
				n, size := binary.Uvarint(data)
				if size <= 0 {
					return false, errIncidentFormat
				}
				numbers[at], data = n, data[size:]
			}
			m := incident.Move{First: row*movesRow + uint32(numbers[0]), Count: uint32(numbers[1]), From: uint32(numbers[2]), Holder: incident.ID(numbers[3])}
			moves = append(moves, datedMove{m, int64(window)})
		}
		return true, nil
	})
	return moves, err
}

// atlas finds where incidents happened, in one consistent read.
type atlas struct {
	raftlog.Reader
	head *Head
	rows map[uint32][]datedMove // those that have been read
}

// atlas takes the head after the read has begun, so its inventory has every place that the read can name.
func (s *Store) atlas(r raftlog.Reader) *atlas { return &atlas{r, s.Head(), map[uint32][]datedMove{}} }

// movesAmong visits, for each of some lines, its moves after a window, oldest first.
func (a *atlas) movesAmong(lines lineset.Set, after int64, visit func(line uint32, m datedMove)) (err error) {
	for _, part := range lines.Ranges(movesRow) {
		row := part.First() / movesRow
		if _, read := a.rows[row]; !read {
			if a.rows[row], err = readMoves(a, row); err != nil {
				return err
			}
		}
		for _, m := range a.rows[row] {
			for line := m.First; m.window > after && m.Has(line); line++ {
				if part.Has(line) {
					visit(line, m)
				}
			}
		}
	}
	return nil
}

// whereabouts puts each line that an incident has had at the place from which it was first moved, after it had left the incident.
func (a *atlas) whereabouts(i *incident.Incident, ever lineset.Set) (incident.Whereabouts, error) {
	w, opened := incident.Whereabouts{Inventory: a.head.Current.Inventory}, a.head.Schedule.At(cmp.Or(i.First, i.Opened))-1
	moved := lineset.Bitmap(nil)
	err := a.movesAmong(ever, opened, func(line uint32, _ datedMove) {
		if moved == nil {
			moved = lineset.NewBitmap(w.Len())
		}
		moved.Add(line)
	})
	if moved == nil || err != nil {
		return w, err
	}
	members, membersErr := readLines(a, tableMembers, i.ID)
	left := ever.In(moved.Word).Without(members)
	cohorts, err := readCohorts(a, i.ID, left, true, opened)
	const stayed = math.MaxUint32
	lines := left.IDs()
	from, positions := slices.Repeat([]uint32{stayed}, len(lines)), left.Bitmap().Positions()
	for _, cohort := range cohorts {
		err = errors.Join(err, a.movesAmong(cohort.Lines, max(opened, cohort.Onset), func(line uint32, m datedMove) {
			switch at := positions.Of(line); {
			case m.Holder == i.ID:
				from[at] = stayed
			case from[at] == stayed:
				from[at] = m.From
			}
		}))
	}
	for at, line := range lines {
		if from[at] != stayed {
			w.Moved, w.From = append(w.Moved, line), append(w.From, from[at])
		}
	}
	return w, errors.Join(membersErr, err)
}

// IncidentWhereabouts returns where some of an incident's lines were while it held them.
func (s *Store) IncidentWhereabouts(i *incident.Incident, lines lineset.Set) (incident.Whereabouts, error) {
	return view(s, func(r raftlog.Reader) (incident.Whereabouts, error) { return s.atlas(r).whereabouts(i, lines) })
}

// LineMove says that a line was at another place from a window on.
type LineMove struct {
	Window   int64
	From, To topology.Place
}

// LineMoves returns those that are kept of a line, given its Namesakes, oldest first.
func (s *Store) LineMoves(ids []uint32) ([]LineMove, error) {
	return view(s, func(r raftlog.Reader) (moves []LineMove, err error) {
		a := s.atlas(r)
		lines := a.head.Current.Inventory
		for _, id := range slices.Sorted(slices.Values(ids)) {
			first := len(moves)
			err = errors.Join(err, a.movesAmong(lineset.SetOf(id), 0, func(_ uint32, m datedMove) {
				if len(moves) > first {
					moves[len(moves)-1].To = lines.PlaceAt(m.From)
				}
				moves = append(moves, LineMove{m.window, lines.PlaceAt(m.From), lines.Place(id)})
			}))
		}
		return moves, err
	})
}
