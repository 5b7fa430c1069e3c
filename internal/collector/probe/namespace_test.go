//go:build integration && linux

package probe

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorvet/quorvet/internal/support/must"
)

// The targets are every address of two ranges in the namespace "lines". Of each,
// .1 is healthy, .2 is dead and .3 loses 30%. Nothing leads out of the test's namespaces.
const topology = `
mount -t tmpfs none /run
ip netns add lines
ip link add near type veth peer far netns lines
ip address add 10.0.0.1/30 dev near; ip address add fd00::1/64 dev near nodad; ip link set near up
ip -n lines address add 10.0.0.2/30 dev far; ip -n lines address add fd00::2/64 dev far nodad
ip -n lines link set far up; ip -n lines link set lo up
ip route add 10.1.0.0/16 via 10.0.0.2; ip route add fd01::/64 via fd00::2
for i in 1 2 3; do ip -n lines address add 10.1.0.$i/32 dev lo; ip -n lines address add fd01::$i/128 dev lo; done
ip netns exec lines nft 'table inet faults { chain input { type filter hook input priority 0
	tcp flags & syn == 0 accept
	ip daddr 10.1.0.2 drop; ip6 daddr fd01::2 drop
	ip daddr 10.1.0.3 numgen random mod 10 < 3 drop; ip6 daddr fd01::3 numgen random mod 10 < 3 drop; }; }'
`

const role = "PROBE_TEST_ROLE"

func shell(t *testing.T, script string) {
	t.Helper()
	if output, err := exec.Command("bash", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
}

// TestMain runs a server in the lines' namespace, if that is its role.
func TestMain(m *testing.M) {
	if os.Getenv(role) != "server" {
		os.Exit(m.Run())
	}
	listener := must.Get(net.Listen("tcp", ":80"))
	fmt.Println()
	for {
		if conn, err := listener.Accept(); err == nil {
			_ = conn.Close()
		}
	}
}

func TestRealTargets(t *testing.T) {
	for name, c := range map[string]struct {
		method Method
		setUp  string
	}{
		"raw":          {ICMP, ""},
		"unprivileged": {ICMP, "echo 0 0 >/proc/sys/net/ipv4/ping_group_range"},
		"tcp":          {TCP, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if os.Getenv(role) != "" {
				shell(t, topology+c.setUp)
				probeRealTargets(t, c.method, name == "raw")
				return
			}
			runInside(t)
		})
	}
}

func probeRealTargets(t *testing.T, method Method, raw bool) {
	server := exec.Command("ip", "netns", "exec", "lines", os.Args[0])
	server.Env = append(os.Environ(), role+"=server")
	listening := must.Get(server.StdoutPipe())
	must.Do(server.Start()) // It ends with the namespace.
	must.Get(listening.Read(make([]byte, 1)))

	var host recorder
	host.aim("10.1.0.1:80", "10.1.0.2:80", "10.1.0.3:80", "10.1.0.1:81", "[fd01::1]:80", "[fd01::2]:80", "[fd01::3]:80", "[fd01::1]:81")
	host.watch(0)
	p := must.Get(New(host.config(method, 20*time.Millisecond)))
	if ping, ok := p.Transport.(*pinger); ok && ping.families[0].sockets[0].raw != raw {
		t.Errorf("raw is %v", !raw)
	}
	run(t, p)
	host.follow(0, func(got counts) bool { return got.answered["[fd01::1]:80"] > 0 }) // IPv6 finds its neighbour.

	got := host.follow(6*time.Second, func(got counts) bool {
		return !slices.ContainsFunc(host.lines, func(line string) bool { return got.lost[line]+got.answered[line] < 100 })
	})
	for i, line := range host.lines {
		want := [...]float64{0, 1, .3, map[Method]float64{TCP: 1}[method]}[i%4]
		tries := got.lost[line] + got.answered[line]
		if share := float64(got.lost[line]) / float64(tries); tries < 100 || share < want-want*(1-want)-.02 || share > want+want*(1-want)+.02 {
			t.Errorf("%s lost %d of %d, want a share of %v", line, got.lost[line], tries, want)
		}
		if took := got.took[line]; want < 1 && (len(took) == 0 || slices.Min(took) > .001) {
			t.Errorf("%s took %v", line, took)
		}
	}

	for _, step := range []struct {
		script string
		lost   int
	}{
		{"ip netns exec lines nft insert rule inet faults input drop", len(host.lines)},
		{"ip -n lines link set far down", 0},
		{"ip link set near down", 0},
	} {
		shell(t, step.script)
		if got := host.follow(time.Second, losing(step.lost)); len(got.lost) != step.lost || len(got.answered) > 0 {
			t.Errorf("after %q: lost %v, answered %v", step.script, got.lost, got.answered)
		}
	}
}

// follow returns the results of the probes that leave from a second from now, and for some time at least. It goes on for
// up to a minute until they are enough, since a starved prober gives its results late, and none for what it lost in a stall.
func (r *recorder) follow(least time.Duration, enough func(counts) bool) counts {
	first := time.Now().Add(time.Second + timeout + calmRound) // The time of such a probe's result.
	r.change(func() { r.since, r.got = first, noCounts() })
	time.Sleep(time.Until(first) + least)
	for done := false; !done && time.Since(first) < time.Minute; time.Sleep(10 * time.Millisecond) {
		r.change(func() { done = enough(r.got) })
	}
	return r.take()
}

func losing(lines int) func(counts) bool {
	return func(got counts) bool { return len(got.lost) >= lines }
}

