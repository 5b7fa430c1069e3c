package relay

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	onChangeConfig = "version: 1\nmetrics: {link_up: {on_change: true}}\n"
	// A tale's changes all come before taleWindows.
	taleWindows, forEver = 110, 1 << 20
)

// A tale is what one line's pollers send. Its job may be renamed, and renamed back.
type tale struct {
	renamed []int
	jobs    []string
	links   []link
	// The line is faulty from one window until another.
	cut, repaired int
}

// A link has a counter from one window until another, and a state that is sent in some.
type link struct {
	label       string
	from, until int
	words       map[int]int
}

func newTale(random *rand.Rand) *tale {
	pick := func(choices ...int) int { return choices[random.IntN(len(choices))] }
	t := &tale{jobs: []string{"a", "b", []string{"a", "c"}[random.IntN(2)], "b"}, cut: 30 + random.IntN(40), repaired: forEver}
	for _, step := range random.Perm(9)[:pick(0, 1, 1, 2, 3)] {
		t.renamed = append(t.renamed, 24+8*step)
	}
	resent := append([]int{24 + random.IntN(76), 24 + random.IntN(76)}[:pick(0, 0, 1, 2)], t.renamed...)
	first := link{until: forEver, words: map[int]int{0: 1, t.cut: 0}}
	resendsWhenDown := true
	if random.IntN(3) == 0 {
		t.repaired = pick(forEver, t.cut+2+random.IntN(30))
		first.words[t.repaired] = 1
	} else {
		first.label, first.until, resendsWhenDown = ",uplink=fibre", pick(t.cut, t.cut, t.cut+8, forEver), random.IntN(2) == 0
		second := link{label: ",uplink=lte", from: pick(0, 0, t.cut-20, t.cut-8, t.cut-2), until: forEver}
		began := pick(second.from, second.from, t.cut-6, t.cut, t.cut+4, t.cut+16)
		if random.IntN(5) == 0 { // Only the link that is in use has a counter.
			second.from, first.until, began = t.cut, t.cut, pick(0, t.cut-6)
		}
		second.words = map[int]int{began: 1}
		for _, at := range resent {
			second.words[max(at, began)] = 1
		}
		t.links = append(t.links, second)
	}
	for _, at := range resent {
		if !t.faulty(at) {
			first.words[at] = 1
		} else if resendsWhenDown {
			first.words[at] = 0
		}
	}
	t.links = append(t.links, first)
	return t
}

func (t *tale) faulty(window int) bool { return t.cut <= window && window < t.repaired }

func (t *tale) rows(line string, window int) (rows string) {
	renames := 0
	for _, at := range t.renamed {
		if at <= window {
			renames++
		}
	}
	for _, l := range t.links {
		tags, now := fmt.Sprintf("link,line=%s,job=%s%s", line, t.jobs[renames], l.label), time.Now().UnixNano()
		if l.from <= window && window < l.until {
			rows += fmt.Sprintf("%s in_errors=7i %d\n", tags, now)
		}
		if up, sent := l.words[window]; sent {
			rows += fmt.Sprintf("%s up=%d %d\n", tags, up, now)
		}
	}
	return rows
}

// restarted returns a judge that has loaded what another has saved.
func (j *judge) restarted(config string) *judge {
	var saved bytes.Buffer
	must.Do(j.SaveLast(&saved))
	return loaded(config, saved.Bytes())
}

func loaded(config string, saved []byte) *judge {
	next := newJudge(config)
	must.Do(next.Load(saved))
	next.Open(time.Now().UnixNano()/int64(twinWindow), 0)
	return next
}

// upset restarts or replaces something, and says what.
func (tw *twins) upset(random *rand.Rand) string {
	switch random.IntN(4) {
	case 0:
		tw.edit(append(slices.Clone(tw.lines), fmt.Sprint("new", len(tw.lines))))
		return "edit"
	case 1:
		tw.stopRelay()
		tw.startRelay()
		return "relay restarts"
	case 2:
		tw.stopMember()
		tw.direct, tw.member = tw.direct.restarted(onChangeConfig), tw.member.restarted(onChangeConfig)
		mux := http.NewServeMux()
		feed.Register(mux, feed.DefaultNaming(), tw.direct)
		tw.toDirect = mux
		tw.startMember()
		return "collectors restart"
	}
	tw.stopMember()
	tw.member = newJudge(onChangeConfig)
	tw.startMember()
	return "new member"
}

