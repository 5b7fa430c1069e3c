package collector

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// The folder is what that release left three windows into a fault on L3. Never change it.
func TestAFaultSurvivesAnUpgrade(t *testing.T) {
	const savedAfter = 630 * time.Second
	data := t.TempDir()
	must.Do(os.CopyFS(data, os.DirFS("testdata/9e89247")))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(savedAfter)
		b := newBench(t, data, assignment(0, names(0, 20)))
		b.broken = "L3"
		for range 50 {
			b.poll(window)
			b.wantLast([]uint32{3}, nil)
		}
		b.broken = ""
		b.poll(2 * window)
		b.wantLast(nil, nil)
	})
}
