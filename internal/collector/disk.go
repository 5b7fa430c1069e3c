package collector

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/quorvet/quorvet/internal/support/durable"
)

// The files of a collector's data folder.
const (
	assignmentFile = "assignment"
	baselinesFile  = "baselines"
	damagedFile    = baselinesFile + damagedSuffix
	damagedSuffix  = ".damaged"
	doubtsFile     = "doubts.json"
	kafkaFile      = "kafka.json"
	graphsFolder   = "graphs"
	linesFile      = "lines.txt"
	memoFile       = "memo.json"
	placesFile     = "places.json"
	statesFile     = "states"
	unsavedFile    = "unsaved"
	addressFile    = "address"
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

// errDamaged says that a file is not as any release wrote it.
var errDamaged = errors.New("the file is damaged")

// readJSON reads a file of any version from 1 to the newest. It returns the zero value if the file was never written, and with an error.
func readJSON[T any](d disk, name string, newest int) (value T, _ error) {
	data, err := d.read(name)
	if data == nil {
		return value, err
	}
	var file struct{ Version int }
	if err := json.Unmarshal(data, &file); err == nil && file.Version > newest {
		return value, fmt.Errorf("%s is in a format that this build does not know: run the release that wrote it, or remove it", d.path(name))
	}
	if file.Version < 1 || json.Unmarshal(data, &value) != nil {
		return *new(T), errDamaged
	}
	return value, nil
}

// setAside takes the error from reading a file, and returns nil if the file was only damaged, since the collector can do without any of its files.
// It keeps a copy. The file stays until it is next written, so that a crash does not make it look like one that was never needed.
func (d disk) setAside(name string, err error, logger *slog.Logger) error {
	if !errors.Is(err, errDamaged) {
		return err
	}
	if data, _ := d.read(name); data != nil {
		_ = d.write(name+damagedSuffix, data) // The copy is only for whoever looks into it.
	}
	logger.Error("going on without a file that is damaged", "file", d.path(name), "kept_as", d.path(name+damagedSuffix))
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
