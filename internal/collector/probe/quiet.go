package probe

import "time"

// A modem that counts its answers over a period falls silent once a committee's extra pings have used them up. That looks like
// flapping, which brings more pings, and so never ends. So when silences keep coming, a member goes quiet: it sends nothing
// beyond its turns while the line answers. Pings in a silence cost such a modem nothing, so real outages are still followed.
const (
	// Turns in a committee of over mostQuietSeats are so far apart that a quiet member would miss a short outage.
	mostQuietSeats = 7
	// Losses that come between answers mean partial loss once there are scatteredLosses of them. Finding that takes extra pings.
	scatteredLosses = 4
)

// quiet is what a member remembers of the shape of a line's losses.
type quiet struct {
	returnedAt time.Duration // the end of the latest silence
	answers    int           // in a row, before the latest losses
	scattered  int           // runs of losses since then that were no silence
	until      time.Duration
}

func notQuiet() quiet { return quiet{returnedAt: longAgo, until: longAgo} }

// keepsQuiet reports whether the member is quiet at some time. One that knows of a limit already keeps within it.
func (l *line) keepsQuiet(at time.Duration) bool {
	believedUnlimited := l.measured && !l.limited
	return believedUnlimited && l.Seats <= mostQuietSeats && at < l.quiet.until
}

// noteAnswer takes an answer that follows so many lost probes in a row.
func (q *quiet) noteAnswer(at time.Duration, lost int) {
	switch {
	case lost == 0:
		q.answers++
		return
	case lost >= outageLosses && q.answers >= outageLosses:
		if at-q.returnedAt <= successiveWithin && q.scattered < scatteredLosses {
			q.until = at + rest
		}
		q.returnedAt, q.scattered = at, 0
	default:
		q.scattered++
		if q.scattered >= scatteredLosses {
			q.until = longAgo
		}
	}
	q.answers = 1
}
