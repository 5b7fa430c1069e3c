package relay

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/collector/relayed"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

// afterCrash returns what a relay holds that starts on a copy of the files as they are.
func (b *bench) afterCrash(change func(file []byte) []byte) map[string]float64 {
	data := b.TempDir()
	must.Do(os.Mkdir(filepath.Join(data, journalFolder), 0o700))
	for _, path := range b.journalFiles() {
		must.Do(os.WriteFile(filepath.Join(data, journalFolder, filepath.Base(path)), change(must.Get(os.ReadFile(path))), 0o600))
	}
	return heldBy(must.Get(New(Config{Credentials: new(identity.Credentials), Data: data, Logger: slog.New(slog.DiscardHandler)})))
}

func unchanged(file []byte) []byte { return file }

func TestNoDamagePassesAnOldStateOffAsThePresent(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, t.TempDir())
	b.start()
	b.write(samples("link", 1, "a", "b"))
	b.write(samples("link", 2, "a"))
	b.stop()
	confirmed := must.Get(os.ReadFile(b.journalFiles()[0]))
	for at := range confirmed {
		held := b.afterCrash(func(file []byte) []byte { file[at] ^= 4; return file })
		if len(held) > 0 {
			t.Errorf("with byte %d of %d flipped it holds %v", at, len(confirmed), held)
		}
	}
	// A crash in the next write leaves any part of that.
	next := appendRecord(nil, recordSamples, 1, slices.Repeat([]byte{0}, 20))
	for size := range next {
		held := b.afterCrash(func(file []byte) []byte { return append(file, next[:size]...) })
		if !maps.Equal(held, map[string]float64{"a link": 2, "b link": 1}) {
			t.Errorf("with %d bytes of another record it holds %v", size, held)
		}
	}
}

func TestAWriteIsConfirmedOnlyOnceItIsSynced(t *testing.T) {
	lengthy.Test(t)
	b := newBench(t, t.TempDir())
	var failing, hanging atomic.Bool
	b.journal.files.sync = func(file *os.File) error {
		for hanging.Load() {
			time.Sleep(time.Millisecond)
		}
		if failing.Load() {
			return errors.New("the disk is full")
		}
		return file.Sync()
	}
	address := b.start()
	b.write(samples("link", 1, "a"))
	for i, trouble := range []*atomic.Bool{&failing, &hanging} {
		value := 2 + i
		trouble.Store(true)
		body := samples("link", value, "a", "b") // The first of these also defines a series.
		if status := b.post(body); status != http.StatusServiceUnavailable {
			t.Errorf("a write got %d", status)
		}
		if got, _ := transcript(b.subscribe(address, fmt.Sprint("m", i), relayed.Subscription{})); !strings.HasSuffix(strings.TrimSuffix(got, " |"), fmt.Sprint(value)) {
			t.Errorf("meanwhile a member got %q", got)
		}
		trouble.Store(false)
		for began := time.Now(); b.post(body) != http.StatusNoContent; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("the write is never confirmed")
			}
		}
		if held := b.afterCrash(unchanged); !maps.Equal(held, map[string]float64{"a link": float64(value), "b link": float64(value)}) {
			t.Errorf("after a crash it holds %v", held)
		}
	}
}

func TestOldFilesGoAndTheirStatesStay(t *testing.T) {
	b := newBench(t, t.TempDir())
	want, files := map[string]float64{}, &b.journal.files
	for turn := range 40 {
		metric := fmt.Sprint("state", turn%7)
		want["a "+metric], want["stray "+metric] = float64(turn), float64(turn)
		confirmed := make(chan int)
		go func() { confirmed <- b.post(samples(metric, turn, "a", "stray")) }()
		for status := 0; status == 0; {
			files.begun = files.begun.Add(-fileFor / 3)
			must.Get(b.round(nil))
			select {
			case status = <-confirmed:
			case <-time.After(time.Millisecond):
			}
		}
		if held := b.afterCrash(unchanged); !maps.Equal(held, want) || len(b.journalFiles()) > 2 {
			t.Fatalf("after write %d, the files %v hold %v", turn, b.journalFiles(), held)
		}
	}
	if files.numbers[0] < 5 {
		t.Errorf("the files are %v", files.numbers)
	}
	must.Do(files.open.Close())
}

// The second round stands for a return to that release, and another upgrade.
func TestTheJournalOfTheFirstReleaseOpensWhole(t *testing.T) {
	data := t.TempDir()
	for range 2 {
		must.Do(os.CopyFS(data, os.DirFS("testdata/0.7.0")))
		b := newBench(t, data)
		if held := heldBy(b.Relay); !maps.Equal(held, map[string]float64{"a link": 2, "b link": 1, "a light": -20, "b light": -20}) {
			t.Errorf("it holds %v", held)
		}
		b.start()
		b.write(samples("link", 3, "a", "b"))
		b.stop()
		if held := heldBy(newBench(t, data).Relay); held["a link"] != 3 || held["a light"] != -20 {
			t.Errorf("after a restart it holds %v", held)
		}
	}
}
