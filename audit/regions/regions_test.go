//go:build integration && linux

package regions

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/cluster"
	"github.com/quorvet/quorvet/internal/support/must"
)

// The regions form a ring. Each has a namespace for its collectors and one for its lines, joined
// to the test's own, which has the aggregators. Nothing leads out of them.
var (
	linesOf      = []int{256, 160, 96, 64, 64}
	collectorsOf = []int{10, 8, 6, 5, 5}
)

const (
	window = time.Second
	// inside names the program, once the test runs in its namespaces.
	inside = "REGIONS_TEST_PROGRAM"
)

func neighbours(region int) (left, right int) {
	return (region + len(linesOf) - 1) % len(linesOf), (region + 1) % len(linesOf)
}

func topology() string {
	script := "mount -t tmpfs none /run; ip link set lo up; ip address add 10.0.0.1/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward\n"
	for r := range linesOf {
		for side, space := range []string{"edge", "lines"} {
			script += fmt.Sprintf(`ip netns add %[1]s%[2]d; ip link add %[1]s%[2]d type veth peer up0 netns %[1]s%[2]d
ip address add 10.%[3]d.%[2]d.1/24 dev %[1]s%[2]d; ip link set %[1]s%[2]d up
ip -n %[1]s%[2]d address add 10.%[3]d.%[2]d.2/24 dev up0; ip -n %[1]s%[2]d link set up0 up; ip -n %[1]s%[2]d link set lo up
`, space, r, 1+side)
		}
		script += fmt.Sprintf(`ip -n lines%[1]d route add local 10.10%[1]d.0.0/16 dev lo; ip -n lines%[1]d route add default via 10.2.%[1]d.1
ip route add 10.10%[1]d.0.0/16 via 10.2.%[1]d.2; ip -n edge%[1]d route add 10.0.0.1 via 10.1.%[1]d.1
`, r)
		left, right := neighbours(r)
		for _, reached := range []int{left, r, right} {
			script += fmt.Sprintf("ip -n edge%[1]d route add 10.10%[2]d.0.0/16 via 10.1.%[1]d.1\n", r, reached)
		}
	}
	return script
}

// lists returns the lines, and the collectors with and without their regions.
func lists() (lines, regional, plain string) {
	lines, regional, plain = "line,region,node,port,address\n", "collector,region,reaches\n", "collector\n"
	for r := range linesOf {
		for i := range linesOf[r] {
			lines += fmt.Sprintf("r%[1]d-L%[2]d,r%[1]d,olt-%[3]d,%[4]d,10.10%[1]d.%[3]d.%[5]d\n", r, i, i/32, i/8, i%32+1)
		}
		left, right := neighbours(r)
		for i := range collectorsOf[r] {
			regional, plain = regional+fmt.Sprintf("r%[1]d-c%[2]d,r%[1]d,r%[3]d;r%[4]d\n", r, i, left, right), plain+fmt.Sprintf("r%d-c%d\n", r, i)
		}
	}
	return lines, regional, plain
}

// A carrier is a cluster in that network.
type carrier struct {
	*testing.T
	program, dir string
	reader       *client.Client
	collectors   [][]*exec.Cmd // by region
}

// onACarrier runs a test again in namespaces of its own. All its processes end with them.
func onACarrier(t *testing.T, test func(*carrier)) {
	t.Parallel()
	if program := os.Getenv(inside); program != "" {
		c := &carrier{T: t, program: program, dir: filepath.Join(filepath.Dir(program), "fleet")}
		c.run("bash", "-ec", topology())
		test(c)
		return
	}
	again := exec.Command("unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", "--kill-child", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"="+must.Get(cluster.Build(t.TempDir())), "GOMAXPROCS=2")
	output, err := again.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Error(err)
	}
}

func (c *carrier) run(program string, args ...string) {
	c.Helper()
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		c.Fatalf("%s %.80s: %v\n%s", program, args, err, output)
	}
}

func (c *carrier) file(text string) string {
	path := filepath.Join(c.TempDir(), "list.csv")
	must.Do(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c *carrier) start(lines, collectors string) {
	c.run(c.program, "init", c.dir, "--lines", c.file(lines), "--collectors", c.file(collectors), "--per-line", "5", "--window", window.String(),
		"--aggregators", "10.0.0.1:7400,10.0.0.1:7401,10.0.0.1:7402")
	for index := range 3 {
		must.Do(exec.Command(c.program, "aggregator", folder.AggregatorDir(c.dir, index)).Start())
	}
	c.collectors = make([][]*exec.Cmd, len(collectorsOf))
	for r, count := range collectorsOf {
		for i := range count {
			collector := exec.Command("ip", "netns", "exec", fmt.Sprint("edge", r), c.program, "collector", folder.CollectorDir(c.dir, fmt.Sprintf("r%d-c%d", r, i)),
				"--probe", "icmp", "--probe-every", "500ms")
			must.Do(collector.Start())
			c.collectors[r] = append(c.collectors[r], collector)
		}
	}
	c.reader = must.Get(client.New(must.Get(cluster.Access(c.dir, principal.Reader))))
}

// until returns the first window from now on that satisfies a condition.
func (c *carrier) until(what string, holds func(*client.Window) bool) *client.Window {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 3*time.Minute)
	defer cancel()
	var last client.Summary
	for w, err := range c.reader.Follow(ctx, client.FromLatest) {
		if err == nil && holds(w) {
			c.Logf("window %d: %s", w.Number, what)
			return w
		} else if err == nil {
			last = w.Summary
		}
	}
	c.Fatalf("waited in vain until %s; the last window was %+v", what, last)
	return nil
}

