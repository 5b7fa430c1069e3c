package relay

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

const plantConfig = "version: 1\nmetrics:\n  link_up: {on_change: true}\n  session_seconds: {ignore: true}\n"

var plantLines = []string{"a", "b", "c", "d"}

// A plant is some lines with their pollers. Each line has a link that is sent on change, one that is polled, and errors as OTLP deltas.
type plant struct {
	*twins
	random *rand.Rand
	// pods has the pollers that run. Each takes over with the labels of the job.
	pods []string
	job  string
	// changed is when each link last did. ownStamps says that states are dated with that, and not with the time of their writes.
	down, cut, errors map[string]bool
	changed           map[string]time.Time
	ownStamps, dead   bool
	// lastChange is the write that was last made for a change of state.
	lastChange []string
	names      int
}

func newPlant(t *testing.T, seed uint64) *plant {
	p := &plant{
		twins: newTwins(t, plantConfig, plantLines...), random: rand.New(rand.NewPCG(seed, 77)), pods: []string{"first"}, job: "first",
		down: map[string]bool{}, cut: map[string]bool{}, errors: map[string]bool{}, changed: map[string]time.Time{},
	}
	p.ownStamps = p.random.IntN(2) == 0
	for _, line := range plantLines {
		p.changed[line] = time.Now().Add(-48 * time.Hour)
	}
	time.Sleep(time.Second)
	p.sendStates(plantLines...)
	return p
}

func up(down bool) int {
	if down {
		return 0
	}
	return 1
}

func (p *plant) sendStates(lines ...string) (body string) {
	for _, pod := range p.pods {
		for _, line := range lines {
			at := time.Now()
			if p.ownStamps {
				at = p.changed[line]
			}
			body += fmt.Sprintf("link,line=%s,job=%s,pod=%s up=%d %d\n", line, p.job, pod, up(p.down[line]), at.UnixNano())
		}
	}
	p.write(body)
	return body
}

func (p *plant) poll() {
	if p.dead {
		return
	}
	now := time.Now().Truncate(time.Second).UnixNano()
	var rows, points []string
	for _, line := range plantLines {
		for _, pod := range p.pods {
			rows = append(rows, fmt.Sprintf("if,line=%s,job=%s,pod=%s ifOperStatus=%d %d\n", line, p.job, pod, 2-up(p.cut[line]), now))
		}
		points = append(points, fmt.Sprintf(`{"attributes":[{"key":"line","value":{"stringValue":%q}}],"startTimeUnixNano":"%d","timeUnixNano":"%d","asInt":"%d"}`,
			line, now-int64(twinWindow), now, 100_000*up(!p.errors[line])))
	}
	p.write(strings.Join(rows, ""))
	p.write(`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"crc_errors","sum":{"aggregationTemporality":1,"isMonotonic":true,"dataPoints":[` + strings.Join(points, ",") + `]}}]}]}]}`)
}

func (p *plant) newName() string {
	p.names++
	return fmt.Sprint("n", p.names)
}

func (p *plant) flip(line string) {
	p.down[line], p.changed[line] = !p.down[line], time.Now()
	p.lastChange = append(p.lastChange[max(0, len(p.lastChange)-1):], p.sendStates(line))
}

// change draws what happens to the lines and their pollers.
func (p *plant) change() string {
	line := plantLines[p.random.IntN(len(plantLines))]
	switch draw := p.random.IntN(40); {
	case draw == 0, p.dead && draw < 6:
		p.dead = !p.dead
		return "the pollers stop or start"
	case p.dead:
	case draw < 7:
		p.flip(line)
		return line + "'s link changes"
	case draw < 9:
		p.cut[line] = !p.cut[line]
		return line + "'s polled link changes"
	case draw < 11:
		p.errors[line] = !p.errors[line]
		return line + "'s errors begin or end"
	case draw < 14 && p.lastChange != nil:
		p.write(p.lastChange[p.random.IntN(len(p.lastChange))])
		return "a write is repeated"
	case draw < 17:
		p.pods = append(p.pods[len(p.pods)-p.random.IntN(2):], p.newName())
		p.sendStates(plantLines...)
		return fmt.Sprint("the pods are ", p.pods)
	case draw == 17:
		p.job = p.newName()
		p.sendStates(plantLines...)
		return "the job is renamed"
	case draw == 18:
		var body strings.Builder
		for range 600 {
			fmt.Fprintf(&body, "session,line=%s,id=%s seconds=1 %d\n", line, p.newName(), time.Now().UnixNano())
		}
		p.write(body.String())
		return line + " has sessions"
	}
	return ""
}

// disturb draws what happens to the relay and its connection. None of it may show.
func (p *plant) disturb() string {
	switch p.random.IntN(8) {
	case 0, 1:
		lines := slices.Clone(plantLines)
		if len(p.lines) == len(plantLines) {
			lines = append(lines, "spare")
		}
		p.edit(lines)
		return "an edit"
	case 2:
		p.stopRelay()
		p.startRelay()
		return "the relay restarts"
	case 3:
		p.subscriber.Reconfigured()
		return "a new config"
	case 4:
		p.relay.mu.Lock()
		defer p.relay.mu.Unlock()
		p.relay.dropFrames()
		for _, m := range p.relay.streams[wire.StreamID{}].readers {
			m.socket.Close()
		}
		return "the connection breaks, with the queue empty"
	}
	return ""
}

