package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quorvet/quorvet/internal/raftlog"
	"github.com/quorvet/quorvet/internal/support/must"
)

func TestABackupThatHasLostHistoryDoesNotReplaceOneThatMayHaveIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	must.Do(os.WriteFile(path, []byte("earlier"), 0o600))
	for want, lost := range [][]raftlog.LostError{nil, {{Stream: 1, From: 3, To: 5}}} {
		must.Do(keepEarlier(path, lost))
		if kept := must.Get(filepath.Glob(path + ".before-*")); len(kept) != want {
			t.Errorf("with %v lost, it kept %v", lost, kept)
		}
	}
}