// loseRegion cuts off a region's lines and collectors at once. The neighbours must raise an alert for each line, and for no other.
func (c *carrier) loseRegion(r int) {
	c.until("no line is blind", func(w *client.Window) bool { return w.BlindLines == 0 && w.AlertCount == 0 })
	c.run("bash", "-ec", fmt.Sprintf("ip -n edge%[1]d link set up0 down; ip -n lines%[1]d link set up0 down", r))
	for _, collector := range c.collectors[r] {
		must.Do(collector.Process.Kill())
	}
	lost, held := time.Now(), 0
	c.until("its lines have alerted for 20 windows", func(w *client.Window) bool {
		for _, alert := range w.Alerts {
			if !strings.HasPrefix(alert.Line, fmt.Sprintf("r%d-", r)) {
				c.Fatalf("%s alerts", alert.Line)
			}
		}
		if w.AlertCount == linesOf[r] && w.BlindLines == 0 {
			if held++; held == 1 {
				c.Logf("all %d lines of r%d alert after %v", linesOf[r], r, time.Since(lost).Round(time.Second))
			}
		} else {
			held = 0 // With no member to spare, one late report leaves its lines to a late alert.
		}
		return held == 20
	})
}

// breakAJudgedLine silences the first line of some region, and returns the window in which it first alerts.
func (c *carrier) breakAJudgedLine() (since int64, line string) {
	blind := must.Get(c.reader.Blind(c.Context(), c.until("a window closes", func(*client.Window) bool { return true }).Number)).Lines
	for r := range linesOf {
		for node := range linesOf[r] / 32 {
			if line = fmt.Sprintf("r%d-L%d", r, 32*node); !slices.Contains(blind, line) {
				c.run("ip", "netns", "exec", fmt.Sprint("lines", r), "nft",
					fmt.Sprintf("table inet faults { chain input { type filter hook input priority 0; ip daddr 10.10%d.%d.1 drop; }; }", r, node))
				return c.until(line+" alerts", func(w *client.Window) bool { return w.AlertCount > 0 }).Number, line
			}
		}
	}
	c.Fatal("every node is blind")
	return 0, ""
}

// checkOnlyFault wants a line never to read as healthy in some windows, and no other to alert.
func (c *carrier) checkOnlyFault(line string, first, last int64) {
	unjudged, mostBlind := 0, 0
	for w, err := range c.reader.Follow(c.Context(), first) {
		if must.Do(err); w.Number > last {
			break
		}
		if mostBlind = max(mostBlind, w.BlindLines); slices.ContainsFunc(w.Alerts, func(a client.Alert) bool { return a.Line != line }) {
			c.Fatalf("window %d has %d alerts, such as %s", w.Number, w.AlertCount, w.Alerts[len(w.Alerts)-1].Line)
		}
		if w.AlertCount > 0 {
			continue
		}
		unjudged++
		if !slices.Contains(must.Get(c.reader.Blind(c.Context(), w.Number)).Lines, line) && !slices.Contains(must.Get(c.reader.Undecided(c.Context(), w.Number)).Lines, line) {
			c.Fatalf("%s reads as healthy in window %d", line, w.Number)
		}
	}
	c.Logf("%s had no verdict in %d of %d windows, and at most %d lines were blind", line, unjudged, last-first+1, mostBlind)
}

func TestTheNeighboursRaiseTheAlertsOfARegionThatGoesDark(t *testing.T) {
	onACarrier(t, func(c *carrier) {
		lines, regional, _ := lists()
		c.start(lines, regional)
		c.loseRegion(0)
	})
}

func TestLinesThatWereOutOfReachAreJudgedOnceCollectorsHaveRegions(t *testing.T) {
	onACarrier(t, func(c *carrier) {
		lines, regional, plain := lists()
		c.start(lines, plain)
		first := c.until("some lines are judged", func(w *client.Window) bool { return w.BlindLines < 640 }).Number
		c.Logf("with no regions, %d of 640 lines are blind", c.until("time passes", func(w *client.Window) bool { return w.Number > first+20 }).BlindLines)
		since, dead := c.breakAJudgedLine()
		began := time.Now()
		c.run(c.program, "apply", c.dir, "--collectors", c.file(regional), "--warm-up", "10s", "--accept-risks", "--wait")
		c.Logf("the change took %v", time.Since(began).Round(time.Second))
		last := c.until("only the dead line alerts", func(w *client.Window) bool { return w.BlindLines == 0 && w.AlertCount == 1 }).Number
		c.checkOnlyFault(dead, since, last)
		c.run("ip", "netns", "exec", "lines"+dead[1:2], "nft", "flush", "ruleset")
		c.loseRegion(3)
	})
}
