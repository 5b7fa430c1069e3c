package main

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/quorvet/quorvet/internal/support/must"
)

// A usage is what a process has consumed by some time. Its memory is in MiB.
type usage struct {
	at                                 time.Time
	cpu, wakes, written, private, peak float64
}

func usageOf(pid int) usage {
	process := must.Get(procfs.NewProc(pid))
	status := must.Get(process.NewStatus())
	u := usage{at: time.Now(), written: float64(must.Get(process.IO()).WriteBytes), private: float64(status.RssAnon) / (1 << 20), peak: float64(status.VmHWM) / (1 << 20)}
	for _, thread := range must.Get(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))) { // These are finer than the process's ticks.
		var ran, waited, wakes float64
		must.Get(fmt.Sscan(string(must.Get(os.ReadFile(thread))), &ran, &waited, &wakes))
		u.cpu, u.wakes = u.cpu+ran/1e9, u.wakes+wakes
	}
	return u
}

// timeReports follows five windows, and returns by port how long after each close the first bytes were sent to it, in order of size.
func timeReports(lag time.Duration) map[int][]time.Duration {
	const windows, portAt, headerWordsAt = 5, 2, 12
	tap := must.Get(net.ListenIP("ip4:tcp", &net.IPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer tap.Close()
	must.Do(tap.SetReadBuffer(64 << 20))
	first := time.Now().Truncate(window).Add(window + lag)
	must.Do(tap.SetReadDeadline(first.Add((windows-1)*window + window/2)))
	took, last := map[int][]time.Duration{}, map[int]time.Time{}
	for segment := make([]byte, 256); ; {
		size, _, err := tap.ReadFromIP(segment)
		if err != nil {
			break
		}
		now, port := time.Now(), int(binary.BigEndian.Uint16(segment[portAt:]))
		closed, hasData := now.Add(-lag).Truncate(window).Add(lag), size > 4*int(segment[headerWordsAt]>>4)
		if hasData && !closed.Before(first) && closed.After(last[port]) {
			took[port], last[port] = append(took[port], now.Sub(closed)), closed
		}
	}
	for _, times := range took {
		slices.Sort(times)
	}
	return took
}
