package raftlog

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorvet/quorvet/internal/raftlog/core"
)

func imageOf(t *testing.T, s *store) []byte {
	var image bytes.Buffer
	check(t, s.read(func(v *view) error {
		return writeImage(&image, v, imageRequest{header: imageHeader{label: label{formatVersion, testCluster}}})
	}))
	return image.Bytes()
}

func stageImage(t *testing.T, s *store, image []byte) (*pebble.Batch, error) {
	reader, err := openImage(bytes.NewReader(image), testCluster)
	check(t, err)
	return s.stage(reader)
}

func storeWithManyKeys(t *testing.T) *store {
	s := openTestStore(t, vfs.NewMem())
	update(t, s, func(tx Tx) {
		for i := range 4000 {
			tx.Set(fmt.Append(nil, "many", i), bytes.Repeat([]byte("x"), 1000))
		}
	})
	return s
}

// A large fleet has gigabytes of keys, and a batch can hold only four.
func TestAStateIsInstalledWithoutHoldingItsKeysInMemory(t *testing.T) {
	ahead, behind := storeWithManyKeys(t), openTestStore(t, vfs.NewMem())
	install, err := stageImage(t, behind, imageOf(t, ahead))
	check(t, err)
	if install.Len() > 4096 {
		t.Errorf("the batch holds %d bytes", install.Len())
	}
	check(t, behind.commit(install, true))
	if dump(t, behind, false) != dump(t, ahead, false) {
		t.Error("the copy differs")
	}
}

// Each copy follows one that failed, and one that was never installed.
func TestEachInstallReplacesAllKeys(t *testing.T) {
	unwanted, ahead, behind := imageOf(t, storeWithManyKeys(t)), openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
	for round := range 3 {
		update(t, behind, func(tx Tx) { tx.Set([]byte("own"), nil) })
		before := dump(t, behind, false)
		if _, err := stageImage(t, behind, unwanted[:len(unwanted)/2]); err == nil {
			t.Fatal("half an image was taken")
		}
		_, err := stageImage(t, behind, unwanted)
		if check(t, err); dump(t, behind, false) != before {
			t.Fatal("keys that are only staged can be read")
		}
		update(t, ahead, func(tx Tx) {
			tx.Delete(fmt.Append(nil, round-1))
			tx.Set(fmt.Append(nil, round), []byte("v"))
		})
		install, err := stageImage(t, behind, imageOf(t, ahead))
		check(t, err)
		update(t, behind, func(tx Tx) { tx.Set([]byte("meanwhile"), nil) })
		check(t, behind.writeLog(install, []core.Write{{Install: &core.Head{Applied: core.Point{Index: 9, Term: 1}}}}, true))

		salvaged, restored := openTestStore(t, vfs.NewMem()), openTestStore(t, vfs.NewMem())
		check(t, behind.read(func(v *view) error { return copyMutable(v, salvaged) }))
		install, err = stageImage(t, restored, imageOf(t, behind))
		check(t, err)
		check(t, restored.commit(install, true))
		for name, s := range map[string]*store{"replica": behind, "salvaged": salvaged, "restored": restored} {
			if got, want := dump(t, s, true), fmt.Sprint(round, "=v"); got != want {
				t.Fatalf("the %s store holds %.80q, not %q", name, got, want)
			}
		}
	}
}
