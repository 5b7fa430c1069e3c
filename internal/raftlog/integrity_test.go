package raftlog

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The last record of this manifest crosses two ends of blocks.
func TestATornManifestIsToldFromACorruptOne(t *testing.T) {
	const block, dir = 32 << 10, "store"
	disk := vfs.NewMem()
	db, err := pebble.Open(dir, &pebble.Options{FS: disk, DisableAutomaticCompactions: true, Logger: pebbleLogger{&store{log: slog.New(slog.DiscardHandler)}}})
	check(t, err)
	desc, err := pebble.Peek(dir, disk)
	check(t, err)
	read := func() []byte {
		file, err := disk.Open(desc.ManifestFilename)
		check(t, err)
		defer file.Close()
		data, err := io.ReadAll(file)
		check(t, err)
		return data
	}
	var start int
	for _, keyBytes := range []int{10, 10, block} { // A record names its table's first and last key.
		start = len(read())
		check(t, db.Set(fmt.Appendf(nil, "%0*d", keyBytes, 1), nil, nil))
		check(t, db.Flush())
	}
	check(t, db.Close())
	whole := read()
	if len(whole) < 2*block {
		t.Fatalf("the manifest has only %d bytes", len(whole))
	}
	verdict := func(manifest []byte) error {
		file, err := disk.Create(desc.ManifestFilename, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.Write(slices.Clone(manifest))
		check(t, err)
		check(t, file.Close())
		return checkManifest(disk, dir)
	}
	for _, around := range []int{start + 10, block, 2 * block, len(whole) - 10} {
		for cut := around - 10; cut <= around+10; cut++ {
			if err := verdict(whole[:cut]); err != nil {
				t.Errorf("cut at %d: %v", cut, err)
			}
		}
	}
	if err := verdict(slices.Concat(whole[:2*block+20], make([]byte, 1000))); err != nil {
		t.Errorf("with zeros after the cut: %v", err)
	}
	for _, at := range []int{start - 10, start + 10, block + 10, 2*block + 20} {
		flipped := slices.Clone(whole)
		if flipped[at] ^= 4; verdict(flipped) == nil {
			t.Errorf("a flipped bit at %d was not found", at)
		}
	}
}
