package collector

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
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

// A power cut of ten minutes has stopped the collector's clock. The poller sends each change once, and the collector may restart again.
func TestAChangeThatIsEarlyByAGuessedTimeCountsOnceTheTimeIsKnown(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for seed := range uint64(12) {
		random, data := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			a := assignment(0, names(0, 1))
			b := newBench(t, data, a)
			b.writeLinkState("UP", b.now())
			b.send(25, always(deviceIsAlive))
			b.guessed.Store(true)
			down := false
			for range 1 + random.IntN(4) {
				down = !down
				if code := b.writeLinkState(pick(down, "DOWN", "UP"), b.now().Add(10*time.Minute)); code == http.StatusServiceUnavailable {
					t.Fatalf("seed %d: the write got %d", seed, code)
				}
				b.send(random.IntN(4), always(deviceIsAlive))
			}
			if seed%2 == 0 { // This is what a save does to the log. Only the bench's own saver may run a whole one.
				must.Do(b.stateLog.trim(must.Get(b.snapshot()).changes))
			}
			restarted := must.Get(New(Config{Window: window, Data: data}))
			b.mu.Lock()
			b.earlyStates = restarted.earlyStates
			b.mu.Unlock()
			b.ahead.Store(int64(10 * time.Minute))
			time.Sleep(window)
			b.guessed.Store(false)
			b.send(2, always(deviceIsAlive))
			b.wantRows(5, pick(down, 5, 0), 0, deviceIsAlive)
			if b.stop(); len(openStateLog(disk(data)).early()) > 0 {
				t.Errorf("seed %d: the next run would take the changes again", seed)
			}
		})
	}
}

// The guess is right, and only one device's clock is wrong. A poller that keeps its writes in order would send nothing else after a 503.
func TestAFastDeviceHoldsUpNoPollerWhileTheTimeIsGuessed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, "", assignment(0, names(0, 1)))
		b.guessed.Store(true)
		b.writeLinkState("UP", b.now())
		b.send(25, always(deviceIsAlive))
		if code := b.writeLinkState("DOWN", b.now().Add(time.Hour)); code != http.StatusBadRequest {
			t.Errorf("the write got %d", code)
		}
		b.send(2, always(deviceIsAlive))
		b.writeLinkState("UP", b.now()) // Its clock has been set, so what was held is out of date.
		b.guessed.Store(false)
		b.send(2, always(deviceIsAlive))
		b.wantRows(5, 0, 0, deviceIsAlive)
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

// A state in a label comes as a series for each word, and a write from before the power cut is sent again.
func TestHeldChangesKeepTheirOrderAndOutlastARepeatedWrite(t *testing.T) {
	t.Parallel()
	for _, form := range []string{`interface,line=L0,name=a oper_status="%s" %d`, "interface,line=L0,name=a,oper_status=%s oper_status=1 %d"} {
		for changes := 1; changes <= 4; changes++ {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, "", assignment(0, names(0, 1)))
				first := b.now().UnixMilli()
				b.write(form, "UP", first)
				b.send(25, always(deviceIsAlive))
				b.guessed.Store(true)
				for i := range changes {
					b.write(form, pick(i%2 == 0, "DOWN", "UP"), b.now().Add(10*time.Minute).UnixMilli())
					b.send(1, always(deviceIsAlive))
				}
				b.write(form, "UP", first)
				b.ahead.Store(int64(10 * time.Minute))
				time.Sleep(window)
				b.guessed.Store(false)
				b.send(2, always(deviceIsAlive))
				b.wantRows(5, 5*(changes%2), 0, deviceIsAlive)
			})
		}
	}
}
