package child

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func start(t *testing.T, g *Group, cmd *exec.Cmd) *Process {
	t.Helper()
	p, err := g.Start(cmd.Args[0], cmd)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestOnlyUnaskedExitsAreFailures(t *testing.T) {
	g, err := NewGroup("")
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	start(t, g, exec.Command("sleep", "600")).Kill()
	paused := start(t, g, exec.Command("sleep", "600"))
	paused.Pause()
	start(t, g, exec.Command("sh", "-c", "exit 3"))
	if err := <-g.Failed(); !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("got %v", err)
	}
	if g.Close(); paused.Running() {
		t.Error("a paused process outlived Close")
	}
}

const scratchVariable = "CHILD_TEST_SCRATCH"

func TestNothingOutlivesAKilledParent(t *testing.T) {
	if scratch := os.Getenv(scratchVariable); scratch != "" {
		actAsParent(t, scratch)
	}
	scratch := t.TempDir()
	parent := exec.Command(os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), scratchVariable+"="+scratch)
	pipe, err := parent.StdoutPipe()
	if err == nil {
		err = parent.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	output := bufio.NewReader(pipe)
	if line, _ := output.ReadString('\n'); line != "started\n" {
		t.Fatalf("the parent said %q", line)
	}
	_ = parent.Process.Kill()
	// The grandchildren hold the pipe, so it ends only when they have.
	_, _ = io.Copy(io.Discard, output)
	_ = parent.Wait()
	for _, err := os.Stat(scratch); err == nil; _, err = os.Stat(scratch) {
		time.Sleep(10 * time.Millisecond)
	}
}

func actAsParent(t *testing.T, scratch string) {
	g, err := NewGroup(scratch)
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	for _, pause := range []bool{false, true} {
		cmd := exec.Command("sleep", "3600")
		cmd.Stdout = os.Stdout
		if p := start(t, g, cmd); pause {
			p.Pause()
		}
	}
	_, _ = os.Stdout.WriteString("started\n")
	time.Sleep(time.Hour)
}