// runInside runs a test again in namespaces of its own.
func runInside(t *testing.T) {
	inside := exec.Command("unshare", "--map-root-user", "--net", "--mount", "--pid", "--fork", os.Args[0], "-test.run", "^"+t.Name()+"$")
	inside.Env = append(os.Environ(), role+"=prober")
	if output, err := inside.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestDeadNeighboursKeepNoProbeFromBeingSent(t *testing.T) {
	inBothKindsOfSocket(t, "ip route add 10.2.0.0/24 dev near", func(t *testing.T, p *pinger) {
		must.Do(unix.SetsockoptInt(p.families[0].sockets[0].fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 4096))
		const dead = 200
		for i := range uint64(dead) {
			if err := p.Send(i, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 2, 0, byte(1 + i%4)}), 0)); err != nil {
				t.Fatalf("probe %d: %v", i, err)
			}
		}
		must.Do(p.Send(dead, healthy))
		awaitAnswer(t, p, dead)
	})
}

// inBothKindsOfSocket runs a test in namespaces of its own, with a raw socket and with one that needs no privilege.
func inBothKindsOfSocket(t *testing.T, setUp string, test func(t *testing.T, p *pinger)) {
	for name, allow := range map[string]string{"raw": "", "unprivileged": "echo 0 0 >/proc/sys/net/ipv4/ping_group_range"} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(role) == "" {
				runInside(t)
				return
			}
			shell(t, topology+setUp+"\n"+allow)
			p := must.Get(openPinger())
			defer p.Close()
			test(t, p)
		})
	}
}

var healthy = netip.MustParseAddrPort("10.1.0.1:0")

func awaitAnswer(t *testing.T, p *pinger, number uint64) {
	t.Helper()
	for answered, deadline := false, time.Now().Add(time.Minute); !answered; time.Sleep(10 * time.Millisecond) {
		if p.Collect(func(a Answer) { answered = answered || a.Number == number && a.From == healthy.Addr() }); time.Now().After(deadline) {
			t.Fatal("the healthy line's answer never came")
		}
	}
}

func TestAnEchoThatTheMachinesOwnQueueDropsIsNotSent(t *testing.T) {
	inBothKindsOfSocket(t, "", func(t *testing.T, p *pinger) {
		must.Do(p.Send(0, healthy))
		awaitAnswer(t, p, 0)
		shell(t, "tc qdisc add dev near root pfifo limit 0")
		if err := p.Send(1, healthy); err == nil {
			t.Error("its loss would count against the line")
		}
	})
}

func TestARoutersErrorAboutOneLineFailsNoProbeOfAnother(t *testing.T) {
	inBothKindsOfSocket(t, "ip netns exec lines nft insert rule inet faults input ip daddr 10.1.0.2 reject with icmp type host-unreachable", func(t *testing.T, p *pinger) {
		for i := range uint64(20) {
			must.Do(p.Send(2*i, netip.MustParseAddrPort("10.1.0.2:0")))
			must.Do(p.Send(2*i+1, healthy))
			awaitAnswer(t, p, 2*i+1)
		}
	})
}

func TestASessionThatAFirewallKeepsDeadIsLeft(t *testing.T) {
	const firewall = `ip netns exec lines nft 'add set inet faults dead { typeof icmp id; flags dynamic; }
		add rule inet faults input icmp id @dead drop; add rule inet faults input icmp type echo-request add @dead { icmp id }'`
	inBothKindsOfSocket(t, firewall, func(t *testing.T, p *pinger) {
		for i := range uint64(3) { // Each session has only one answer, which may come after it has ended.
			must.Do(p.Send(i, healthy))
			p.families[0].opened = time.Now().Add(-sessionLength)
			p.families[0].renew()
			awaitAnswer(t, p, i)
		}
	})
}

func TestLinesWhoseRoutesAreAllWithdrawnLoseTheirProbes(t *testing.T) {
	t.Parallel()
	if os.Getenv(role) == "" {
		runInside(t)
		return
	}
	shell(t, topology)
	var kept atomic.Value
	kept.Store("")
	start := func() *recorder {
		host := new(recorder)
		host.aim("10.1.0.1", "10.1.0.3")
		host.watch(0)
		config := host.config(ICMP, 20*time.Millisecond)
		config.Link, config.KeepLink = kept.Load().(string), func(name string) { kept.Store(name) }
		run(t, must.Get(New(config)))
		return host
	}
	host := start()
	expect := func(when string, lost int) {
		restarted := start()
		var watching sync.WaitGroup
		for i, host := range []*recorder{host, restarted} {
			watching.Go(func() {
				if got := host.follow(2*time.Second, losing(lost)); len(got.lost) != lost {
					t.Errorf("%s, after %d restarts: lost %v", when, i, got.lost)
				}
			})
		}
		watching.Wait()
	}
	for kept.Load() == "" {
		time.Sleep(10 * time.Millisecond)
	}
	shell(t, "ip route del 10.1.0.0/16; ip link add idle type veth peer other; ip address add 10.3.0.1/24 dev idle")
	expect("with no route, beside an idle interface", 2)
	shell(t, "ip link set idle up; ip link set other up; ip link del near")
	expect("with no interface", 0)
	shell(t, "ip route add default dev idle")
	expect("with no interface, and a default route", 0)
}

// Either a dead node took the route that led through "near", or the lines are well behind an interface that has not come up.
// The machine is the same in both, and this prober has never heard an answer.
func TestLimitAProberThatNeverHadARouteHasNoData(t *testing.T) {
	t.Parallel()
	if os.Getenv(role) == "" {
		runInside(t)
		return
	}
	shell(t, topology+"ip route del 10.1.0.0/16")
	var host recorder
	host.aim("10.1.0.1")
	host.watch(0)
	run(t, must.Get(New(host.config(ICMP, 20*time.Millisecond))))
	if got := host.watch(2 * timeout); len(got.lost) > 0 {
		t.Errorf("lost %v", got.lost)
	}
}
