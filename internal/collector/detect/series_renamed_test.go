package detect

import (
	"cmp"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

// A renamedLine has ports with two polled counters each, and a state that is sent on change. Its poller's job can be renamed.
type renamedLine struct {
	*Detector
	ports, window int
	streams       map[[2]string]*Stream
}

func newRenamedLine(ports int) *renamedLine {
	d := New(must.Get(ParseConfig([]byte("version: 1\nmetrics: {link_up: {on_change: true}}"))), testWindow)
	d.SetLines([]string{"L"})
	d.Open(firstTest, 0)
	return &renamedLine{Detector: d, ports: ports, streams: map[[2]string]*Stream{}}
}

// send gives each port a sample.
func (l *renamedLine) send(metric, job string, s Sample) {
	for port := range l.ports {
		labels := fmt.Sprintf("ifName=e%d,job=%s", port, job)
		key := [2]string{metric, labels}
		if l.streams[key] == nil {
			l.streams[key] = &Stream{Metric: metric, Labels: stream.Labels(labels)}
		}
		l.Take(0, l.streams[key], s)
	}
}

func (l *renamedLine) sample(value float64) Sample {
	return Sample{Time: timeOf(10*l.window + 1), Value: value, Arrived: time.Duration(l.window) * testWindow}
}

// poll runs some windows, and returns the last one's p-value.
func (l *renamedLine) poll(job string, windows int) (p float64) {
	for range windows {
		l.send("in_errors", job, l.sample(7))
		l.send("out_errors", job, l.sample(7))
		p = l.Close(int64(firstTest + l.window))[0]
		l.Learn()
		l.window++
	}
	return p
}

// turn sends the states, and then polls for ten windows.
func (l *renamedLine) turn(job string, up float64) float64 {
	l.send("link_up", job, l.sample(up))
	return l.poll(job, 10)
}

// The old states and the new ones do not all fit.
func TestARenameLeavesALineOfManyPortsHealthy(t *testing.T) {
	t.Parallel()
	for _, ports := range []int{MaxSiblings / 2, MaxSiblings/2 + 1} {
		l := newRenamedLine(ports)
		for _, job := range []string{"a", "a", "a", "b"} {
			l.turn(job, 1)
		}
		if p := l.poll("b", 1); !(p > alertAt) {
			t.Errorf("with %d ports, p = %g: %s", ports, p, l.WhyBlind(0))
		}
		if p := l.turn("b", 0); !(p <= alertAt) {
			t.Errorf("with %d ports that are down, p = %g", ports, p)
		}
	}
}

// To weigh the evidence for a rename allocates, so that counts how often it is done.
func TestTheWorkOfARenameGrowsNoFasterThanALinesPorts(t *testing.T) {
	workOf := func(ports int) (renaming, afterwards float64) {
		l, jobs := newRenamedLine(ports), []string{"a", "b"}
		l.poll("a", 20)
		renaming = testing.AllocsPerRun(1, func() { // It does not count its first call.
			l.turn(jobs[0], 1)
			jobs = jobs[1:]
		})
		return renaming, testing.AllocsPerRun(5, func() { l.poll("b", 1) })
	}
	const narrow, wide, most = 6, 48, 10 // Eight times the ports may take ten times the work.
	renaming, afterwards := workOf(narrow)
	wideRenaming, wideAfterwards := workOf(wide)
	if wideRenaming > most*renaming {
		t.Errorf("a rename takes %v allocations with %d ports, and %v with %d", renaming, narrow, wideRenaming, wide)
	}
	if wideAfterwards > most*afterwards {
		t.Errorf("each later window takes %v allocations with %d ports, and %v with %d", afterwards, narrow, wideAfterwards, wide)
	}
}

type jobTurn struct {
	job string
	up  float64
}

// Each file is what b84e5594 saved after those turns. It does not say since when a series has had its labels. Never change them.
var turnsBeforeAnUpgrade = map[string][]jobTurn{
	"renamed-in-a-fault":      {{"a", 1}, {"a", 1}, {"a", 1}, {"a", 0}, {"b", 0}, {"b", 1}},
	"renamed-back-in-a-fault": {{"a", 1}, {"a", 1}, {"b", 1}, {"b", 0}, {"a", 0}, {"a", 1}},
}

func TestAnUpgradeRevivesNoReplacedState(t *testing.T) {
	t.Parallel()
	for name, turns := range turnsBeforeAnUpgrade {
		t.Run(name, func(t *testing.T) {
			l := newRenamedLine(1)
			must.Do(l.Load(must.Get(os.ReadFile("testdata/b84e5594-" + name + ".baselines"))))
			l.window = 10 * len(turns)
			l.Open(int64(firstTest+l.window), 0)
			for window := range l.window { // A relay or Kafka gives the old polls again.
				l.send("in_errors", turns[window/10].job, Sample{Time: timeOf(10*window + 1), Value: 7, Freshness: stream.ReadBack})
			}
			present, former := turns[len(turns)-1].job, turns[3].job
			if p := l.poll(present, 10); !(p > alertAt) {
				t.Errorf("a repaired line has p = %g: %s", p, l.WhyBlind(0))
			}
			if p := l.turn(present, 0); !(p <= alertAt) {
				t.Errorf("its next fault has p = %g", p)
			}
			l.turn(former, 0)
			if p := l.turn(former, 1); !(p > alertAt) {
				t.Errorf("once it is repaired under its former labels, p = %g: %s", p, l.WhyBlind(0))
			}
		})
	}
}

func TestKnownIssueARenameInAFaultWithTwoSharedPollsOutlastsTheRepair(t *testing.T) {
	t.Parallel()
	l := newRenamedLine(1)
	for _, up := range []float64{1, 1, 1, 0} {
		l.turn("a", up)
	}
	l.send("link_up", "b", l.sample(0))
	for range 3 {
		old := l.sample(7)
		old.Time = old.Time.Add(time.Second)
		l.send("in_errors", "a", old)
		l.send("out_errors", "a", old)
		l.poll("b", 1)
	}
	l.poll("b", 10)
	l.turn("b", 1)
	p := l.poll("b", 30)
	knownbug.Shows(t, !(p > alertAt), "long after its repair, p = %g", p)
}

// The counters have moved to the backup, and only a label that is not declared tells the two links apart.
func TestADeadLinkAlertsThoughItsBackupsStateIsSentAgain(t *testing.T) {
	t.Parallel()
	for _, knownFromTheStart := range []bool{false, true} {
		for _, movedFor := range []int{0, 1, 10} { // windows
			l := newRenamedLine(1)
			if knownFromTheStart {
				l.send("link_up", "backup", l.sample(1))
			}
			l.turn("first", 1)
			l.poll("first", 20)
			l.send("link_up", "backup", l.sample(1))
			l.poll("backup", 1+movedFor)
			l.send("link_up", "first", l.sample(0))
			if before, after := l.poll("backup", 10), l.turn("backup", 1); !(before <= alertAt && after <= alertAt) {
				t.Errorf("known from the start: %v, moved for %d windows: p = %g, and then %g", knownFromTheStart, movedFor, before, after)
			}
		}
	}
}

// upgradedAfterARename returns a line that b84e5594 saved, whose job had gone from a to b.
func upgradedAfterARename() (*renamedLine, []jobTurn) {
	l, turns := newRenamedLine(1), turnsBeforeAnUpgrade["renamed-in-a-fault"]
	must.Do(l.Load(must.Get(os.ReadFile("testdata/b84e5594-renamed-in-a-fault.baselines"))))
	l.window = 10 * len(turns)
	l.Open(int64(firstTest+l.window), 0)
	return l, turns
}

func TestOldPollsFromBeforeAnUpgradeProveARenameOnceTheyLeaveNoGap(t *testing.T) {
	t.Parallel()
	for retold, want := range map[int]stream.Relation{0: stream.Unproven, 50: stream.Unproven, 60: stream.Replaced} {
		l, turns := upgradedAfterARename()
		for window := range retold {
			l.send("in_errors", turns[window/10].job, Sample{Time: timeOf(10*window + 1), Value: 7, Freshness: stream.ReadBack})
		}
		l.poll("b", 3)
		states, _ := l.siblings(0, l.ids["link_up"])
		_, old := l.bound(states[0])
		_, next := l.bound(states[1])
		l.dropEvidence()
		if got := l.evidence(states[0]).Relate(old.spell(), next.spell()); got != want {
			t.Errorf("after %d old polls, %s and %s have the relation %d, and not %d", retold, old.Source.Rest, next.Source.Rest, got, want)
		}
	}
}

func TestKnownIssueARenameFromBeforeAnUpgradeThatIsUndoneInAFaultOutlastsTheRepair(t *testing.T) {
	t.Parallel()
	l, _ := upgradedAfterARename()
	l.poll("b", 10)
	l.turn("b", 0)
	l.turn("a,k8s=p2", 0)
	l.turn("a,k8s=p2", 1)
	p := l.poll("a,k8s=p2", 30)
	knownbug.Shows(t, !(p > alertAt), "long after its repair, p = %g", p)
}

// After a restart a relay gives its last minute again, which may have polls under former labels. Here there is a poll in each second.
func TestRepeatedPollsOfAFormerJobMakeItNoSecondLink(t *testing.T) {
	t.Parallel()
	const restarted, repaired = 250, 290
	jobs := map[int]string{0: "a", 230: "b", 240: "c", 270: "a"}
	l, job, p := newRenamedLine(1), "", 0.0
	var polled []string
	for second := range 400 {
		now := Sample{Time: timeOf(second), Arrived: time.Duration(second) * time.Second}
		if second == restarted {
			clear(l.streams)
			for old := second - 50; old < second; old++ {
				l.send("in_errors", polled[old], Sample{Time: timeOf(old), Value: 7, Arrived: now.Arrived})
			}
		}
		job = cmp.Or(jobs[second], job)
		polled = append(polled, job)
		if jobs[second] != "" || second == repaired {
			now.Value = oneIf(second < 230 || second >= repaired)
			l.send("link_up", job, now)
		}
		now.Value = 7
		l.send("in_errors", job, now)
		if second%10 == 9 {
			p = l.Close(int64(firstTest + second/10))[0]
			l.Learn()
		}
	}
	if !(p > alertAt) {
		t.Errorf("after its repair, p = %g: %s", p, l.WhyBlind(0))
	}
}
