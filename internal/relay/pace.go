package relay

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
)

// A second is one of Unix time, by the relay's clock.
type second uint32

func secondOf(unix time.Duration) second { return second(unix / time.Second) }

func (s second) since(earlier second) time.Duration {
	return time.Duration(int64(s)-int64(earlier)) * time.Second
}

// unixNow is the time since 1970.
func unixNow() time.Duration { return time.Duration(time.Now().UnixNano()) }

// These are a collector's own figures for a state that proves to be polled: see package detect.
const (
	pollBeats, stoppedPolls = 8, 3
	longestRepeat           = 15 * time.Minute
	// shortestStop allows for a poller that is held up.
	shortestStop = 10 * time.Second
)

// A pace says when a series' samples arrived. Their own dates do not, since a device may stamp a state with its last change.
type pace struct {
	born, heard second
	// since is the date of its first sample, or of the first after its last pause: see spells.go.
	since int64
	// beats counts the samples that came on its beat, and that a state which is sent on change would not have had.
	beats uint8
	// replaced says that it goes on under other labels: see replaced.go.
	replaced bool
	// beganEarlier says that it is from a journal which did not have its first sample.
	beganEarlier bool
	// heardInRun says that it has had a sample since the relay started.
	heardInRun bool
}

func (s *series) isRevivedBy(e *relayed.Entry) bool {
	return s.replaced && e.At > s.values[s.newest()].at
}

// take gives the series a sample that arrived at some Unix time.
func (s *series) take(e *relayed.Entry, arrived time.Duration) {
	before := s.step
	s.heard = secondOf(arrived)
	if s.isRevivedBy(e) {
		s.revive(s.heard)
	}
	s.begin(e.At)
	if !s.note(e, arrived) {
		return
	}
	if before > 0 && s.step > 2*before {
		s.resume(e.At-s.step, e.At, before)
	}
	switch {
	case s.step > int64(longestRepeat) && !s.measured():
		s.beats = 0
	case s.polled() && s.step > stoppedPolls*before && before > 0 && !s.repeats && !s.measured(): // It may be sent on change from now on.
		s.beats = pollBeats - 1
	case s.polled(), !s.repeats && !s.measured():
	case s.keepsStep(before):
		s.beats++
	case s.beats > 0:
		s.beats--
	}
}

func (s *series) keepsStep(before int64) bool { return max(s.step-before, before-s.step) <= s.step/8 }

// revive is for a replaced series whose labels are back in use. It may now replace its successor.
func (s *series) revive(now second) { s.replaced, s.born = false, now }

// measured reports whether its last value is one that no state has.
func (s *series) measured() bool {
	const largestCode = 1 << 16
	v := math.Float64frombits(s.values[0].bits)
	return s.Summed || v != math.Trunc(v) || math.Abs(v) > largestCode
}

func (s *series) polled() bool { return s.beats == pollBeats }

func (s *series) stopped(now second) bool { return s.polled() && s.overdue(now) }

// overdue reports whether it has missed its last polls, if it is polled.
func (s *series) overdue(now second) bool { return s.overdueSince(s.heard, now) }

func (s *series) overdueSince(heard, now second) bool {
	silence := now.since(heard)
	return silence > shortestStop && silence/stoppedPolls > time.Duration(s.step)
}

// appendPace adds a series to a recordPaces. All but the last byte are varints, most of which count from those of the series before.
func (s *series) appendPace(out []byte, before *series) []byte {
	out = binary.AppendVarint(out, int64(s.number-before.number))
	out = binary.AppendVarint(out, int64(s.born)-int64(before.born))
	out = binary.AppendVarint(out, int64(s.heard)-int64(before.heard))
	out = binary.AppendVarint(out, s.step-before.step)
	if s.replaced {
		return append(out, replacedFlag|s.beats)
	}
	return append(out, s.beats)
}

const replacedFlag = 1 << 7

// readPaces gives the series of a recordPaces their paces. It passes over those that are gone.
func readPaces(record []byte, byNumber map[uint64]*series) error {
	var number, born, heard, step int64
	for len(record) > 0 {
		for _, field := range []*int64{&number, &born, &heard, &step} {
			change, size := binary.Varint(record)
			if size <= 0 || size == len(record) {
				return relayed.ErrMalformed
			}
			*field, record = *field+change, record[size:]
		}
		if s := byNumber[uint64(number)]; s != nil {
			s.step, s.pace = step, pace{born: second(born), heard: second(heard), since: s.since, beganEarlier: s.beganEarlier, beats: record[0] &^ replacedFlag, replaced: record[0]&replacedFlag != 0}
		}
		record = record[1:]
	}
	return nil
}
