package main

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

// A reading has a machine's counters at one moment. All but the bytes are in milliseconds.
type reading struct {
	At float64 `json:"at"`
	// Program is the processor time of the watched processes, and Machine that of everything. Stolen was taken by the host.
	Program float64 `json:"program"`
	Machine float64 `json:"machine"`
	Stolen  float64 `json:"stolen"`
	// Disk is the time in which a request was under way.
	Disk     float64 `json:"disk"`
	Sent     float64 `json:"sent"`
	Received float64 `json:"received"`
	Cores    int     `json:"cores"`
}

type sampleCommand struct {
	Program   string        `default:"quorvet" help:"Watch the processes whose names begin so."`
	Interface string        `default:"eth0" help:"The network interface to watch."`
	Window    time.Duration `default:"10s" help:"The cluster's window."`
	For       time.Duration `default:"3s" help:"How long to go on after each close."`
}

// lead is how long before a close the readings begin, since this machine's clock may differ from the cluster's.
const lead = 100 * time.Millisecond

// Run prints readings, which are densest just after each close.
func (c *sampleCommand) Run(ctx context.Context) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	out := json.NewEncoder(os.Stdout)
	for {
		closed := time.Now().Add(2 * lead).Truncate(c.Window).Add(c.Window)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Until(closed.Add(-2 * lead))):
		}
		watched, err := c.processes(proc)
		for since := -lead; err == nil && since <= c.For; since += max(10*time.Millisecond, since/25) {
			time.Sleep(time.Until(closed.Add(since)))
			var r reading
			if r, err = c.read(proc, disks, watched); err == nil {
				err = out.Encode(r)
			}
		}
		if err != nil {
			return err
		}
	}
}

// processes returns the watched ones, each with no time used.
func (c *sampleCommand) processes(proc procfs.FS) (map[int]float64, error) {
	all, err := proc.AllProcs()
	watched := map[int]float64{}
	for _, p := range all {
		if name, _ := p.Comm(); strings.HasPrefix(name, c.Program) {
			watched[p.PID] = 0
		}
	}
	return watched, err
}

// read keeps each process's last time in watched, so that one that dies takes none away.
func (c *sampleCommand) read(proc procfs.FS, disks blockdevice.FS, watched map[int]float64) (reading, error) {
	r := reading{At: float64(time.Now().UnixMicro()) / 1000}
	for pid := range watched {
		var used unix.Timespec
		if unix.ClockGettime(processClock(pid), &used) == nil {
			watched[pid] = float64(used.Nano()/1000) / 1000
		}
		r.Program += watched[pid]
	}
	stat, err := proc.Stat()
	if err != nil {
		return r, err
	}
	cpu := stat.CPUTotal
	r.Machine, r.Stolen, r.Cores = 1000*(cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ), 1000*cpu.Steal, len(stat.CPU)
	links, err := proc.NetDev()
	if err != nil {
		return r, err
	}
	r.Sent, r.Received = float64(links[c.Interface].TxBytes), float64(links[c.Interface].RxBytes)
	devices, err := disks.ProcDiskstats()
	for _, d := range devices {
		r.Disk += float64(d.ReadTicks + d.WriteTicks + d.TimeSpentFlushing)
	}
	return r, err
}

// processClock is what clock_getcpuclockid(3) returns. The times in /proc are too coarse.
func processClock(pid int) int32 { return int32(^pid<<3 | 2) }