// QUORVET_SUCCESSION_SEEDS gives it others, as in 10-99.
func TestNoChangeOfLabelsHidesADeadLinkOrOutlastsARepair(t *testing.T) {
	var first, last uint64
	must.Get(fmt.Sscanf(cmp.Or(os.Getenv("QUORVET_SUCCESSION_SEEDS"), "0-1"), "%d-%d", &first, &last))
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { playTales(t, rand.New(rand.NewPCG(seed, 77))) })
		})
	}
}

func playTales(t *testing.T, random *rand.Rand) {
	const lines, windows, warmWindows = 60, taleWindows + 90, 22
	var names, upsets []string
	var tales []*tale
	for i := range lines {
		names, tales = append(names, fmt.Sprint("L", i)), append(tales, newTale(random))
	}
	tw := newTwins(t, onChangeConfig, names...)
	stories := [2][lines]string{}
	for window := range windows {
		tw.at(time.Second)
		if window > warmWindows && window < windows-30 && random.IntN(16) == 0 {
			upsets = append(upsets, fmt.Sprint(window, ": ", tw.upset(random)))
		}
		tw.at(5 * time.Second)
		var body strings.Builder
		for i, tale := range tales {
			body.WriteString(tale.rows(names[i], window))
		}
		tw.write(body.String())
		direct, member := tw.close()
		for i := range tales {
			stories[0][i] += direct[i : i+1]
			stories[1][i] += member[i : i+1]
		}
	}
	for i, tale := range tales {
		for route, name := range []string{"directly", "by the relay"} {
			story := stories[route][i]
			hidden := strings.Contains(story[tale.cut:min(tale.repaired, windows)], ".")
			outlasts := tale.repaired < windows && !strings.HasSuffix(story, "...")
			if hidden || outlasts || strings.Contains(story[:tale.cut], "A") {
				t.Errorf("%s, %s reads\n%s\n%+v\nafter %q", name, names[i], story, *tale, upsets)
			}
		}
	}
}

func TestARestartRepeatsNoFaultThatEndedUnderOtherLabels(t *testing.T) {
	for _, renamed := range []string{"a", "b"} {
		synctest.Test(t, func(t *testing.T) {
			tw, got := newTwins(t, onChangeConfig, "L0"), ""
			for window := range 40 {
				job, now := "a", time.Now().Add(time.Second).UnixNano()
				if window >= 27 {
					job = renamed
				}
				if window == 31 {
					tw.stopMember()
					tw.member = tw.member.restarted(onChangeConfig)
					tw.startMember()
				}
				tw.at(time.Second)
				tw.write(fmt.Sprintf("link,line=L0,job=%s in_errors=7i %d", job, now))
				if up, sent := map[int]int{0: 1, 26: 0, 27: 0, 29: 1}[window]; sent {
					tw.write(fmt.Sprintf("link,line=L0,job=%s up=%d %d", job, up, now))
				}
				_, member := tw.close()
				got += member
			}
			if !strings.HasSuffix(got, ".AAA...........") {
				t.Errorf("with the job %s it reads %s", renamed, got)
			}
		})
	}
}

// A crash loses what the last save lacks, and the relay's queue then gives the last minute again.
func TestKnownIssueACrashBehindARelayRepeatsAFaultThatHadJustEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tw, got := newTwins(t, "version: 1", "L0"), ""
		var saved bytes.Buffer
		for window, status := range []int{1, 1, 1, 1, 1, 2, 2, 1, 1, 1, 1} {
			if window == 4 {
				must.Do(tw.member.Save(&saved))
			}
			if window == 9 {
				tw.stopMember()
				tw.member = loaded("version: 1", saved.Bytes())
				tw.startMember()
			}
			tw.at(time.Second)
			tw.write(fmt.Sprintf("ifOperStatus,line=L0 value=%d %d", status, time.Now().UnixNano()))
			_, member := tw.close()
			got += member
		}
		knownbug.Shows(t, strings.Contains(got[9:], "A"), "a line that was repaired in the eighth window reads %s", got)
	})
}

