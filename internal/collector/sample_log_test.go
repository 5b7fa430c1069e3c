package collector

import (
	"encoding/gob"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestTheSampleLogHasOnlyOpenWindowsAndCanBeCutAnywhere(t *testing.T) {
	data, copied := t.TempDir(), t.TempDir()
	torn := filepath.Join(copied, "torn")
	files := func() []string { return must.Get(filepath.Glob(filepath.Join(data, samplesFolder, "[0-9]*"))) }
	synctest.Test(t, func(t *testing.T) {
		a := assignment(0, names(0, 2))
		b := newBench(t, data, a)
		b.poll(3 * window)
		time.Sleep(time.Until(a.Schedule().Close(a.Schedule().At(time.Now()) + 1).Add(window / 10)))
		for value := range 3 {
			b.write("noise,line=L%d,side=up db=%d", value%2, value)
			time.Sleep(100 * time.Millisecond)
		}
		if len(files()) != 1 {
			t.Fatalf("the files are %v", files())
		}
		must.Do(os.CopyFS(copied, os.DirFS(filepath.Join(data, samplesFolder))))
		whole, want := must.Get(os.ReadFile(files()[0])), []float64{0, 1, 2}
		for size := range len(whole) + 1 {
			must.Do(os.WriteFile(torn, whole[:size], 0o666))
			var got []float64
			readSamples(torn, func(samples []feed.Sample) { got = append(got, samples[0].Value) })
			if !slices.Equal(got, want[:len(got)]) || (len(got) == len(want)) != (size == len(whole)) {
				t.Fatalf("%d of %d bytes give %v", size, len(whole), got)
			}
		}
		b.stop()
		if left, _ := filepath.Glob(filepath.Join(data, samplesFolder, "*")); len(left) > 0 {
			t.Errorf("a clean stop leaves %v", left)
		}
	})
}

// The collector gathers its garbage early, so a buffer for each write cost four times as much as all its other work.
func TestTheSampleLogReusesItsBuffers(t *testing.T) {
	l, files := newBareLog(t.TempDir())
	defer l.close()
	poll := make([]feed.Sample, 20_000)
	for i := range poll {
		poll[i] = feed.Sample{Series: &feed.Series{Subject: new(feed.Subject), Name: new(feed.Name)}, Value: float64(i)}
	}
	var garbage []uint64
	for range 200 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		l.add(new(feed.Receipt), loggedRun{window: 1, samples: poll})
		must.Do(l.write(files))
		runtime.ReadMemStats(&after)
		garbage = append(garbage, after.TotalAlloc-before.TotalAlloc)
	}
	slices.Sort(garbage)
	bytes := garbage[len(garbage)/2]
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		bytes = garbage[len(garbage)/20] // The race detector has pools drop buffers at random, which spares only about three writes in ten.
	}
	if bytes > 1000 {
		t.Errorf("a write of %d samples leaves %d bytes of garbage", len(poll), bytes)
	}
}

// newBareLog returns a sample log that syncs nothing, and whose rounds the caller plays.
func newBareLog(data string) (*sampleLog, *sampleFiles) {
	l := newSampleLog(disk(data))
	l.sync = func(*os.File) error { return nil }
	files := newSampleFiles(l.dir)
	must.Do(files.makeFolder())
	return l, files
}

func (b *bench) onSync(do func(*os.File) error) {
	b.sampleLog.mu.Lock()
	defer b.sampleLog.mu.Unlock()
	b.sampleLog.sync = do
}

func TestAWriteIsConfirmedOnlyOnceItIsSynced(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 3)))
		var synced sync.Map
		b.onSync(func(f *os.File) error {
			time.Sleep(40 * time.Millisecond)
			readSamples(f.Name(), func(samples []feed.Sample) {
				for _, s := range samples {
					synced.Store(int(s.Value), true)
				}
			})
			return nil
		})
		var pollers sync.WaitGroup
		for line := range 3 {
			pollers.Go(func() {
				random := rand.New(rand.NewPCG(uint64(line), 0))
				for value := line; value < 150; value += 3 {
					time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
					code := b.write("noise,line=L%d db=%d", line, value)
					if _, found := synced.Load(value); !found || code != http.StatusNoContent {
						t.Errorf("write %d got %d, and is synced: %v", value, code, found)
					}
				}
			})
		}
		pollers.Wait()
	})
}

// Each sync is quick, but a hundred take two seconds. Only what has been synced may be confirmed.
func TestAPollerThatWritesOneSampleAtATimeKeepsUp(t *testing.T) {
	for _, lines := range []int{30, 100} {
		data := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			const sync = 20 * time.Millisecond
			b := newBench(t, data, assignment(0, names(0, lines)))
			b.onSync(func(*os.File) error { time.Sleep(sync); return nil })
			began, refused := time.Now(), 0
			for second := range 90 {
				polled := began.Add(time.Duration(second) * time.Second)
				time.Sleep(time.Until(polled))
				for line := range lines {
					sent := time.Now()
					code := b.write("link,line=L%d up=%d %d", line, pick(line == 3 && second >= 70, 0, 1), polled.UnixMilli())
					if code == http.StatusNoContent && time.Since(sent) < sync {
						t.Fatal("a write was confirmed before its sync")
					}
					refused += pick(code == http.StatusNoContent, 0, 1)
				}
				if behind := time.Since(polled); behind > window+2*time.Second {
					t.Fatalf("after %d polls the poller is %v behind", second, behind)
				}
			}
			b.wantLast([]uint32{3}, nil)
			if keepsUpAnyway := lines == 30; keepsUpAnyway && refused > 0 {
				t.Errorf("%d writes were not confirmed", refused)
			}
		})
	}
}

