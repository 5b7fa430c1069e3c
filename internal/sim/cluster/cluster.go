// Package cluster runs a Quorvet cluster on this machine, as real aggregator
// processes with real sockets and disks, for the demo and for tests. No process
// outlives the caller, however the caller ends.
package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/quorvet/quorvet/client"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/folder"
	"github.com/quorvet/quorvet/internal/sim/child"
)

// Config describes a local cluster.
type Config struct {
	// Binary is the quorvet program. If it is empty, Create calls Build.
	Binary string
	// Dir, if set, must be empty or absent, and is kept. The default is a
	// temporary folder, which is removed.
	Dir string
	// Options are init's. If they name no aggregators, Aggregators free
	// addresses on loopback are chosen, 5 by default.
	Options     folder.Options
	Aggregators int
	// Mergers is how many mergers follow those, also on loopback.
	Mergers int
	// Sites, if set, deals the aggregators to so many sites in turn.
	Sites int
	// Earlier says that Binary is an earlier release, which cannot read what this one's init writes. Its
	// own init then makes a synthetic cluster, from the options' counts, aggregators, window and size.
	Earlier bool
	// Cores, if set, is each aggregator's GOMAXPROCS. Pin instead gives each that
	// many CPUs of its own, and keeps the other processes off them (Linux only).
	Cores int
	Pin   bool
	// VotersFirst lowers the priority of the mergers and the other processes. On a machine that they fill, heartbeats would otherwise wait behind them.
	VotersFirst bool
	// Flags, if set, returns further arguments for an aggregator, each time it starts.
	Flags func(index int) []string
	// OnKill, if set, is told when somebody else kills or stops an aggregator, which is then no failure.
	OnKill func(index int)
}

// A Cluster is safe for concurrent use, with one caller for each aggregator at a time.
type Cluster struct {
	// Dir is the folder that init made. Each process's log is in Dir/logs.
	Dir string
	folder.Cluster

	config Config
	group  *child.Group
	cpus   cpuPlan
	reader *client.Client

	mu   sync.Mutex
	runs map[int][]*child.Process // every run of each aggregator, the current one last
}

// Create makes a cluster's folders, and starts nothing. The caller must Close it.
func Create(config Config) (_ *Cluster, err error) {
	c := &Cluster{Dir: config.Dir, config: config, runs: map[int][]*child.Process{}}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	scratch := ""
	if c.Dir == "" {
		if scratch, err = os.MkdirTemp("", "quorvet-"); err != nil {
			return nil, err
		}
		c.Dir = scratch
	}
	if c.group, err = child.NewGroup(scratch); err != nil {
		return nil, err
	}
	if err := c.initialise(); err != nil {
		return nil, err
	}
	access, err := c.Access(principal.Reader)
	if err != nil {
		return nil, err
	}
	c.reader, err = client.New(access)
	return c, err
}

func (c *Cluster) initialise() (err error) {
	options := c.config.Options
	if len(options.Aggregators) == 0 {
		if options.Aggregators, err = FreeAddresses(cmp.Or(c.config.Aggregators, folder.DefaultVoters)); err != nil {
			return err
		}
	}
	options.Aggregators = folder.SyntheticSites(options.Aggregators, c.config.Sites)
	if c.config.Mergers > 0 {
		if options.Mergers, err = FreeAddresses(c.config.Mergers); err != nil {
			return err
		}
		options.Mergers = folder.SyntheticSites(options.Mergers, c.config.Sites)
	}
	if c.config.Pin {
		if c.cpus, err = planCPUs(len(options.Aggregators)+len(options.Mergers), c.config.Cores); err != nil {
			return err
		}
	}
	if err := c.makeFolders(options); err != nil {
		return err
	}
	c.config.Options = folder.Options{} // The inventory can be large.
	if c.config.Binary == "" {
		if c.config.Binary, err = Build(c.Dir); err != nil {
			return err
		}
	}
	if c.Cluster, err = folder.LoadCluster(c.Dir); err != nil {
		return err
	}
	return os.Mkdir(filepath.Join(c.Dir, "logs"), 0o700)
}

func (c *Cluster) makeFolders(o folder.Options) error {
	if !c.config.Earlier {
		return folder.Init(c.Dir, o)
	}
	out, err := exec.Command(c.config.Binary, "init", c.Dir, "--lines", strconv.Itoa(o.Inventory.Count()), "--collectors", strconv.Itoa(len(o.Collectors)),
		"--aggregators", strings.Join(o.Aggregators, ","), "--window", o.Window.String(), "--per-line", strconv.Itoa(o.PerLine)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("the earlier release's init: %w: %s", err, out)
	}
	return nil
}

