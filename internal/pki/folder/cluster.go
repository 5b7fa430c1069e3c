// Package folder lays out a cluster on disk. The operator's folder holds the
// secrets that make credentials, and inside it a folder for each node, which is
// all that the node's machine needs:
//
//	cluster.json, ca.pem, reader.token, operator.token
//	private/          ca.key, token.key
//	aggregators/I/    cluster.json, ca.pem, cert.pem, key.pem, token.key, and for a founding
//	                  member create.token and first.epoch, which holds the placement key
//	collectors/NAME/  cluster.json, ca.pem, cert.pem, key.pem
//
// A collector that joins with a token makes the same four files for itself: see join.go.
package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/quorvet/quorvet/internal/model/wire"
)

const (
	clusterVersion = 1

	clusterFile     = "cluster.json"
	privateDir      = "private"
	caKeyFile       = "ca.key"
	tokenKeyFile    = "token.key"
	aloneFile       = "alone"
	createTokenFile = "create.token"
	firstEpochFile  = "first.epoch"
)

// Member is one aggregator.
type Member struct {
	Index   int    `json:"index"`
	Address string `json:"address"`
	Voter   bool   `json:"voter"`
	// Merger says that it has no log, and serves no readers.
	Merger bool   `json:"merger,omitempty"`
	Site   string `json:"site,omitempty"`
}

// Cluster is what every folder knows. Its aggregators are where to begin: a
// running cluster's own list overrides them.
type Cluster struct {
	ID          string        `json:"id"`
	Schedule    wire.Schedule `json:"schedule"`
	Aggregators Layout        `json:"aggregators"`
	// First, in a collector's folder, is the address of the aggregator that took its committee's reports at init.
	First string `json:"first,omitempty"`
}

// storedCluster is the form of cluster.json.
type storedCluster struct {
	Version int `json:"version"`
	Cluster
}

// Addresses returns the aggregators' addresses.
func (c Cluster) Addresses() []string {
	addresses := make([]string, len(c.Aggregators))
	for i, member := range c.Aggregators {
		addresses[i] = member.Address
	}
	return addresses
}

// ReplicaAddresses returns those at which readers are served.
func (c Cluster) ReplicaAddresses() []string {
	return Cluster{Aggregators: c.Aggregators.Replicas()}.Addresses()
}

// Member returns the aggregator with the given index.
func (c Cluster) Member(index int) (Member, bool) {
	for _, member := range c.Aggregators {
		if member.Index == index {
			return member, true
		}
	}
	return Member{}, false
}

// Check refuses a cluster that no node could run with.
func (c Cluster) Check() error {
	window, lag := c.Schedule.Window, c.Schedule.Lag
	switch {
	case window < 10*time.Millisecond || window > 24*time.Hour || window%time.Millisecond != 0:
		return fmt.Errorf("the window is %v: it must be a whole number of milliseconds from 10ms to 24h", window)
	case lag < 0 || lag > 24*time.Hour || lag%time.Millisecond != 0:
		return fmt.Errorf("the lag is %v: it must be a whole number of milliseconds from 0 to 24h", lag)
	case len(c.Aggregators.Replicas()) == 0:
		return errors.New("a cluster needs at least one aggregator")
	}
	listed := map[string]bool{}
	for _, address := range c.Addresses() {
		if err := CheckAddress(address); err != nil {
			return err
		}
		if listed[address] {
			return fmt.Errorf("the aggregator address %s is listed twice", address)
		}
		listed[address] = true
	}
	return nil
}

// CheckAddress refuses an address that other machines could not dial.
func CheckAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || number == 0 || host == "" {
		return fmt.Errorf("the aggregator address %q is not HOST:PORT", address)
	}
	if net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("the aggregator address %s cannot be dialled: give the machine's name here, and this to `aggregator --listen`", address)
	}
	return nil
}

func (c Cluster) encode() []byte {
	data, _ := json.MarshalIndent(storedCluster{clusterVersion, c}, "", "  ") // These types always encode.
	return append(data, '\n')
}

// LoadCluster reads cluster.json from the operator's folder or a node's.
func LoadCluster(dir string) (Cluster, error) {
	path := filepath.Join(dir, clusterFile)
	data, err := ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Cluster{}, fmt.Errorf("%s is not a folder made by `quorvet init`: it has no %s", dir, clusterFile)
	} else if err != nil {
		return Cluster{}, err
	}
	var stored storedCluster
	if err = json.Unmarshal(data, &stored); err == nil {
		err = stored.Check()
	}
	if stored.Version != 0 && stored.Version != clusterVersion {
		return Cluster{}, fmt.Errorf("%s has format version %d, and this build reads only %d", path, stored.Version, clusterVersion)
	} else if err != nil {
		return Cluster{}, fmt.Errorf("%s: %w", path, err)
	}
	return stored.Cluster, nil
}

// AggregatorDir returns an aggregator's folder inside the operator's.
func AggregatorDir(dir string, index int) string {
	return filepath.Join(dir, "aggregators", strconv.Itoa(index))
}

// CollectorDir returns a collector's folder inside the operator's.
func CollectorDir(dir, name string) string { return filepath.Join(dir, "collectors", name) }
