package collector

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/quorvet/quorvet/internal/support/durable"
)

// The files of a collector's data folder.
const (
	baselinesFile = "baselines"
	damagedFile   = "baselines.damaged"
	doubtsFile    = "doubts.json"
	kafkaFile     = "kafka.json"
	graphsFolder  = "graphs"
	linesFile     = "lines.txt"
	memoFile      = "memo.json"
	statesFile    = "states"
	unsavedFile   = "unsaved"
	addressFile   = "address"
)

// A disk is the path of a data folder. The empty one keeps nothing.
type disk string

func (d disk) path(name string) string { return filepath.Join(string(d), name) }

// read returns nil for a file that was never written.
func (d disk) read(name string) ([]byte, error) {
	if d == "" {
		return nil, nil
	}
	data, err := os.ReadFile(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// readJSON reads a file of any version from 1 to the newest. It leaves value alone if the file was never written.
func (d disk) readJSON(name string, newest int, value any) error {
	data, err := d.read(name)
	if data == nil {
		return err
	}
	var file struct{ Version int }
	if json.Unmarshal(data, &file) != nil || file.Version < 1 || file.Version > newest || json.Unmarshal(data, value) != nil {
		return fmt.Errorf("%s is damaged, or in a format that this build does not know: remove it", d.path(name))
	}
	return nil
}

// write replaces a file, so that a reader or a crash finds the old content or the new.
func (d disk) write(name string, data []byte) error {
	if d == "" {
		return nil
	}
	return durable.Replace(d.path(name), 0o666, durable.Bytes(data))
}

// writeInPlace opens a file with some further flags, writes to it and syncs it. That is cheaper than to replace it, but a crash may leave a part.
func (d disk) writeInPlace(name string, flags int, data []byte) error {
	file, err := os.OpenFile(d.path(name), os.O_WRONLY|flags, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
