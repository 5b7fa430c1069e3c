package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/sim/chance"
	"github.com/quorvet/quorvet/internal/sim/liar"
	"github.com/quorvet/quorvet/internal/sim/world"
)

// An Ailment is what is wrong with an honest collector, for the whole run.
type Ailment uint8

// The ailments.
const (
	Sound Ailment = iota
	// Lagging is late in every window.
	Lagging
	// Hung stays connected, and never reports.
	Hung
	// BadUplink sees every line as faulty, since the fault is on its own side.
	BadUplink
)

// A lagging collector's delay lies between these, evenly on a log scale.
const (
	leastLag = 100 * time.Millisecond
	mostLag  = 9 * time.Second
)

func (s Scenario) checkCollectors() error {
	for name, share := range map[string]float64{
		"liars": s.Liars, "lagging collectors": s.Lagging, "hung collectors": s.Hung, "bad uplinks": s.BadUplinks, "lost collectors": s.Lose,
		"late committees": s.LateCommittees,
	} {
		if !(share >= 0 && share <= 1) {
			return fmt.Errorf("the share of %s must be from 0 to 1, not %g", name, share)
		}
	}
	if s.LoseSite < 0 || s.LoseFor < 1 || s.LoseEvery <= s.LoseFor {
		return errors.New("a loss must last at least one window and end before the next, and the number of sites cannot be negative")
	}
	return nil
}

func (s Scenario) key(label string) chance.Key { return chance.Key(s.Seed).Named(label) }

// afflict deals the ailments to honest collectors. A bad uplink reports what a
// liar would, so it never goes where it would make the wrong half of a committee.
func (s *Stage) afflict() []Ailment {
	ailments, key := make([]Ailment, len(s.Epoch.Collectors)), s.key("ailments")
	candidates := s.Lying.Honest(ByHost(s.Epoch))
	slices.SortFunc(candidates, func(a, b uint32) int { return cmp.Compare(key.At(uint64(a)), key.At(uint64(b))) })
	fits := func(id uint32) bool {
		committee, _, seated := s.Epoch.Seat(id)
		if !seated {
			return true
		}
		members := s.Epoch.Committees[committee].Members
		right := slices.DeleteFunc(s.Lying.Honest(members), func(other uint32) bool { return other == id || ailments[other] == BadUplink })
		return 2*len(right) > len(members)
	}
	for ailment, share := range [...]float64{Lagging: s.Lagging, Hung: s.Hung, BadUplink: s.BadUplinks} {
		left := math.Round(share * float64(len(ailments)))
		for _, id := range candidates {
			if left > 0 && ailments[id] == Sound && (Ailment(ailment) != BadUplink || fits(id)) {
				ailments[id], left = Ailment(ailment), left-1
			}
		}
	}
	return ailments
}

// Ailment returns what is wrong with a collector.
func (s *Stage) Ailment(collector uint32) Ailment { return s.ailments[collector] }

// Loses reports whether the scenario has losses of collectors.
func (s Scenario) Loses() bool { return s.Lose > 0 || s.LoseSite > 0 || s.LoseRegion }

// InLoss reports whether some collectors are lost at a window's close.
func (s Scenario) InLoss(window int64) bool {
	return s.Loses() && window%int64(s.LoseEvery) < int64(s.LoseFor)
}

// Lost reports whether a collector is lost at a window's close. Each loss has other victims.
func (s *Stage) Lost(window int64, collector uint32) bool {
	if !s.InLoss(window) {
		return false
	}
	key, place := s.key("lost").At(uint64(window/int64(s.LoseEvery))), s.places[collector]
	if s.LoseRegion {
		return s.Epoch.Collectors[collector].Region == s.Epoch.Collectors[s.regions[key.Below(len(s.regions))][0]].Region
	}
	if s.LoseSite > 0 {
		return place.site(s.LoseSite) == key.Below(s.LoseSite)
	}
	return key.At(uint64(place.host)).Uniform() < s.Lose
}

// Delay returns how long after a window's close an honest collector sends its report.
func (s *Stage) Delay(window int64, collector uint32) time.Duration {
	delay := s.World.Delay(window, collector)
	if s.Ailment(collector) == Lagging {
		delay = max(delay, lag(s.key("lag").At(uint64(window)).At(uint64(collector))))
	}
	if committee, _, seated := s.Epoch.Seat(collector); seated && s.LateCommittees > 0 {
		if key := s.key("late committees").At(uint64(window)).At(uint64(committee)); key.Uniform() < s.LateCommittees {
			delay = max(delay, lag(key.At(0)))
		}
	}
	return delay
}

func lag(key chance.Key) time.Duration {
	return time.Duration(float64(leastLag) * math.Pow(float64(mostLag/leastLag), key.Uniform()))
}

// Move returns what a collector does in a window of its committee, unless it runs the collector's test.
func (s *Stage) Move(c *world.Committee, collector uint32) liar.Move {
	switch window, ailment := c.Window.Number, s.Ailment(collector); {
	case ailment == Hung || s.Lost(window, collector):
		return liar.Move{}
	case s.Lying.Has(collector):
		return s.Gang.Play(c, collector)
	case ailment == BadUplink:
		return liar.Move{Report: liar.FloodAll(c), Delay: s.Delay(window, collector)}
	default:
		return liar.Move{Report: c.Honest(collector), Delay: s.Delay(window, collector)}
	}
}

// sentWithin reports whether an honest collector is sure to send a window's report, over open links, within a time of the close.
func (s *Stage) sentWithin(window int64, collector uint32, limit time.Duration) bool {
	delay := s.Delay(window, collector)
	if s.Ailment(collector) == Hung || delay > limit {
		return false
	}
	// A loss begins a little before a close, and its collectors get a window to link again.
	length := s.Schedule.Window
	for other := window - 1; other <= window+int64((delay+length/10)/length); other++ {
		if s.Lost(other, collector) {
			return false
		}
	}
	return true
}
