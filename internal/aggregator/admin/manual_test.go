//go:build integration && unix

package admin_test

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

var manual = flag.Bool("manual", false, "run docs/operations.md, which takes six minutes and two cores")

// The manual's shell blocks are run unchanged, so ports 7400 to 7405 must be free.
func TestTheManualRunsAsWritten(t *testing.T) {
	if !*manual {
		t.Skip("give -manual")
	}
	script := "set -eu\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(must.Get(os.ReadFile("../../../docs/operations.md"))), -1) {
		script += block[1]
	}
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-v", "-c", script)
	shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), "PATH="+filepath.Dir(binary)+":"+os.Getenv("PATH"))
	transcript := must.Get(os.Create(filepath.Join(shell.Dir, "transcript")))
	defer transcript.Close()
	shell.Stdout, shell.Stderr, shell.SysProcAttr = transcript, transcript, &syscall.SysProcAttr{Setpgid: true}
	must.Do(shell.Start())
	err := shell.Wait()
	_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // Whatever a failed run left.

	text := string(must.Get(os.ReadFile(transcript.Name())))
	if t.Log(text); err != nil || !strings.Contains(text, "Windows are kept for ever.\nkill") {
		t.Fatalf("the manual stopped early: %v", err)
	}
}
