//go:build integration && linux

package probe

import (
	"net/netip"
	"os"
	"testing"
)

func TestTheLinkToALineIsItsRoutesWhoeverHasTheSourceAddress(t *testing.T) {
	t.Parallel()
	if os.Getenv(role) == "" {
		runInside(t)
		return
	}
	shell(t, topology+`
ip link set lo up; ip address add 10.8.0.1/32 dev lo; ip address add fd08::1/128 dev lo
ip route add 10.2.0.0/16 via 10.0.0.2 src 10.8.0.1; ip route add fd02::/64 via fd00::2 src fd08::1
ip link add idle type veth peer other; ip address add 10.3.0.1/24 dev idle; ip link set idle up; ip link set other up
ip route add 10.4.0.0/16 via 10.0.0.2 src 10.3.0.1; ip route add blackhole 10.5.0.0/16`)
	for line, want := range map[string]string{
		"10.1.0.1": "near", "fd01::1": "near", "10.2.0.1": "near", "::ffff:10.2.0.1": "near", "fd02::1": "near", "10.4.0.1": "near",
		"fe80::1%idle": "idle", "10.8.0.1": "lo", "10.5.0.1": "", "10.6.0.1": "",
	} {
		if got := (interfaces{}).Interface(netip.MustParseAddr(line)); got != want {
			t.Errorf("%s is reached by %q, want %q", line, got, want)
		}
	}
}
