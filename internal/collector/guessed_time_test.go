package collector

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/knownbug"
)

const deviceIsAlive = "interface,name=a counters/in_errors=0"

func (b *bench) writeLinkState(state string, at time.Time) int {
	return b.write(`interface,line=L0,name=a oper_status="%s" %d`, state, at.UnixMilli())
}

func TestAStateThatIsSentOnChangeHoldsWhenTheTimeIsSetBack(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{3 * time.Minute, time.Hour} {
		for _, windowsTested := range []int{0, 3} {
			for _, state := range []string{"UP", "DOWN"} {
				t.Run(fmt.Sprintln(ahead, windowsTested, state), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						b := newBench(t, "", assignment(0, names(0, 1)))
						b.ahead.Store(int64(ahead))
						b.send(2, always(deviceIsAlive))
						b.writeLinkState("UP", b.now())
						b.send(25, always(deviceIsAlive))
						b.writeLinkState(state, b.now())
						b.send(windowsTested, always(deviceIsAlive))
						b.ahead.Store(0)
						b.send(1, always(deviceIsAlive))
						b.wantRows(30, pick(state == "UP", 0, 30), 0, deviceIsAlive)
					})
				})
			}
		}
	}
}

// A power cut of ten minutes has stopped the collector's clock.
func TestAChangeThatIsEarlyByAGuessedTimeIsAskedForAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.guessed.Store(true)
		b.writeLinkState("UP", b.now())
		b.send(25, always(deviceIsAlive))
		died := b.now().Add(10 * time.Minute)
		if code := b.writeLinkState("DOWN", died); code != http.StatusServiceUnavailable {
			t.Errorf("the write got %d", code)
		}
		b.ahead.Store(int64(10 * time.Minute))
		b.guessed.Store(false)
		b.send(2, always(deviceIsAlive))
		b.writeLinkState("DOWN", died)
		b.wantRows(5, 5, 0, deviceIsAlive)
	})
}

// The guess is right, and only one device's clock is wrong. A poller that keeps its writes in order sends nothing else meanwhile.
func TestKnownIssueAFastDeviceHoldsUpItsPollerWhileTheTimeIsGuessed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 2)))
		b.guessed.Store(true)
		b.send(25, always(deviceIsAlive))
		stamp := b.now().Add(time.Hour)
		b.writeLinkState("UP", stamp)
		time.Sleep(2 * time.Minute)
		code := b.writeLinkState("UP", stamp)
		knownbug.Shows(t, code == http.StatusServiceUnavailable, "after 2 minutes, the write still gets %d", code)
	})
}

// The writer would take the day's files for too old, or for the future's, and delete them.
func TestNoGraphIsWrittenByAGuessedTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, t.TempDir(), assignment(0, names(0, 1)))
		go b.keepGraphs(t.Context())
		for _, guessed := range []bool{true, false} {
			b.guessed.Store(guessed)
			b.poll(2 * time.Minute)
			if files, _ := os.ReadDir(string(b.disk.graphs())); (len(files) == 0) != guessed {
				t.Errorf("guessed %v: the files are %v", guessed, files)
			}
		}
	})
}

// Only the collector's clock is ahead, so the change is the one sample that it takes meanwhile.
func TestAChangeThatIsTestedByATimeThatIsAheadGoesOnAlerting(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.writeLinkState("UP", b.now())
		b.send(25, always(deviceIsAlive))
		b.ahead.Store(int64(10 * time.Minute))
		time.Sleep(window)
		b.writeLinkState("DOWN", time.Now())
		time.Sleep(2 * window)
		b.ahead.Store(0)
		b.send(1, always(deviceIsAlive))
		b.wantRows(30, 30, 0, deviceIsAlive)
	})
}
