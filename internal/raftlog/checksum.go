package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble answers a wrong checksum by flipping each bit in turn, to name the one that changed. For a block
// of some megabytes that takes a minute, at every read. So the blocks of tables are checked here first.

// compactionRetry spaces out the compactions that meet a corrupt block. In the newest level, Pebble retries them with no pause.
const compactionRetry = time.Second

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkingFS refuses a corrupt block of a table at once.
type checkingFS struct{ vfs.FS }

func (f checkingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return checkedTable{file, f.PathBase(name), info.Size(), slices.Contains(options, vfs.SequentialReadsOption)}, nil
}

type checkedTable struct {
	vfs.File
	name string
	size int64
	// inBulk says that it was opened to be read right through, as by a compaction.
	inBulk bool
}

// ReadAt relies on Pebble reading one block at a time, with the checksum that ends it. Only the footer, which ends the file, has another form.
func (t checkedTable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if err != nil || n < crc32.Size || offset+int64(n) == t.size {
		return n, err
	}
	sum := crc32.Checksum(p[:n-crc32.Size], castagnoli)
	if stored := (sum>>15 | sum<<17) + 0xa282ead8; stored != binary.LittleEndian.Uint32(p[n-crc32.Size:]) { // LevelDB's table format masks it so.
		if t.inBulk {
			time.Sleep(compactionRetry)
		}
		return 0, fmt.Errorf("%w: the block at byte %d of %s has a wrong checksum", pebble.ErrCorruption, offset, t.name)
	}
	return n, nil
}
