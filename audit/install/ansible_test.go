//go:build integration && linux

package install

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

// inside names the work folder, to the test's second run in namespaces of its own.
const inside = "QUORVET_INSTALL_TEST"

// makeHost mounts the root of the host $1, which has the role from $2 at /srv and the operator's files at /mnt.
const makeHost = `mkdir $1 && mount -t tmpfs none $1 && cd $1 && mkdir changes work root
mount -t overlay -o lowerdir=/,upperdir=changes,workdir=work none root
mount -t proc none root/proc && mount -t tmpfs -o mode=755 none root/dev
mkdir root/dev/shm && for d in null urandom; do touch root/dev/$d && mount --bind /dev/$d root/dev/$d; done
mount -t tmpfs none root/var/lib/apt/lists # Reading them would take most of the time.
mkdir run && mount --bind run root/run
mount --bind -o ro "$2" root/srv && mount --bind -o ro ../operator root/mnt`

// runUnit does what systemd would for the collector $1, if its unit is enabled.
const runUnit = `unit=/etc/systemd/system/multi-user.target.wants/quorvet-collector@$1.service name=$1
setting() { sed -n "s/%i/$name/; s/^$1=-\?//p" $unit; }
for file in $(setting EnvironmentFile); do [ ! -e $file ] || . $file; done
eval exec runuser -u $(setting User) -- $(setting ExecStart)`

type site struct {
	*testing.T
	tokens []string
}

