package aggregator

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestContactLapsesUnlessAnAdministratorSaysThatAllAreDown(t *testing.T) {
	file := filepath.Join(t.TempDir(), "alone")
	synctest.Test(t, func(t *testing.T) {
		c := contact{aloneFile: file}
		var cutOff atomic.Bool
		go c.keep(t.Context(), func(ctx context.Context) error {
			if cutOff.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		after := func(pause time.Duration, want bool, when string) {
			time.Sleep(pause)
			if synctest.Wait(); c.within(10*time.Minute) != want {
				t.Errorf("%s: in contact is %v", when, !want)
			}
		}
		after(time.Hour, true, "with a majority")
		cutOff.Store(true)
		after(9*time.Minute, true, "early in an outage")
		after(time.Minute, false, "after ten minutes")
		must.Do(os.WriteFile(file, nil, 0o600))
		must.Do(os.Chtimes(file, time.Now(), time.Now()))
		after(23*time.Hour, true, "on an administrator's word")
		after(time.Hour, false, "a day after that word")
		cutOff.Store(false)
		after(2*contactEvery, true, "once the majority is back")
	})
}
