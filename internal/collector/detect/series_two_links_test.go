package detect

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/stream"
	"github.com/quorvet/quorvet/internal/support/knownbug"
	"github.com/quorvet/quorvet/internal/support/must"
)

const (
	oldFibre, oldLTE   = "job=a,uplink=fibre", "job=a,uplink=lte"
	newFibre, newLTE   = "job=b,uplink=fibre", "job=b,uplink=lte"
	linkWindows, never = 160, 1 << 20
)

// A linkStory is what one line is sent. All its times are windows.
type linkStory struct {
	pollEvery int
	// If slowEvery is set, another metric is polled that seldom, under no link's labels.
	slowEvery int
	// If backupEvery is set, oldLTE is polled that seldom.
	backupEvery int
	polls       []linkPolls
	words       []linkWord
	// If crash is set, the collector then loses the polls since saved.
	saved, crash int
	// If mistake is set, every state that is down is then taken for replaced.
	mistake int
}

type linkPolls struct {
	labels      string
	from, until int
}

// A linkWord is a state that is sent in one window, and stamped in that or an earlier one.
type linkWord struct {
	labels      string
	sent, stamp int
	up          float64
}

func said(labels string, window int, up float64) linkWord {
	return linkWord{labels, window, window, up}
}

// play returns a letter for each window: A alerts, b is blind, and a dot is healthy.
func (story linkStory) play() (verdicts string) {
	l := newRenamedLine(1)
	var saved bytes.Buffer
	var changes []StateChange
	l.WatchStates(func(change *StateChange) {
		if change != nil {
			changes = append(changes, *change)
		}
	})
	for window := range linkWindows {
		if window == story.saved {
			must.Do(l.Save(&saved))
			changes = nil
		}
		if window == story.crash && window > 0 {
			l = newRenamedLine(1)
			must.Do(l.Load(saved.Bytes()))
			l.Open(int64(firstTest+window), 0)
			for _, change := range changes {
				l.RestoreState(0, change)
			}
		}
		story.send(l, window)
		switch p := l.Close(int64(firstTest + window))[0]; {
		case p <= alertAt:
			verdicts += "A"
		case p > alertAt:
			verdicts += "."
		default:
			verdicts += "b"
		}
		if l.Learn(); window == story.mistake && window > 0 {
			l.takeDownStatesForReplaced()
		}
	}
	return verdicts
}

func (story linkStory) send(l *renamedLine, window int) {
	take := func(metric, labels string, stamp int, value float64) {
		key := [2]string{metric, labels}
		if l.streams[key] == nil {
			l.streams[key] = &Stream{Metric: metric, Labels: stream.Labels(labels)}
		}
		l.Take(0, l.streams[key], Sample{Time: timeOf(10*stamp + 1), Value: value, Arrived: time.Duration(window) * testWindow})
	}
	for _, p := range story.polls {
		every := story.pollEvery
		if p.labels == oldLTE && story.backupEvery > 0 {
			every = story.backupEvery
		}
		if p.from <= window && window < p.until && window%every == 0 {
			take("in_errors", p.labels, window, 7)
		}
	}
	if story.slowEvery > 0 && window%story.slowEvery == 0 {
		take("out_errors", "", window, 7)
	}
	for _, w := range story.words {
		if w.sent == window {
			take("link_up", w.labels, w.stamp, w.up)
		}
	}
}

func (l *renamedLine) takeDownStatesForReplaced() {
	states, _ := l.siblings(0, l.ids["link_up"])
	for _, r := range states {
		if m, o := l.bound(r); m.isDown(o.Source.Newest) && !o.rare().Replaced {
			o.editRare().Replaced = true
			l.retireReplaced(r, states)
		}
	}
}

