package main

import (
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quorvet/quorvet/internal/support/must"
)

func TestABackupReplacesOnlyARegularFile(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "pipe")
	must.Do(unix.Mkfifo(pipe, 0o600))
	for _, file := range []string{pipe, dir} {
		err := backupCommand{File: file, Cluster: clusterFlags{Dir: dir}}.Run(t.Context(), nil)
		if err == nil || !strings.Contains(err.Error(), "not a regular file") {
			t.Errorf("a backup to %s gave the error %v", file, err)
		}
	}
}
