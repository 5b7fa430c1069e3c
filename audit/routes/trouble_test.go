package routes

import (
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/quorvet/quorvet/audit/simcluster"
	"github.com/quorvet/quorvet/audit/simnet"
	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A trouble befalls a site. It has one at a time, besides edits and moves.
type trouble struct {
	what  string
	lasts time.Duration
	costs cost
	end   func()
}

// A cost is what the manual lets a trouble do to the verdicts: see bounds_test.go.
type cost uint8

const (
	// interrupts says that most members of a committee are without samples meanwhile.
	interrupts cost = 1 << iota
	// unsettles says that some member is new to its lines afterwards, or has missed what they did.
	unsettles
)

// A moment is what befell a site in one window.
type moment struct {
	happened []string
	costs    cost
	// unsettlings counts the troubles and moves of that cost that began.
	unsettlings int
}

// rest is how long a site is left alone after a trouble, so that one member's does not add up with another's.
const rest = 4 * window

// disturb draws troubles from the start of the first window that is played, and returns those. If gentle is set, none has a cost.
func (s *site) disturb(random *rand.Rand, gentle bool) []moment {
	moments, began := make([]moment, playedWindows), time.Now()
	var present *trouble
	var until time.Time
	for hasSpare := false; ; time.Sleep(time.Second) {
		w := int(time.Since(began) / window)
		if w >= playedWindows-quietWindows && present == nil {
			break
		}
		now := &moments[w]
		switch draw := random.IntN(300); {
		case w >= playedWindows-quietWindows:
		case draw < 6:
			hasSpare = !hasSpare
			now.happened = append(now.happened, s.edit(random, hasSpare))
		case draw == 6 && !gentle:
			now.happened, now.costs = append(now.happened, s.move()), now.costs|unsettles
			now.unsettlings++
		case draw < 20 && present == nil && time.Since(until) > rest:
			present = new(s.drawTrouble(random, gentle))
			if present.costs&unsettles != 0 {
				now.unsettlings++
			}
			until = time.Now().Add(present.lasts)
			now.happened = append(now.happened, fmt.Sprintf("%s at %d s for %v", present.what, time.Now().Unix()%10, present.lasts))
		}
		if present == nil {
			continue
		}
		for i := w; i <= min(int(time.Since(began)/window), playedWindows-1); i++ { // To stop a program takes time.
			moments[i].costs |= present.costs
		}
		if !time.Now().Before(until) || w >= playedWindows-quietWindows {
			present.end()
			present = nil
		}
	}
	return moments
}

// lengths has an instant, some times that a relay's queue covers, and one that it does not.
var lengths = []time.Duration{0, 0, 3 * time.Second, 15 * time.Second, 40 * time.Second, 2 * time.Minute}

// drawTrouble begins one.
func (s *site) drawTrouble(random *rand.Rand, gentle bool) trouble {
	lasts, member, source := pick(random, lengths...), pick(random, s.CollectorNames()...), broker
	if !s.kafka {
		source = pick(random, s.relays...)
	}
	draw := random.IntN(8)
	if gentle {
		draw = random.IntN(5)
	}
	if gentle && draw != 2 {
		lasts = 0
	}
	var ofMember, ofSource cost
	if lasts > 0 {
		ofMember, ofSource = unsettles, unsettles
	}
	if lasts > 0 && len(s.relays) <= 1 {
		ofSource |= interrupts
	}
	cut := func(some, others []string) func() { return s.Network.Cut(simnet.Between(some, others)) }
	restart := func(names ...string) func() {
		for _, name := range names {
			s.stop(name)
		}
		return func() {
			for _, name := range names {
				s.start(name)
			}
		}
	}
	switch {
	case draw < 2 && !s.kafka:
		return trouble{source + " restarts", lasts, ofSource, restart(source)}
	case draw == 2 && !s.kafka:
		return trouble{source + " is cut from the cluster", lasts, 0, cut([]string{source}, simcluster.Hosts(0))}
	case draw == 2:
		return trouble{"nothing happens", 0, 0, func() {}}
	case draw < 4:
		return trouble{source + " is cut from the collectors", lasts, ofSource, cut([]string{source}, s.CollectorNames())}
	case draw == 4:
		return trouble{member + " is cut from " + source, lasts, ofMember, cut([]string{source}, []string{member})}
	case draw == 5:
		return trouble{member + " restarts", lasts, unsettles, restart(member)}
	case draw == 6:
		return trouble{"all collectors restart", lasts, interrupts | unsettles, restart(s.CollectorNames()...)}
	}
	end := restart(member)
	must.Do(os.RemoveAll(s.data(member)))
	return trouble{member + " loses its disk", lasts, unsettles, end}
}

// edit adds a line that is never polled, or retires it. That ends the connections to a relay.
func (s *site) edit(random *rand.Rand, adds bool) string {
	edit := client.InventoryEdit{Retire: []string{"spare"}, AcceptRisks: true}
	if adds {
		edit.Put, edit.Retire = client.LinePuts{{Line: "spare", Node: new(pick(random, nodes...))}}, nil
	}
	_, err := s.operator.EditInventory(s.t.Context(), edit)
	must.Do(err)
	return "an edit"
}

// move draws every seat again, so that lines go to members that have never been sent their states.
func (s *site) move() string {
	_, err := s.operator.Change(s.t.Context(), client.ChangeRequest{Rotate: true, Trust: true, AcceptRisks: true, WarmUpMS: (3 * window).Milliseconds()})
	if err != nil {
		return "no move: " + err.Error()
	}
	return "a move"
}
