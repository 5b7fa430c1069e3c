package folder

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/pki/identity"
)

// Aggregator is the content of an aggregator's folder.
type Aggregator struct {
	Cluster
	Index       int
	Credentials *identity.Credentials
	Tokens      *Keyring
	// AlonePath is a file that an administrator touches to say that the majority is down.
	AlonePath string
	// RevokedPath is where it keeps a copy of the revocations, which outlives a restore.
	RevokedPath string
	// RenewedPath is the same for the finished renewals.
	RenewedPath string
	// NoticePath is the same for the root key's signature on the removals.
	NoticePath string
	// MembersPath is where it keeps the latest list of aggregators, which outlives its data.
	MembersPath string
	// ReplicasPath is where a merger keeps the latest list of replicas.
	ReplicasPath string
	// TokenPath is the one-use token that lets an empty disk found the cluster.
	// The file is absent once used, and from aggregators that were added later.
	TokenPath string
	// FirstEpochPath holds epoch 1, as placement.UnmarshalEpoch reads it. It is
	// absent from aggregators that were added later.
	FirstEpochPath string
	// WatchdogPath has the alerts that it has lately raised by itself.
	WatchdogPath string
}

// LoadAggregator reads DIR/aggregators/I, wherever it has been copied to.
func LoadAggregator(dir string) (*Aggregator, error) {
	cluster, credentials, err := loadNode(dir, principal.Aggregator)
	if err != nil {
		return nil, err
	}
	a := &Aggregator{
		Cluster:        cluster,
		Credentials:    credentials,
		AlonePath:      filepath.Join(dir, aloneFile),
		RevokedPath:    filepath.Join(dir, "revoked.json"),
		RenewedPath:    filepath.Join(dir, "renewed.json"),
		NoticePath:     filepath.Join(dir, "removed.notice"),
		MembersPath:    filepath.Join(dir, "members.json"),
		ReplicasPath:   filepath.Join(dir, "replicas.json"),
		WatchdogPath:   filepath.Join(dir, "watchdog.json"),
		TokenPath:      filepath.Join(dir, createTokenFile),
		FirstEpochPath: filepath.Join(dir, firstEpochFile),
	}
	a.Index, err = strconv.Atoi(credentials.Identity().Name)
	if _, listed := cluster.Member(a.Index); err != nil || !listed {
		return nil, fmt.Errorf("%s does not list %v", filepath.Join(dir, clusterFile), credentials.Identity())
	}
	a.Tokens, err = loadKeyring(dir)
	return a, err
}

// Address returns where other nodes dial this aggregator.
func (a *Aggregator) Address() string {
	self, _ := a.Member(a.Index)
	return self.Address
}

// IsMerger reports whether this aggregator has no log.
func (a *Aggregator) IsMerger() bool {
	self, _ := a.Member(a.Index)
	return self.Merger
}

// ListenAddress returns where to listen so that Address can be dialled. Debian
// and others resolve a machine's own name to loopback, which nobody else
// reaches, so such a name means every interface.
func (a *Aggregator) ListenAddress(lookUp func(host string) ([]net.IP, error)) string {
	host, port, _ := net.SplitHostPort(a.Address()) // LoadCluster checked it.
	if net.ParseIP(host) != nil || strings.HasSuffix("."+strings.ToLower(host), ".localhost") {
		return a.Address()
	}
	if ips, _ := lookUp(host); slices.ContainsFunc(ips, net.IP.IsLoopback) { // Listening reports a name that is unknown.
		return ":" + port
	}
	return a.Address()
}

// FirstEpoch reads the epoch that `init` drew.
func (a *Aggregator) FirstEpoch() (*placement.Epoch, error) {
	data, err := os.ReadFile(a.FirstEpochPath)
	if err != nil {
		return nil, err
	}
	return placement.UnmarshalEpoch(data)
}

// Collector is the content of a collector's folder.
type Collector struct {
	Cluster
	Name        string
	Credentials *identity.Credentials
}

// LoadCollector reads DIR/collectors/NAME, wherever it has been copied to.
func LoadCollector(dir string) (*Collector, error) {
	cluster, credentials, err := loadNode(dir, principal.Collector)
	if err != nil {
		return nil, err
	}
	return &Collector{cluster, credentials.Identity().Name, credentials}, nil
}

func loadNode(dir string, role principal.Role) (Cluster, *identity.Credentials, error) {
	cluster, err := LoadCluster(dir)
	if err != nil {
		return Cluster{}, nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, privateDir)); err == nil {
		return Cluster{}, nil, fmt.Errorf("%s is the whole cluster's folder: name one under %s", dir, filepath.Join(dir, string(role)+"s"))
	}
	credentials, err := identity.Load(dir)
	if err != nil {
		return Cluster{}, nil, err
	}
	if id := credentials.Identity(); id.Role != role {
		return Cluster{}, nil, fmt.Errorf("%s is the folder of %v, and this command runs one of the %ss", dir, id, role)
	}
	return cluster, credentials, nil
}
