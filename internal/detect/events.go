package detect

import "math"

// rareCounts marks a sparse series of counts that are mostly zero.
func (s *series) rareCounts() bool { return s.sparse() && s.mostlyZero() }

// rareErrors marks those of which even one that stays is a fault. Others, such as calls, may only be waking for the day.
func (s *series) rareErrors() bool { return s.rareCounts() && s.Errors }

// eventful marks a sparse series whose noise is rare events. A fault makes those
// common, and may still spare a window: of ten pings, two get through.
func (s *series) eventful() bool { return s.rareErrors() || s.sparse() && s.Flag }

// far returns the score at which an episode starts. A sparse series' one lost probe scores only 3.
func (s *series) far() float32 {
	if s.rareErrors() {
		return farScore / 3
	}
	return farScore
}

// frozen reports whether the baseline is kept from learning. A run of events may
// take some windows to alert, and would soon pass for the usual level.
func (s *series) frozen() bool {
	if s.Held || !s.eventful() || s.Age < WarmUp {
		return s.Held
	}
	if s.Flag {
		return !s.calm()
	}
	e := &s.Tracks[high].Episode
	return e.Length > brief && !e.Busy
}

// eventSize is the usual size of a mostly-zero series' other values. It puts a
// line whose harmless bursts are in the thousands on a par with the rest.
type eventSize struct {
	LogMean, Count float32
	// Last is the log size in the previous window, which may yet prove to be the start of a fault.
	Last    float32
	Waiting bool
}

func (e *eventSize) learn(r *reading, calm bool) {
	if e.Waiting && calm {
		e.add(e.Last)
	}
	worst := r.sorted[len(r.sorted)-1]
	if e.Waiting = calm && worst > 0; e.Waiting {
		e.Last = float32(math.Log(worst))
	}
}

func (e *eventSize) add(logSize float32) {
	e.Count = min(e.Count+1, 32)
	e.LogMean += (logSize - e.LogMean) / e.Count
}

// known reports whether there have been enough events to tell their size.
func (e *eventSize) known() bool { return e.Count >= 3 }

// unit is well under the usual size, so that small counts are compared as they are.
func (e *eventSize) unit() float64 {
	if e.Count == 0 {
		return 0
	}
	return math.Exp(float64(e.LogMean)) / 16
}
