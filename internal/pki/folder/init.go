package folder

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quorvet/quorvet/internal/model/fdr"
	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/model/wire"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

const defaultWindow = 10 * time.Second

// Options describes a new cluster. Those after Aggregators may be left zero.
type Options struct {
	Inventory   *topology.Inventory
	Collectors  []placement.Collector
	Aggregators []string // HOST:PORT, or HOST:PORT@SITE

	Mergers     []string       // like Aggregators
	Voters      int            // default DefaultVoters
	Window      time.Duration  // default 10 s
	Lag         time.Duration  // default none
	PerLine     int            // default: the smallest safe size
	Alpha       float64        // default placement.DefaultAlpha
	Compromised float64        // the share of liars to size for; default placement.DefaultCompromised
	Key         *placement.Key // default random; set it only to repeat a simulation
	// NoCollectorKeys makes no folders for collectors, now or later. They all join with tokens.
	NoCollectorKeys bool
	// Scatter deals each line by itself, for a test that needs equal committees from a few ports.
	Scatter bool
	// SharedKey makes the token key as earlier releases did, for a test of that.
	SharedKey bool
}

// Sizing returns the committee size that Init would use, with its risk.
func (o Options) Sizing() (placement.Sizing, error) {
	fleet := placement.FleetOf(o.Collectors, o.Inventory)
	if o.Scatter {
		fleet = placement.FleetFor(o.Collectors, o.Inventory.Count())
	}
	return fleet.Choose(o.PerLine, cmp.Or(o.Compromised, placement.DefaultCompromised))
}

func (o Options) cluster() (Cluster, error) {
	layout, err := NewLayout(o.Aggregators, o.Voters, o.Mergers...)
	c := Cluster{
		ID:          strings.ToLower(rand.Text()[:16]),
		Schedule:    wire.Schedule{Window: cmp.Or(o.Window, defaultWindow), Lag: o.Lag},
		Aggregators: layout,
	}
	return c, cmp.Or(err, c.Check())
}

func (o Options) firstEpoch() (*placement.Epoch, error) {
	size, err := o.Sizing()
	if err != nil {
		return nil, err
	}
	rule, err := fdr.DefaultParams(o.Inventory.Count(), size.PerLine, cmp.Or(o.Alpha, placement.DefaultAlpha))
	if err != nil {
		return nil, err
	}
	key := placement.NewKey()
	if o.Key != nil {
		key = *o.Key
	}
	deal := placement.NewEpoch
	if o.Scatter {
		deal = placement.NewScatteredEpoch
	}
	epoch, err := deal(o.Inventory, o.Collectors, rule, key)
	if err != nil {
		return nil, err
	}
	epoch.Compromised = cmp.Or(o.Compromised, epoch.Compromised)
	return epoch, nil
}

// Init creates a cluster's folders and credentials in dir, which must be empty
// or absent. If it fails, it leaves no files there.
func Init(dir string, options Options) error {
	key := identity.NewTokenKey()
	if options.SharedKey {
		key = identity.NewSharedTokenKey()
	}
	cluster, err := options.cluster()
	if err != nil {
		return err
	}
	o := &Operator{Cluster: cluster, Dir: dir, Tokens: &Keyring{dir: filepath.Join(dir, privateDir), keys: []identity.TokenKey{key}}}
	epoch, err := options.firstEpoch()
	if err != nil {
		return err
	}
	if o.authority, err = identity.NewAuthority(o.ID); err != nil {
		return err
	}
	if err := claim(dir); err != nil {
		return err
	}
	if err := o.found(epoch, options.NoCollectorKeys); err != nil {
		return errors.Join(err, empty(dir))
	}
	return nil
}

// claim makes sure that no other cluster is, or is being, written in dir.
func claim(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("%s is not empty: a new cluster needs a folder of its own", dir)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return os.Mkdir(filepath.Join(dir, privateDir), 0o700)
}

func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

// firstOwners returns each collector's first owner. One that starts there needs
// no second handshake, and its assignment is built by one aggregator and not by all.
func (c Cluster) firstOwners(epoch *placement.Epoch) map[string]string {
	ids, _ := placement.Sharing(c.Aggregators.Replicas().ids(), c.Aggregators.Mergers().ids())
	first := map[string]string{}
	for id, collector := range epoch.Collectors {
		group, _, seated := epoch.Seat(uint32(id))
		if !seated {
			group = placement.SpareGroup(uint32(id))
		}
		owner, _ := c.Member(int(placement.Owners(group, ids)[0]) - 1)
		first[collector.Name] = owner.Address
	}
	return first
}

// found writes everything. cluster.json comes last, so an interrupted run
// leaves nothing that passes for an operator's folder.
func (o *Operator) found(epoch *placement.Epoch, keyless bool) error {
	encoded, err := epoch.MarshalBinary()
	if err != nil {
		return err
	}
	private := []file{keyFile(o.Tokens.keys), {caKeyFile, o.authority.Key, secret}}
	if keyless {
		private = append(private, file{keylessFile, nil, secret})
	}
	if err := replaceFiles(o.Tokens.dir, private...); err != nil {
		return err
	}
	founding := []file{{createTokenFile, []byte(o.ID + "\n"), secret}, {firstEpochFile, encoded, secret}}
	for _, member := range o.Aggregators {
		if member.Merger { // They come last.
			founding = nil
		}
		if err := o.writeAggregator(member, founding...); err != nil {
			return err
		}
	}
	names := make([]string, len(epoch.Collectors))
	for i, collector := range epoch.Collectors {
		names[i] = collector.Name
	}
	first := o.firstOwners(epoch)
	err = o.writeCollectors(names, func(name string) []file {
		own := *o
		own.First = first[name]
		return own.publicFiles()
	})
	if err != nil {
		return err
	}
	var tokens []file
	for _, role := range []principal.Role{principal.Reader, principal.Operator} {
		token := o.Tokens.Issue(principal.Identity{Role: role, Name: string(role)})
		tokens = append(tokens, file{TokenFile(role), []byte(token + "\n"), secret})
	}
	return replaceFiles(o.Dir, append(tokens, o.publicFiles()...)...)
}