// The window closes amid the poller's backlog, whose first write is from before the fault.
func TestALineIsNotHealthyJustAfterItsRelayHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tw := newTwins(t, "version: 1", "L0")
		poll := func(at time.Time) { tw.write(fmt.Sprintf("ifOperStatus,line=L0 value=1 %d", at.UnixNano())) }
		for range 5 {
			tw.at(time.Second)
			poll(time.Now())
			tw.close()
		}
		tw.stopRelay()
		stopped := time.Now()
		for range 3 {
			tw.close()
		}
		tw.at(twinWindow - 1900*time.Millisecond)
		tw.startRelay()
		tw.at(twinWindow - time.Millisecond*100)
		poll(stopped.Add(time.Second))
		if _, member := tw.close(); member != "b" {
			t.Errorf("it reads %s", member)
		}
	})
}

// joinAfterAFailover has a new member join long after a line's first link died, in window 36. The two links were polled side by side before.
func joinAfterAFailover(t *testing.T, backupSpeaks int) (tw *twins, direct, member string) {
	story := tale{jobs: []string{"a"}, links: []link{
		{label: ",uplink=fibre", until: 36, words: map[int]int{0: 1, 36: 0}},
		{label: ",uplink=lte", from: 20, until: forEver, words: map[int]int{backupSpeaks: 1}},
	}}
	return story.playWithNewMember(t)
}

// playWithNewMember returns the verdicts of 80 windows. The relay's member is replaced after 60.
func (t *tale) playWithNewMember(test *testing.T) (tw *twins, direct, member string) {
	tw = newTwins(test, onChangeConfig, "L0")
	for window := range 80 {
		tw.at(time.Second)
		if window == 60 {
			tw.stopMember()
			tw.member = newJudge(onChangeConfig)
			tw.startMember()
		}
		tw.at(5 * time.Second)
		tw.write(t.rows("L0", window))
		one, other := tw.close()
		direct, member = direct+one, member+other
	}
	return tw, direct, member
}

func TestANewMemberAlertsForALinkThatDiedBesideItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, direct, member := joinAfterAFailover(t, 36)
		if !strings.HasSuffix(direct, "AAAAA") || !strings.HasSuffix(member, "AAAAA") {
			t.Errorf("it reads\n%s directly, and\n%s by the relay", direct, member)
		}
	})
}

// The backup gets its counters only as the first link dies, so only its first word shows that there are two.
func TestARenameThatIsUndoneHidesNoDeadLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		story := tale{jobs: []string{"a", "b", "a"}, renamed: []int{40, 50}, links: []link{
			{label: ",uplink=fibre", until: 30, words: map[int]int{0: 1, 30: 0}},
			{label: ",uplink=lte", from: 30, until: forEver, words: map[int]int{0: 1, 40: 1, 50: 1}},
		}}
		if _, direct, member := story.playWithNewMember(t); strings.Contains(direct[30:]+member[30:], ".") {
			t.Errorf("it reads\n%s directly, and\n%s by the relay", direct, member)
		}
	})
}

// A change of collectors waits while a newcomer lacks a series of the old members' on over a tenth of its lines.
func TestKnownIssueANewMemberLacksAStateThatMayHaveBeenReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tw, _, _ := joinAfterAFailover(t, 40)
		states := func(j *judge) (names []string) {
			for _, s := range j.Survey(0) {
				if strings.HasPrefix(s.Name, "link_up") {
					names = append(names, s.Name)
				}
			}
			return names
		}
		tw.stopMember()
		old, joined := states(tw.direct), states(tw.member)
		knownbug.Shows(t, len(joined) < len(old), "an old member has %q, and a new one %q", old, joined)
		tw.startMember()
	})
}

// The relay's queue still has the polls from before the link died. They must not make it one that has worked since its acceptance.
func TestARestartBehindARelayUndoesNoRecentAcceptance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accepted, restarted = 6, 8
		tw, got := newTwins(t, "version: 1", "L0"), ""
		for window, status := range []int{1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 1, 1, 2} {
			if window == accepted || window == restarted {
				tw.stopMember()
				if window == accepted {
					tw.member.AcceptAsOf(0, time.Now())
				} else {
					tw.member = tw.member.restarted("version: 1")
				}
				tw.startMember()
			}
			tw.at(time.Second)
			tw.write(fmt.Sprintf("ifOperStatus,line=L0 value=%d %d", status, time.Now().UnixNano()))
			_, member := tw.close()
			got += member
		}
		if strings.Count(got[accepted:], "A") != 1 || !strings.HasSuffix(got, "A") {
			t.Errorf("it reads %s, but should alert only once it has worked and failed again", got)
		}
	})
}
