package wire

// A Cause is why a line is down, by its equipment's own word. The zero value is that none is known.
type Cause string

const (
	PowerLost  Cause = "power"  // it was switched off, or its power has failed
	SignalLost Cause = "signal" // the other end has stopped hearing it, with no warning
	// CauseAwaited says that the poll which can bring the cause is yet to come.
	CauseAwaited Cause = "awaited"
	// HungUp is never sent. It is what a committee's answers come to if most of them are SessionEnded.
	HungUp Cause = "hangup"
	// CauseUnanswered is never sent either. The members that did not answer in time could have said that it is awaited.
	CauseUnanswered Cause = "unanswered"
)

// NoPower is the metric in the reason of a collector that calls a line off.
const NoPower = "no power"

// SessionEnded takes its place if only the end of the line's session says so.
const SessionEnded = "hung up"

// NoVerdict is the metric in the reason of a collector that is blind on a line, and awaits its cause.
const NoVerdict = "no verdict"

// PowerSubject goes before a line's name in a question whether it had lost its power by some window, even if it still alerted then.
// The answer is NoPower, or no reason. No line's name has a control character.
const PowerSubject = "\x02"

// PollSubject goes before a line's name in a question whether a collector has a verdict or a cause for it now.
// The answer is Polled, whose value is the seconds between the line's polls, or no reason.
const (
	PollSubject = "\x04"
	Polled      = "polled"
)

func (c Cause) known() bool { return c == "" || c == PowerLost || c == SignalLost || c == CauseAwaited }
