package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestAFailedWriteLeavesOnlyTheOldFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "absent", "key")
	must.Do(Replace(path, 0o600, Bytes([]byte("first, and longer"))))
	must.Do(Replace(path, 0o600, Bytes([]byte("old"))))
	err := Replace(path, 0o600, func(w io.Writer) error {
		return errors.Join(Bytes([]byte("half"))(w), io.ErrUnexpectedEOF)
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the failure came back as %v", err)
	}
	if text, mode := must.Get(os.ReadFile(path)), must.Get(os.Stat(path)).Mode(); string(text) != "old" || mode != 0o600 {
		t.Errorf("the file holds %q, with mode %v", text, mode)
	}
	if files := must.Get(os.ReadDir(filepath.Dir(path))); len(files) != 1 {
		t.Errorf("the folder holds %v", files)
	}
}
