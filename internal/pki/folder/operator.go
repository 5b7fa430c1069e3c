package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// Operator is the content of the operator's folder, from which nodes' folders are made.
type Operator struct {
	Cluster
	Dir    string
	Tokens *Keyring
	// Validity is how long the certificates that it makes last. Zero means identity.DefaultValidity.
	Validity  time.Duration
	authority *identity.Authority
}

// LoadOperator reads the folder that Init made.
func LoadOperator(dir string) (*Operator, error) {
	cluster, err := LoadCluster(dir)
	if err != nil {
		return nil, err
	}
	var ca identity.KeyPair
	private := filepath.Join(dir, privateDir)
	if ca.Key, err = os.ReadFile(filepath.Join(private, caKeyFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s cannot issue credentials: only the folder that `quorvet init` made has %s/%s", dir, privateDir, caKeyFile)
	} else if err != nil {
		return nil, err
	}
	if ca.Cert, err = os.ReadFile(filepath.Join(dir, identity.CAFile)); err != nil {
		return nil, err
	}
	o := &Operator{Cluster: cluster, Dir: dir}
	if o.authority, err = identity.ParseAuthority(ca); err != nil {
		return nil, err
	}
	if o.Tokens, err = loadKeyring(private); err != nil {
		return nil, err
	}
	return o, o.checkKeyIsCurrent()
}

// checkKeyIsCurrent refuses a copy of private/ from before a change of keys, which would hand out the key that was ended.
func (o *Operator) checkKeyIsCurrent() error {
	for _, role := range []principal.Role{principal.Operator, principal.Reader} {
		if _, err := o.TokenHolder(string(role)); errors.Is(err, identity.ErrBadToken) {
			return fmt.Errorf("%s did not sign %s, so one of them is from before a rekey: if it is the key, copy %s there from a running aggregator's folder; if it is the token, remove it",
				filepath.Join(o.Tokens.dir, tokenKeyFile), TokenFile(role), tokenKeyFile)
		}
	}
	return nil
}

// file is one file of a folder.
type file struct {
	name string
	data []byte
	mode fs.FileMode
}

const (
	public fs.FileMode = 0o644
	secret fs.FileMode = 0o600
)

func writeFiles(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, f := range files {
		if err := os.WriteFile(filepath.Join(dir, f.name), f.data, f.mode); err != nil {
			return err
		}
	}
	return nil
}

// replaceFile never lets a reader, or a crash, leave half of a file.
func replaceFile(dir string, f file) error {
	return durable.Replace(filepath.Join(dir, f.name), f.mode, durable.Bytes(f.data))
}

// replaceFiles is for what could not be made again after a power cut.
func replaceFiles(dir string, files ...file) error {
	for _, f := range files {
		if err := replaceFile(dir, f); err != nil {
			return err
		}
	}
	return durable.SyncDir(filepath.Dir(dir))
}

func (o *Operator) caFile() file { return file{identity.CAFile, o.authority.Cert, public} }

func (o *Operator) publicFiles() []file {
	return []file{o.caFile(), {clusterFile, o.encode(), public}}
}

// writeNode gives a node a new key and certificate. The certificate is written
// after its key, since a running node reloads when the certificate changes.
func (o *Operator) writeNode(dir string, id principal.Identity, hosts []string, files ...file) error {
	previous, _ := os.ReadFile(filepath.Join(dir, identity.CertFile)) // A new node has none.
	pair, err := o.authority.Renew(previous, id, cmp.Or(o.Validity, identity.DefaultValidity), hosts...)
	if err != nil {
		return err
	}
	credentials := []file{{identity.KeyFile, pair.Key, secret}, {identity.CertFile, pair.Cert, public}}
	write := replaceFiles
	if id.Role == principal.Collector {
		write = writeFiles // There are thousands, and a renewal makes any of them again.
	}
	return write(dir, slices.Concat(files, credentials)...)
}

// WriteCollectors makes or renews the folders of the named collectors. It keeps a
// cluster.json that is sound, since that is the only record of the addresses that the collector's machine has.
func (o *Operator) WriteCollectors(names []string) error {
	return o.writeCollectors(names, func(name string) []file {
		if _, sound := o.collectorsCluster(name); sound {
			return []file{o.caFile()}
		}
		return o.publicFiles()
	})
}

// collectorsCluster reads a collector's cluster.json, and says whether it is whole and of this cluster.
func (o *Operator) collectorsCluster(name string) (Cluster, bool) {
	own, err := LoadCluster(CollectorDir(o.Dir, name))
	return own, err == nil && own.ID == o.ID
}

// PrepareCollectors makes whole folders for a change that may yet be refused. Even after an error, undo removes the folders that are new.
func (o *Operator) PrepareCollectors(names []string) (undo func() error, err error) {
	made := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, err := os.Lstat(CollectorDir(o.Dir, name))
		return !errors.Is(err, fs.ErrNotExist)
	})
	return func() (err error) {
		for _, name := range made {
			err = errors.Join(err, os.RemoveAll(CollectorDir(o.Dir, name)))
		}
		return err
	}, o.writeCollectors(names, func(string) []file { return o.publicFiles() })
}

// writeCollectors gives each one credentials, and the files for its name, unless all collectors join.
func (o *Operator) writeCollectors(names []string, files func(name string) []file) error {
	if !o.MakesCollectorKeys() {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range names {
		group.Go(func() error {
			return o.writeNode(CollectorDir(o.Dir, name), principal.Identity{Role: principal.Collector, Name: name}, nil, files(name)...)
		})
	}
	return group.Wait()
}

// WriteAggregator makes or renews an aggregator's folder. It cannot found a
// cluster from an empty disk: it can only join one.
func (o *Operator) WriteAggregator(member Member) error { return o.writeAggregator(member) }

func (o *Operator) writeAggregator(member Member, extra ...file) error {
	host, _, err := net.SplitHostPort(member.Address)
	if err != nil {
		return err
	}
	// The loopback names let curl reach an aggregator from its own machine.
	hosts := []string{"localhost", "127.0.0.1", "::1"}
	if !slices.Contains(hosts, host) {
		hosts = append(hosts, host)
	}
	id := principal.Identity{Role: principal.Aggregator, Name: strconv.Itoa(member.Index)}
	return o.writeNode(AggregatorDir(o.Dir, member.Index), id, hosts, slices.Concat(o.publicFiles(), extra, []file{aggregatorsKeyFile(o.Tokens.current())})...)
}
