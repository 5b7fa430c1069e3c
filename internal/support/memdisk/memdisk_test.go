package memdisk

import (
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestThePowerCanBeCutDuringAnyOperation(t *testing.T) {
	disk := New()
	must.Do(must.Get(disk.Create("a", "")).Close())
	var all sync.WaitGroup
	for _, operation := range []func(){
		func() { disk.CrashClone(vfs.CrashCloneCfg{}) },
		func() { must.Do(must.Get(disk.Lock("lock")).Close()) },
		func() {
			must.Do(must.Get(disk.ReuseForWrite("a", "b", "")).Close())
			must.Do(disk.Rename("b", "a"))
		},
	} {
		all.Go(func() {
			for range 20000 {
				operation()
			}
		})
	}
	all.Wait()
	if names := must.Get(disk.List("")); !slices.Equal(slices.Sorted(slices.Values(names)), []string{"a", "lock"}) {
		t.Errorf("the files are %q", names)
	}
}