func (s *site) sh(script string, args ...string) string {
	s.Helper()
	output, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...).CombinedOutput()
	if err != nil {
		s.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

func on(host string, command ...string) *exec.Cmd {
	cmd := exec.Command("chroot", append([]string{host + "/root"}, command...)...)
	cmd.Env = []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin", "HOME=/root", "LC_ALL=C.UTF-8", "SYSTEMD_OFFLINE=1", "GOMAXPROCS=2", "ANSIBLE_LOG_PATH=/var/log/ansible.log"}
	return cmd
}

// start leaves a program running until the namespaces end.
func start(cmd *exec.Cmd) {
	cmd.Stderr = os.Stderr
	must.Do(cmd.Start())
}

// play runs the playbook as verbosely as it can, and wants some texts in its output.
func (s *site) play(host, settings string, want ...string) {
	output, _ := on(host, "ansible-playbook", "-vvvv", "--diff", "-i", "/mnt/hosts", "--limit", host, "--connection", "local", "/srv/collectors.yml",
		"-e", "ansible_python_interpreter=/usr/bin/python3 quorvet_package=/mnt/quorvet.deb "+settings).CombinedOutput()
	s.wantNoToken("Ansible's output", output)
	for _, text := range want {
		if !bytes.Contains(output, []byte(text)) {
			s.Errorf("on %s with %q, the output lacks %q:\n%s", host, settings, text, output[max(0, len(output)-6000):])
		}
	}
}

func (s *site) wantNoToken(where string, text []byte) {
	for _, token := range s.tokens {
		if bytes.Contains(text, []byte(token)) {
			s.Errorf("a token shows in %s", where)
		}
	}
}

// watchProcesses looks at what ps would show, until it is stopped. It may miss a brief process, but Ansible's output has each command too.
func (s *site) watchProcesses() (stop func()) {
	done := make(chan struct{})
	go func() {
		for {
			for _, path := range must.Get(filepath.Glob("/proc/[0-9]*")) {
				for _, file := range []string{"/cmdline", "/environ"} {
					text, _ := os.ReadFile(path + file) // The process may have ended.
					s.wantNoToken(path+file, text)
				}
			}
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	return func() { done <- struct{}{} }
}

func TestTheAnsibleRoleInstallsAndJoinsCollectors(t *testing.T) {
	if dir := os.Getenv(inside); dir != "" {
		role := must.Get(filepath.Abs("../../deploy/ansible"))
		t.Chdir(dir)
		(&site{T: t}).deploy(role)
		return
	}
	if os.Geteuid() != 0 {
		t.Skip("the package makes a user, which takes root")
	}
	dir := t.TempDir() // It is removed from out here, where nothing is mounted on it.
	(&site{T: t}).sh(`../../scripts/release "$1/operator" $(go env GOHOSTARCH) && cd "$1"
		mv operator/*.deb operator/quorvet.deb && dpkg-deb --extract operator/quorvet.deb . && mv usr/bin/quorvet .`, dir)
	again := exec.Command("unshare", "--net", "--mount-proc", "--pid", "--fork", "--kill-child", os.Args[0], "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"="+dir, "GOMAXPROCS=2")
	if output, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func (s *site) deploy(role string) {
	s.tokens = strings.Fields(s.sh(`ip link set lo up
		printf 'line,address\nL1,127.0.0.2\n' > lines.csv
		printf 'collector\nc0\nc1\nc2\n' > collectors.csv
		printf '[collectors]\nc0\nc1\nc2\n[all:vars]\nquorvet_options=--probe icmp --probe-every 200ms\n' > operator/hosts
		./quorvet init fleet --lines lines.csv --collectors collectors.csv --no-collector-keys --window 2s --aggregators 127.0.0.1:7400 > init.log 2>&1 || { cat init.log; exit 1; }
		./quorvet admin join-tokens collectors.csv fleet > operator/tokens.csv
		sed -n 's/^c0,/c2,/p' operator/tokens.csv > operator/spent.csv
		sed -n 's/^c[0-9],//p' operator/tokens.csv`))
	hosts := []string{"c0", "c1", "c2"}
	if len(s.tokens) != len(hosts) {
		s.Fatalf("the tokens are %q", s.tokens)
	}
	start(exec.Command("./quorvet", "aggregator", "fleet/aggregators/0"))
	for _, host := range hosts {
		s.sh(makeHost, host, role)
	}

	const tokens, passes, fails = "quorvet_tokens=/mnt/tokens.csv", "failed=0", "failed=1"
	stop, spent := s.watchProcesses(), make(chan struct{})
	var plays sync.WaitGroup
	plays.Go(func() {
		s.play("c0", tokens, passes)
		close(spent)
		s.play("c0", "", passes, "changed=0 ")
	})
	plays.Go(func() {
		s.play("c1", tokens+" quorvet_options=--no-such-flag", passes)
		s.play("c1", "", passes, "RUNNING HANDLER [quorvet_collector : Restart the collector]")
	})
	s.play("c2", "", fails, "There is no token for c2")
	<-spent
	s.play("c2", "quorvet_tokens=/mnt/spent.csv", fails, "quorvet: error:")
	s.wantNoTokenOn("c2")
	s.play("c2", tokens, passes)
	plays.Wait()
	if stop(); s.Failed() {
		return
	}

	for _, host := range hosts {
		s.wantNoTokenOn(host)
		start(on(host, "sh", "-ec", runUnit, "sh", host))
	}
	s.await("status", "3 of 3 heard")
	s.await("alerts", ": 0 alerts, 0 blind, 0 degraded") // Each has pinged the line, and reports it well.
}

func (s *site) wantNoTokenOn(host string) {
	grep := exec.Command("grep", "-rlFf-", host+"/changes", host+"/run")
	grep.Stdin = strings.NewReader(strings.Join(s.tokens, "\n"))
	if output, _ := grep.CombinedOutput(); grep.ProcessState.ExitCode() != 1 {
		s.Errorf("a search for tokens on %s gave %s", host, output)
	}
}

func (s *site) await(command, want string) {
	var output string
	for deadline := time.Now().Add(5 * time.Minute); !strings.Contains(output, want); time.Sleep(500 * time.Millisecond) {
		if output = s.sh(fmt.Sprintf("./quorvet %s fleet || true", command)); time.Now().After(deadline) {
			s.Fatalf("%s never said %q, but:\n%s", command, want, output)
		}
	}
}