// The two links have shared several polls. The job is renamed, and the device stamps the states that it sends again with their last change.
func TestAWithdrawnFindingGivesADeadLinkItsVerdictBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 77))
		died, renamed := 60+random.IntN(10), 90+random.IntN(10)
		spoke := []int{0, died - 2, died + 2, died + 12}[random.IntN(4)]
		story := linkStory{
			pollEvery: 1 + 4*random.IntN(2), mistake: 130 + random.IntN(10),
			polls: []linkPolls{{oldFibre, 0, died}, {oldLTE, died - 20, renamed}, {newLTE, renamed, never}},
			words: []linkWord{said(oldFibre, 0, 1), said(oldFibre, died, 0), said(oldLTE, spoke, 1), {newFibre, renamed, died, 0}, {newLTE, renamed, spoke, 1}},
		}
		got := story.play()
		if reviewed := story.mistake + 2; strings.Contains(got[reviewed:], ".") || !strings.HasSuffix(got, "AAA") {
			t.Errorf("%+v reads\n%s", story, got)
		}
	}
}

// Polls come at 60, 65 and 70, so the two links share one at most.
func TestALinkThatDiesWithinAPollOfItsBackupsStartIsNotHealthy(t *testing.T) {
	t.Parallel()
	for died := 61; died <= 65; died++ {
		for _, spoke := range []int{died + 1, died + 16} {
			story := linkStory{
				pollEvery: 5,
				polls:     []linkPolls{{oldFibre, 0, died}, {oldLTE, 60, never}},
				words:     []linkWord{said(oldFibre, 0, 1), said(oldFibre, died, 0), said(oldLTE, spoke, 1)},
			}
			if got := story.play(); strings.Contains(got[died:], ".") {
				t.Errorf("%+v reads\n%s", story, got)
			}
		}
	}
}

// crashed returns the story of a line whose first link dies between a save and a crash.
func crashed(pollEvery int, polls []linkPolls, words ...linkWord) linkStory {
	return linkStory{
		pollEvery: pollEvery, saved: 51, crash: 80,
		polls: polls, words: append([]linkWord{said(oldFibre, 0, 1), said(oldFibre, 70, 0)}, words...),
	}
}

func TestACrashHidesNoLinkThatDiedBesideItsBackup(t *testing.T) {
	t.Parallel()
	for _, pollEvery := range []int{1, 5} {
		for _, began := range []int{50, 55, 60} {
			for _, spoke := range []int{70, 74, 80, 110} {
				story := crashed(pollEvery, []linkPolls{{oldFibre, 0, 70}, {oldLTE, began, never}}, said(oldLTE, spoke, 1))
				if got := story.play(); strings.Contains(got[70:], ".") {
					t.Errorf("%+v reads\n%s", story, got)
				}
			}
		}
	}
}

func TestALineThatDiedBeforeACrashIsHealthyOnceItIsRepairedUnderOtherLabels(t *testing.T) {
	t.Parallel()
	renamedAt := func(window int) []linkPolls { return []linkPolls{{oldFibre, 0, window}, {newFibre, window, never}} }
	for _, pollEvery := range []int{1, 5} {
		for name, story := range map[string]linkStory{
			"renamed before the crash": crashed(pollEvery, renamedAt(74), said(newFibre, 74, 0), said(newFibre, 76, 1)),
			"renamed at the restart":   crashed(pollEvery, renamedAt(80), said(newFibre, 80, 0), said(newFibre, 100, 1)),
			"a later modem":            crashed(pollEvery, []linkPolls{{oldFibre, 0, 70}, {newFibre, 100, never}}, said(newFibre, 100, 1)),
		} {
			if got := story.play(); !strings.HasSuffix(got, "..........") {
				t.Errorf("%s, with a poll in %d windows, it reads\n%s", name, pollEvery, got)
			}
		}
	}
}