// Close kills every process, and removes the folder if it is temporary.
func (c *Cluster) Close() {
	if c.reader != nil {
		c.reader.Close()
	}
	if c.group != nil {
		c.group.Close()
	}
	if c.config.Dir == "" {
		_ = os.RemoveAll(c.Dir) // Nothing can be done about a temporary folder that stays.
	}
}

// Failed yields the first exit of a process that nobody asked for, with the end of its log.
func (c *Cluster) Failed() <-chan error { return c.group.Failed() }

// Access returns what a reader or an operator needs to call the cluster.
func (c *Cluster) Access(role principal.Role) (client.Config, error) {
	return Access(c.Dir, role)
}

// Access returns what a reader or an operator needs to call the cluster that init made in dir.
func Access(dir string, role principal.Role) (client.Config, error) {
	access, err := folder.LoadClient(dir, role)
	if err != nil {
		return client.Config{}, err
	}
	return client.Config{Addresses: access.Addresses, CA: access.CA, Token: access.Token}, nil
}

// Reader returns a client with the reader's token.
func (c *Cluster) Reader() *client.Client { return c.reader }

// LogPath returns the log of the process with a name, such as "aggregator-0".
func (c *Cluster) LogPath(name string) string { return filepath.Join(c.Dir, "logs", name+".log") }

// Command returns a quorvet command for Launch, kept off the aggregators' CPUs.
func (c *Cluster) Command(args ...string) *exec.Cmd {
	return c.command(c.cpus.others, true, args)
}

func (c *Cluster) command(cpus string, yields bool, args []string) *exec.Cmd {
	if yields && c.config.VotersFirst {
		return onCPUs(cpus, "nice", append([]string{c.config.Binary}, args...))
	}
	return onCPUs(cpus, c.config.Binary, args)
}

// Launch starts a process that ends with the cluster. Its standard error is
// added to the log with its name.
func (c *Cluster) Launch(name string, cmd *exec.Cmd) (*child.Process, error) {
	log, err := os.OpenFile(c.LogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stderr = log
	return c.group.Start(name, cmd)
}

// Start starts an aggregator that is not running, on whatever its folder holds.
func (c *Cluster) Start(index int) error {
	if current := c.Aggregator(index); current != nil && current.Running() {
		return fmt.Errorf("aggregator %d is already running", index)
	}
	args := []string{"aggregator", folder.AggregatorDir(c.Dir, index)}
	if c.config.Flags != nil {
		args = append(args, c.config.Flags(index)...)
	}
	member, _ := c.Member(index)
	cmd := c.command(c.cpus.aggregators[index], member.Merger, args)
	if c.config.Cores > 0 && !c.config.Pin {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", c.config.Cores))
	}
	process, err := c.Launch(fmt.Sprint("aggregator-", index), cmd)
	if err != nil {
		return err
	}
	if c.config.OnKill != nil {
		process.OnKill(func() { c.config.OnKill(index) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.runs[index] = append(c.runs[index], process)
	return nil
}

// StartAll starts the aggregators that init made.
func (c *Cluster) StartAll() (err error) {
	for _, member := range c.Aggregators {
		err = errors.Join(err, c.Start(member.Index))
	}
	return err
}

// Aggregator returns an aggregator's latest process, to kill, stop, pause or
// resume. It is nil before the first Start.
func (c *Cluster) Aggregator(index int) *child.Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	if runs := c.runs[index]; len(runs) > 0 {
		return runs[len(runs)-1]
	}
	return nil
}

// Restart kills an aggregator if it is running, and starts it again.
func (c *Cluster) Restart(index int) error {
	if current := c.Aggregator(index); current != nil {
		current.Kill()
	}
	return c.Start(index)
}

// Usage returns the CPU time of all the aggregators so far, dead runs
// included, and the most memory that any one of them has held.
func (c *Cluster) Usage() child.Usage { return c.UsageOf(func(folder.Member) bool { return true }) }

// UsageOf is Usage for some of them.
func (c *Cluster) UsageOf(counts func(folder.Member) bool) (usage child.Usage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, runs := range c.runs {
		if member, _ := c.Member(index); !counts(member) {
			continue
		}
		for _, run := range runs {
			usage = usage.Plus(run.Usage())
		}
	}
	return usage
}
