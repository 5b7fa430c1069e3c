package simcluster

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// ownProcess is set in the environment of a process that runs one cluster. Set it by hand to profile or debug one test.
const ownProcess = "SIMCLUSTER_OWN_PROCESS"

// Run is RunHere in a process of its own, which runs the calling test again. So a test or
// subtest may call it once, outside any bubble, and must make its checks inside test.
// It calls t.Parallel, so the caller must not.
//
// Libraries keep channels in global variables, and a channel cannot outlive the bubble that made it.
func Run(t *testing.T, config Config, test func(*testing.T, *Cluster)) {
	t.Helper()
	if os.Getenv(ownProcess) != "" {
		RunHere(t, config, test)
		return
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^")+"$")
	if deadline, ok := t.Deadline(); ok { // It must be the first to time out, and show its goroutines.
		cmd.Args = append(cmd.Args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	if dir := flag.Lookup("test.gocoverdir").Value.String(); dir != "" {
		cmd.Args = append(cmd.Args, "-test.gocoverdir="+dir)
	}
	cmd.Env = append(Environment(), ownProcess+"=1")
	output, err := cmd.CombinedOutput()
	if t.Logf("%s", output); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("the cluster's process did not pass: %v", err)
	}
}

// Environment is this process's, with the settings under which a cluster runs fastest.
func Environment() []string { return append(os.Environ(), "GOMAXPROCS=1", "GOGC=1000") }
