package collector

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
)

// A member is one of a committee's collectors, with a poller of its own that reads the link of L0 every 2 s.
type member struct {
	*bench
	data string
	// Its feed is lag seconds behind from the story's second -10 on.
	lag int
	// It is off from one second until another, and its poller keeps what it cannot write.
	offFrom, offUntil int
	crashes           bool
	// Its poller alone finds the link down from one second until another.
	aloneFrom, aloneUntil int

	waiting []polledRow
	earlier []wire.Report // of its last run
}

type polledRow struct {
	second int
	text   string
}

func (m *member) play(t *testing.T, a *wire.Assignment, second int, down bool) {
	switch off := m.offFrom < m.offUntil; {
	case off && second == m.offFrom:
		if synctest.Wait(); m.crashes {
			m.data = copyOf(t, m.data)
		}
		m.stop()
		m.earlier = m.sent()
	case off && second == m.offUntil:
		m.bench = newBench(t, m.data, a)
	}
	if second%2 == 0 {
		down = down || m.aloneFrom <= second && second < m.aloneUntil
		m.waiting = append(m.waiting, polledRow{second, fmt.Sprintf("port,line=L0 oper_status=%d %d\n", pick(down, 2, 1), time.Now().UnixMilli())})
	}
	if m.offFrom <= second && second < m.offUntil {
		return
	}
	var due strings.Builder
	for len(m.waiting) > 0 && (second < -10 || m.waiting[0].second+m.lag <= second) {
		due.WriteString(m.waiting[0].text)
		m.waiting = m.waiting[1:]
	}
	if due.Len() > 0 {
		m.write("%s", due.String())
	}
}

// alertingWindows plays a cluster in which L0 is down for some seconds, and returns the windows in which two members call it faulty.
// Second 0 is the first of window 0.
func alertingWindows(t *testing.T, members []*member, downFrom, downUntil int) (alerting []int64) {
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 1))
		for _, m := range members {
			m.bench = newBench(t, m.data, a)
		}
		start := time.Now().Truncate(window).Add(6 * window)
		for second := -50; second < 150; second++ {
			time.Sleep(time.Until(start.Add(time.Duration(second)*time.Second + 50*time.Millisecond)))
			votes := map[int64]int{}
			for _, m := range members {
				m.play(t, a, second, downFrom <= second && second < downUntil)
				voted := map[int64]bool{}
				for _, r := range slices.Concat(m.earlier, m.sent()) {
					if story([]wire.Report{r}, 0) == "A" && !voted[r.Window] {
						votes[r.Window-a.Schedule().At(start)]++
					}
					voted[r.Window] = true
				}
			}
			for w, count := range votes {
				if count >= 2 && !slices.Contains(alerting, w) {
					alerting = append(alerting, w)
				}
			}
			for _, m := range members {
				m.tell(troubleOf(pick(len(alerting) > 0, []uint32{0}, nil), nil))
			}
		}
	})
	slices.Sort(alerting)
	return alerting
}

func TestAShortFaultAlertsHoweverLateEachMemberGetsIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 77))
		members := []*member{{lag: 10 + random.IntN(46)}, {lag: 10 + random.IntN(46)}, {lag: random.IntN(56)}}
		downFrom := random.IntN(10)
		downUntil := downFrom + 2 + random.IntN(20)
		if random.IntN(3) == 0 {
			members = members[:2]
		}
		longest := slices.MaxFunc(members, func(a, b *member) int { return a.lag - b.lag }).lag
		if got := alertingWindows(t, members, downFrom, downUntil); len(got) == 0 || slices.Max(got) > int64(downUntil+longest)/10 {
			t.Errorf("seed %d: a fault until second %d, with lags of up to %d s, alerts in windows %v", seed, downUntil, longest, got)
		}
	}
}

func TestAConfirmedFaultAlertsInOneWindowWheneverEachMemberReturns(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 78))
		lag := 10 * random.IntN(4)
		var members []*member
		for range 3 {
			offFrom := lag + 3 + random.IntN(6)
			members = append(members, &member{data: t.TempDir(), lag: lag, offFrom: offFrom, offUntil: offFrom + 1 + random.IntN(70), crashes: random.IntN(2) == 0})
		}
		if got := alertingWindows(t, members, 2, 3); !slices.Equal(got, []int64{int64(lag / 10)}) {
			t.Errorf("seed %d: a fault that was confirmed in window %d alerts in %v", seed, lag/10, got)
		}
	}
}

func TestAFaultInThePollersBacklogsAlertsThoughTheMembersReturnOneByOne(t *testing.T) {
	t.Parallel()
	var members []*member
	for _, back := range []int{12, 23, 44} {
		members = append(members, &member{data: t.TempDir(), offFrom: -3, offUntil: back})
	}
	if got := alertingWindows(t, members, 2, 5); !slices.Equal(got, []int64{2}) {
		t.Errorf("it alerts in windows %v", got)
	}
}

// The third member is dead. Only one that found a fault by late samples repeats it.
func TestKnownIssueAShortFaultIsLostBetweenAPromptMemberAndALateOne(t *testing.T) {
	got := alertingWindows(t, []*member{{}, {lag: 25}}, 2, 5)
	knownbug.Shows(t, len(got) == 0, "two members of three found a clear fault, and it never alerted")
}
