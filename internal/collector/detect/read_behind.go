package detect

// A feed that is short of processor time falls behind: a window then gets only samples of earlier ones. They are tested, so that no fault is lost.
// But they cannot show that a fault still stands. So once it has alerted, its line is blind in such windows.
//
// A feed that is always late has nothing better to give. Its verdicts stand for the present, as those of slow polls do.

const (
	// A fault alerts in firstAlerts windows however late its samples are. The members of a committee are late by different times, and most must alert at once.
	firstAlerts = 2
	// A feed is taken to be always late after lateByHabit late windows in a row.
	lateByHabit = 12
)

// timeliness follows whether a series' samples come in their own windows. It is not saved, so a feed that is late from a restart on is late by habit.
type timeliness struct {
	// patience counts down the late windows since one that was not.
	patience uint8
	// outdated says that its alert rests on late samples alone, and is no news.
	outdated bool
}

// noteTimeliness follows the test of a window's samples.
func (s *series) noteTimeliness(at *moment) {
	t := &s.timely
	if onTime := s.Reader.LastTime >= at.start; onTime {
		*t = timeliness{patience: lateByHabit}
		return
	}
	polledOften := !s.Paced && 4*s.Reader.Interval < 3*float32(at.length)
	hasAlerted := s.HeldSince != 0 && at.start >= s.HeldSince+firstAlerts*at.length
	t.outdated = t.patience > 0 && polledOften && hasAlerted
	t.patience = max(t.patience, 1) - 1
}
