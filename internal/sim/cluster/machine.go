package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// Ports come from below the range that systems give to outgoing connections.
// Otherwise one of a fleet's thousands could take a killed aggregator's port.
const (
	lowestPort = 10_000
	portRange  = 22_000
)

// claims holds a UDP socket on each port that was given out. Nothing listens on
// an aggregator's port before it starts or while it is down, so this is what
// keeps other clusters off it, in this process and in any other.
var claims struct {
	sync.Mutex
	sockets []net.PacketConn
}

// FreeAddresses returns count loopback addresses on which nothing listens.
// No other call returns one of them until this process ends.
func FreeAddresses(count int) ([]string, error) {
	if count < 1 || count > 100 {
		return nil, fmt.Errorf("a local cluster has from 1 to 100 aggregators, not %d", count)
	}
	var addresses []string
	for failures := 0; len(addresses) < count; {
		address := fmt.Sprint("127.0.0.1:", lowestPort+rand.N(portRange))
		if err := claim(address); err == nil {
			addresses = append(addresses, address)
		} else if failures++; failures > 1000 {
			return nil, fmt.Errorf("no free port: %w", err)
		}
	}
	return addresses, nil
}

func claim(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		socket.Close()
		return err
	}
	claims.Lock()
	defer claims.Unlock()
	claims.sockets = append(claims.sockets, socket)
	return listener.Close()
}

// Build compiles quorvet into dir, and returns its path. It is for tests and
// lab programs, and must run inside the module.
func Build(dir string) (string, error) {
	binary := filepath.Join(dir, "quorvet")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "github.com/quorvet/quorvet/cmd/quorvet").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building quorvet: %w\n%s", err, output)
	}
	return binary, nil
}

// cpuPlan holds lists of CPUs as taskset takes them. An empty one means any.
type cpuPlan struct {
	aggregators map[int]string
	others      string
}

func planCPUs(aggregators, cores int) (cpuPlan, error) {
	if cores < 1 {
		return cpuPlan{}, errors.New("pinning needs a number of cores for each aggregator")
	}
	self, err := procfs.Self()
	if err != nil {
		return cpuPlan{}, fmt.Errorf("pinning needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return cpuPlan{}, err
	}
	var cpus []string
	for _, cpu := range status.CpusAllowedList {
		cpus = append(cpus, strconv.FormatUint(cpu, 10))
	}
	if len(cpus) <= aggregators*cores {
		return cpuPlan{}, fmt.Errorf("pinning %d aggregators to %d cores each needs more than the %d CPUs here", aggregators, cores, len(cpus))
	}
	plan := cpuPlan{aggregators: map[int]string{}, others: strings.Join(cpus[aggregators*cores:], ",")}
	for index := range aggregators {
		plan.aggregators[index] = strings.Join(cpus[index*cores:][:cores], ",")
	}
	return plan, nil
}

func onCPUs(cpus, binary string, args []string) *exec.Cmd {
	if cpus == "" {
		return exec.Command(binary, args...)
	}
	return exec.Command("taskset", append([]string{"--cpu-list", cpus, binary}, args...)...)
}
