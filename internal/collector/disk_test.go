package collector

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/quorvet/quorvet/internal/support/lengthy"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestADamagedFileStopsNoCollectorAndEndsNoFault(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		saved, a := t.TempDir(), assignment(0, names(0, 4))
		b := newBench(t, saved, a)
		b.ping(5, 0)
		b.ping(3, 1)
		b.stop()
		for _, name := range []string{doubtsFile, memoFile, distrustFile, metricConfigFile} {
			for _, damage := range []string{"\x00\x00\x00", `{"version": 1, "`} {
				data := disk(copyOf(t, saved))
				must.Do(data.write(name, []byte(damage)))
				b = newBench(t, string(data), a)
				b.tell(troubleOf(l3, nil))
				reports := b.ping(4, 1)
				wantStory(t, reports, 3, `A+`)
				wantStory(t, reports, 2, `\??\.+`)
				b.stop()
				if kept, _ := os.ReadFile(data.path(name + ".damaged")); !bytes.Equal(kept, []byte(damage)) || !strings.Contains(b.log.String(), name) {
					t.Errorf("%s was not set aside, or the log does not say so: %s", name, &b.log)
				}
			}
		}
	})
}

func TestAFileOfALaterReleaseIsNotTakenForDamaged(t *testing.T) {
	data := disk(t.TempDir())
	must.Do(data.write(doubtsFile, []byte(`{"version": 999}`)))
	if _, err := New(Config{Window: window, Data: string(data)}); err == nil || !strings.Contains(err.Error(), "does not know") {
		t.Errorf("got %v", err)
	}
}