func TestKnownIssueACrashHidesALinkThatDiedBesideItsBackupAndWasRenamed(t *testing.T) {
	t.Parallel()
	polls := []linkPolls{{oldFibre, 0, 70}, {oldLTE, 60, 74}, {newLTE, 74, never}}
	got := crashed(1, polls, said(newFibre, 74, 0), said(newLTE, 78, 1)).play()
	knownbug.Shows(t, strings.HasSuffix(got, "."), "it reads %s", got)
}

func TestKnownIssueARenameThatACrashHasLostOutlastsALaterRepair(t *testing.T) {
	t.Parallel()
	got := linkStory{
		pollEvery: 1, saved: 51, crash: 80,
		polls: []linkPolls{{oldFibre, 0, 56}, {newFibre, 56, 72}, {oldFibre, 72, 104}, {newFibre, 104, never}},
		words: []linkWord{said(oldFibre, 0, 1), said(newFibre, 56, 1), said(oldFibre, 72, 1), said(oldFibre, 90, 0), said(newFibre, 104, 0), said(newFibre, 110, 1)},
	}.play()
	knownbug.Shows(t, !strings.HasSuffix(got, "."), "it reads %s", got)
}

// The two devices are polled side by side on another port, where the first one may go on or die too.
func TestABackupDevicesPortHidesNoDeadOneOfTheSameName(t *testing.T) {
	t.Parallel()
	const first, backup = "device=a,ifName=ppp0", "device=b,ifName=ppp0"
	for _, firstPolledUntil := range []int{60, never} {
		got := linkStory{
			pollEvery: 1,
			polls:     []linkPolls{{"device=a,ifName=lan0", 0, firstPolledUntil}, {"device=b,ifName=lan0", 0, never}, {first, 0, 60}, {backup, 63, never}},
			words:     []linkWord{said(first, 0, 1), said(first, 60, 0), said(backup, 63, 1)},
		}.play()
		if strings.Contains(got[60:], ".") {
			t.Errorf("with the first device polled until %d, it reads %s", firstPolledUntil, got)
		}
	}
}

func TestASlowMetricDoesNotMakeALaterModemPassForABackup(t *testing.T) {
	t.Parallel()
	story := crashed(1, []linkPolls{{oldFibre, 0, 70}, {newFibre, 90, never}}, said(newFibre, 90, 1))
	story.slowEvery = 10
	if got := story.play(); !strings.HasSuffix(got, "..........") {
		t.Errorf("it reads %s", got)
	}
}

func TestACrashHidesNoLinkThatDiedBesideASlowerBackup(t *testing.T) {
	t.Parallel()
	for every := 2; every <= 16; every++ {
		story := crashed(1, []linkPolls{{oldFibre, 0, 70}, {oldLTE, 52, never}}, said(oldLTE, 70, 1))
		story.backupEvery = every
		if got := story.play(); strings.Contains(got[70:], ".") {
			t.Errorf("with a backup that is polled every %d windows, it reads\n%s", every, got)
		}
	}
}

func TestKnownIssueAModemThatIsSwappedJustBeforeACrashPassesForABackup(t *testing.T) {
	t.Parallel()
	got := crashed(1, []linkPolls{{oldFibre, 0, 70}, {newFibre, 71, never}}, said(newFibre, 71, 1)).play()
	knownbug.Shows(t, !strings.HasSuffix(got, "."), "it reads %s", got)
}

// The two pollers share one poll, and the old one then repeats the state.
func TestKnownIssueAStateThatIsRepeatedAmidARollingRenameOutlastsItsRepair(t *testing.T) {
	t.Parallel()
	got := linkStory{
		pollEvery: 5,
		polls:     []linkPolls{{oldFibre, 0, 61}, {newFibre, 60, never}},
		words:     []linkWord{said(oldFibre, 0, 1), said(oldFibre, 40, 0), said(oldFibre, 61, 0), said(newFibre, 62, 0), said(newFibre, 90, 1)},
	}.play()
	knownbug.Shows(t, !strings.HasSuffix(got, "."), "it reads %s", got)
}