func TestAllOfAVeryLargeWriteIsLogged(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, data, assignment(0, names(0, 1)))
		synctest.Wait()
		const leastBytes = 8 // of a value that is no short decimal
		part := slices.Repeat([]feed.Sample{{Series: &feed.Series{Subject: &feed.Subject{Line: "L0"}, Name: &feed.Name{Metric: "noise_db"}}, Value: math.Pi}}, 512)
		missing, receipt := 0, new(feed.Receipt)
		for ; missing <= mostUnwritten/leastBytes; missing += len(part) {
			loggingSink{b.Collector}.Take(part, false, receipt)
			synctest.Wait()
		}
		must.Do(receipt.Synced())
		for _, path := range must.Get(filepath.Glob(filepath.Join(data, samplesFolder, "*"))) {
			readSamples(path, func(samples []feed.Sample) { missing -= len(samples) })
		}
		if missing != 0 {
			t.Errorf("%d samples are missing", missing)
		}
	})
}

func TestNamesAreRenewedAndOutlastEverySampleThatUsesThem(t *testing.T) {
	l, files := newBareLog(t.TempDir())
	series := &feed.Series{Subject: &feed.Subject{Line: "L0"}, Name: new(feed.Name)}
	defer l.close()
	named := map[string]bool{}
	for open := int64(2); open < 3*namesLast; open++ {
		l.seal(open - 2)
		l.drop(open - 2)
		l.add(new(feed.Receipt), loggedRun{open, 0, []feed.Sample{{Series: series, Value: 1}}}, loggedRun{open - 1, 0, []feed.Sample{{Series: series, Value: 10}}})
		must.Do(l.write(files))
		logged, sum := l.loggedWindows(), 0.0
		for _, path := range slices.Concat(logged[open-1], logged[open]) {
			readSamples(path, func(samples []feed.Sample) {
				for _, s := range samples {
					sum += s.Value
				}
			})
		}
		for _, path := range logged[0] {
			named[path] = true
		}
		if open > 2 && (sum != 12 || len(logged) != 3 || len(logged[0]) > 2) {
			t.Fatalf("in window %d, the samples of %v sum to %v", open, logged, sum)
		}
	}
	if len(named) != 3 {
		t.Errorf("there were %d files of names", len(named))
	}
}

func TestASealedWindowKeepsItsSamplesUntilItIsDroppedAndTakesNoMore(t *testing.T) {
	l, files := newBareLog(t.TempDir())
	defer l.close()
	ofFirst := loggedRun{1, 0, []feed.Sample{{Series: &feed.Series{Subject: new(feed.Subject), Name: new(feed.Name)}}}}
	l.add(new(feed.Receipt), ofFirst)
	l.seal(1)
	l.add(new(feed.Receipt), ofFirst)
	must.Do(l.write(files))
	if logged := l.loggedWindows(); len(logged[1]) != 1 || len(logged[2]) != 1 {
		t.Errorf("once it is sealed, the files are %v", logged)
	}
	l.drop(1)
	must.Do(l.write(files))
	if logged := l.loggedWindows(); len(logged[1]) != 0 || len(logged[2]) != 1 {
		t.Errorf("once it is dropped, the files are %v", logged)
	}
}

func TestTheSamplesThatACrashLeftInTheFirstFormatAreTakenAgain(t *testing.T) {
	data := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		a, old := assignment(0, names(0, 2)), filepath.Join(data, firstSamplesFolder)
		must.Do(os.Mkdir(old, 0o777))
		file := must.Get(os.Create(filepath.Join(old, fmt.Sprint(a.Schedule().At(time.Now()), "-123"))))
		must.Do(gob.NewEncoder(file).Encode(struct {
			Subjects []struct{ Line string }
			Names    []struct{ Metric string }
			Series   []int
			Times    []int64
			Values   []float64
			Words    []string
		}{[]struct{ Line string }{{"L1"}}, []struct{ Metric string }{{"noise_db"}}, []int{0}, []int64{time.Now().UnixNano()}, []float64{31.5}, []string{""}}))
		must.Do(file.Close())
		newBench(t, data, a)
		time.Sleep(time.Second)
		var got []string
		for _, path := range must.Get(filepath.Glob(filepath.Join(data, "samples-*", "*"))) {
			readSamples(path, func(samples []feed.Sample) {
				got = append(got, fmt.Sprint(filepath.Base(filepath.Dir(path)), " ", samples[0].Line, " ", samples[0].Value))
			})
		}
		if _, err := os.Stat(old); err == nil || !slices.Equal(got, []string{samplesFolder + " L1 31.5"}) {
			t.Errorf("the log has %q, and the old folder: %v", got, err)
		}
	})
}