// This is the quick and exact half of the guard, and audit/routes the whole. QUORVET_RELAY_SEEDS runs more seeds.
func TestOneMemberBehindARelayGivesTheDirectVerdicts(t *testing.T) {
	seeds, _ := strconv.ParseUint(os.Getenv("QUORVET_RELAY_SEEDS"), 10, 64)
	for seed := range cmp.Or(seeds, 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				p := newPlant(t, seed)
				playBothWays(p)
				returnFromAbsence(p)
			})
		})
	}
}

// returnFromAbsence has the member miss some changes, which the queue then loses. It may lose its disk too. Its links must soon be as they are.
func returnFromAbsence(p *plant) {
	clear(p.cut)
	clear(p.errors)
	p.dead = false
	play := func(windows int) (direct, member string) {
		for range windows {
			p.at(3 * time.Second)
			p.poll()
			direct, member = p.close()
		}
		return direct, member
	}
	play(10)
	p.stopMember()
	for range 3 {
		p.at(time.Second)
		p.flip(plantLines[p.random.IntN(len(plantLines))])
		play(1)
	}
	p.relay.mu.Lock()
	p.relay.dropFrames()
	p.relay.mu.Unlock()
	wiped := p.random.IntN(2) == 0
	if wiped {
		p.member = newJudge(plantConfig)
	}
	p.startMember()
	direct, member := play(15)
	for i, line := range plantLines {
		if truth := "A."[up(p.down[line])]; direct[i] == truth && member[i] != truth {
			p.Errorf("on its return, wiped %t, the member gives %s for %s:\n%s", wiped, member, direct, p.member.explain())
		}
	}
}

func playBothWays(p *plant) {
	const warm, windows = 15, 100
	var story []string
	verdicts := ""
	for window := range windows {
		var happened []string
		p.at(2 * time.Second)
		if window >= warm {
			happened = append(happened, p.change())
		}
		p.at(3 * time.Second)
		p.poll()
		p.at(4 * time.Second)
		happened = append(happened, p.disturb())
		direct, member := p.close()
		story, verdicts = append(story, fmt.Sprintf("%d: %s %s %q", window, direct, member, happened)), verdicts+direct
		if direct != member {
			p.Fatalf("the verdicts are, directly and through the relay:\n%s\n%s", strings.Join(story, "\n"), p.member.explain())
		}
	}
	if !strings.Contains(verdicts, "A") || !strings.Contains(verdicts, ".") {
		p.Errorf("the story tests nothing: %s", verdicts)
	}
}

func TestALineThatTheRelayHasNotHeardOfIsNotHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tw := newTwins(t, plantConfig, "a")
		tw.tellMembers([]string{"a", "new"})
		for _, want := range []string{".b", ".."} {
			member := ""
			for range 5 {
				tw.at(time.Second)
				tw.member.Take([]feed.Sample{{Series: &feed.Series{Subject: &feed.Subject{Line: "new"}, Name: &feed.Name{Metric: "probe_success"}}, Time: time.Now(), Value: 1}}, true, nil)
				tw.write(fmt.Sprintf("if,line=a ifOperStatus=1 %d\n", time.Now().UnixNano()))
				_, member = tw.close()
			}
			if member != want {
				t.Errorf("the member gives %s, not %s", member, want)
			}
			tw.tellRelay(tw.lines)
		}
	})
}

// holdsOldState has a's link go down, and then puts back a copy of a relay's data from before. It reports whether the relay would give out the old state.
func holdsOldState(t *testing.T, copiesHomeToo bool) (holds bool) {
	synctest.Test(t, func(t *testing.T) {
		p, data, home := newPlant(t, 1), t.TempDir(), t.TempDir()
		hasState := func(line string) bool {
			p.relay.mu.Lock()
			defer p.relay.mu.Unlock()
			return slices.ContainsFunc(p.relay.lines[line].series, func(s *series) bool { return s.Metric == "link_up" })
		}
		restart := func() {
			p.stopRelay()
			p.startRelay()
		}
		must.Do(os.CopyFS(data, os.DirFS(p.data)))
		must.Do(os.CopyFS(home, os.DirFS(p.home)))
		time.Sleep(time.Second)
		p.flip("a")
		restart()
		if !hasState("a") {
			t.Fatal("a plain restart lost the state")
		}
		p.data = data
		if copiesHomeToo {
			p.home = home
		}
		restart()
		p.sendStates("b") // The journal then ends after the bookmark.
		restart()
		if !hasState("b") {
			t.Error("a state that was sent again is lost")
		}
		holds = hasState("a")
	})
	return holds
}

func TestACopyOfARelaysDataGivesNoOldStates(t *testing.T) {
	if holdsOldState(t, false) {
		t.Error("the relay has a link as up that is down")
	}
}

func TestKnownIssueACopyOfARelaysWholeFolderGivesANewCollectorOldStates(t *testing.T) {
	knownbug.Shows(t, holdsOldState(t, true), "the relay has a link as up that is down")
}
