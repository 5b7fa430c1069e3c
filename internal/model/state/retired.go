package state

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/quorvet/quorvet/internal/model/incident"
)

// retiredCommands are the kinds that nothing proposes any more. A stored log can
// still hold them, so each keeps its meaning.
var retiredCommands = []func() Command{
	func() Command { return new(pack) },
	func() Command { return new(stageWider) },
	func() Command { return new(trackKeepingAcks) },
	func() Command { return new(trackWithoutLate) },
	func() Command { return new(trackKeepingHandling) },
	func() Command { return new(trackWithoutOnsets) },
	func() Command { return new(trackWithoutOutages) },
	func() Command { return new(addUnlikeNote) },
	func() Command { return new(addUnlikeSilence) },
}

// pack switched to the denser records, which are now the only ones written.
type pack struct{}

func (*pack) Kind() Kind                    { return 257 }
func (*pack) apply(*change) ([]byte, error) { return nil, nil }

// stageWider is Stage under another number.
type stageWider struct{ Stage }

func (*stageWider) Kind() Kind { return 320 }

// trackWithoutOutages is a Track whose acknowledgements outlast any return of their lines, and end if their place narrows.
type trackWithoutOutages struct{ Track }

func (*trackWithoutOutages) Kind() Kind { return 1624 }

func (t *trackWithoutOutages) apply(c *change) ([]byte, error) {
	t.withoutOutages = true
	return t.Track.apply(c)
}

// trackWithoutOnsets is a Track that does not say when its lines' trouble began.
type trackWithoutOnsets struct{ Track }

func (*trackWithoutOnsets) Kind() Kind { return 896 }

func (t *trackWithoutOnsets) apply(c *change) ([]byte, error) {
	t.withoutOnsets = true
	return t.Track.apply(c)
}

// trackKeepingHandling is a Track that may withdraw an acknowledgement, but changes no reason, evidence or notes.
type trackKeepingHandling struct{ Track }

func (*trackKeepingHandling) Kind() Kind { return 576 }

func (t *trackKeepingHandling) apply(c *change) ([]byte, error) {
	t.keepsHandling, t.withoutOnsets = true, true
	return t.Track.apply(c)
}

// trackWithoutLate is a Track from before there were late alerts.
type trackWithoutLate struct{ trackKeepingHandling }

func (*trackWithoutLate) Kind() Kind { return 288 }

// trackKeepingAcks is a Track that withdraws no acknowledgement.
type trackKeepingAcks struct{ Track }

func (*trackKeepingAcks) Kind() Kind { return 32 }

func (t *trackKeepingAcks) apply(c *change) ([]byte, error) {
	t.keepsAcks, t.keepsHandling, t.withoutOnsets = true, true, true
	return t.Track.apply(c)
}

// addUnlikeNote is an AddNote that takes any recent note with the same words for a repeat.
type addUnlikeNote struct{ AddNote }

func (*addUnlikeNote) Kind() Kind { return 35 }

func (a *addUnlikeNote) apply(c *change) ([]byte, error) {
	return a.add(c, func(notes []incident.Note) bool { return slices.ContainsFunc(notes, a.repeats) })
}

// addUnlikeSilence is an AddSilence that takes one with nearly the same times for a repeat.
type addUnlikeSilence struct {
	Silence incident.Silence `json:"silence"`
}

func (*addUnlikeSilence) Kind() Kind { return 36 }

func (a *addUnlikeSilence) apply(c *change) ([]byte, error) {
	s := a.Silence
	if err := checkSilence(s); err != nil {
		return nil, err
	}
	all, err := rows[incident.Silence](c.tx, tableSilences, 0, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	for _, other := range all {
		alike := other.Created.By == s.Created.By && other.Place == s.Place && other.Reason == s.Reason &&
			s.From.Sub(other.From).Abs() <= leeway(s) && s.Until.Sub(other.Until).Abs() <= leeway(s)
		if alike && (other.Lifted == nil || !c.guarded && !other.Lifted.At.Before(s.Created.At)) {
			return json.Marshal(other)
		}
	}
	if err := c.newSilence(&s); err != nil {
		return nil, err
	}
	return json.Marshal(s)
}
