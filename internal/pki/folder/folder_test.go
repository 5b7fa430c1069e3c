package folder

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/quorvet/quorvet/internal/model/placement"
	"github.com/quorvet/quorvet/internal/model/principal"
	"github.com/quorvet/quorvet/internal/model/topology"
	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/must"
)

func options() Options {
	return Options{
		Inventory:   topology.SyntheticInventory(100),
		Collectors:  placement.SyntheticCollectors(21),
		Aggregators: []string{"a.example:1", "192.0.2.7:1", "c:1", "d:1", "e:1", "f:1"},
		Lag:         time.Second,
	}
}

func TestEachFolderIsAllThatItsNodeNeeds(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	client := must.Get(LoadClient(dir, principal.Operator))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(client.CA)
	moved := func(from string) string {
		to := filepath.Join(t.TempDir(), "node")
		must.Do(os.Rename(from, to))
		return to
	}

	for index, host := range []string{"a.example", "192.0.2.7"} {
		a := must.Get(LoadAggregator(moved(AggregatorDir(dir, index))))
		if a.Index != index || a.Schedule.Lag != time.Second || !a.Aggregators[4].Voter || a.Aggregators[5].Voter {
			t.Errorf("aggregator %d: %+v", index, a.Cluster)
		}
		if who := must.Get(a.Tokens.Verify(client.Token)); who.Role != principal.Operator {
			t.Errorf("the operator's token is %v's", who)
		}
		if k := must.Get(a.FirstEpoch()).Rule.PerLine; k != 7 {
			t.Errorf("k is %d: 7 is the least that outvotes 3 liars of 21", k)
		}
		leaf := must.Get(a.Credentials.ServerTLS().GetCertificate(&tls.ClientHelloInfo{})).Leaf
		if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); err != nil {
			t.Errorf("an ordinary client would refuse it: %v", err)
		}
	}
	collectorDir := moved(CollectorDir(dir, "collector-20"))
	if c := must.Get(LoadCollector(collectorDir)); c.Name != "collector-20" || len(c.Addresses()) != 6 {
		t.Errorf("%+v", c)
	}
	if _, err := LoadAggregator(collectorDir); err == nil {
		t.Error("a collector's folder ran as an aggregator")
	}
}

func TestSecretsStayWhereTheyBelong(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	must.Do(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		name, where := entry.Name(), must.Get(filepath.Rel(dir, path))
		isPublic := name == identity.CAFile || name == identity.CertFile || name == clusterFile
		switch {
		case !isPublic && must.Get(entry.Info()).Mode().Perm() != 0o600:
			t.Errorf("%s can be read by others", where)
		case name == caKeyFile && !strings.HasPrefix(where, privateDir),
			strings.HasPrefix(where, "collectors") && !isPublic && name != identity.KeyFile:
			t.Errorf("%s is on a node", where)
		}
		return nil
	}))
}

func TestRefusalsLeaveNothingBehind(t *testing.T) {
	for want, spoil := range map[string]func(*Options){
		"too small":     func(o *Options) { o.Collectors = o.Collectors[:2] },
		"listed twice":  func(o *Options) { o.Aggregators[1] = o.Aggregators[0] },
		"not HOST:PORT": func(o *Options) { o.Aggregators[1] = "b" },
		"be dialled":    func(o *Options) { o.Aggregators[1] = "0.0.0.0:1" },
		"milliseconds":  func(o *Options) { o.Window = 10500 * time.Microsecond },
		"name too long": func(o *Options) { o.Collectors[20].Name = strings.Repeat("x", 300) },
	} {
		dir, o := t.TempDir(), options()
		spoil(&o)
		if err := Init(dir, o); err == nil || !strings.Contains(err.Error(), want) || len(must.Get(os.ReadDir(dir))) > 0 {
			t.Errorf("got %v and %d files, want %q and none", err, len(must.Get(os.ReadDir(dir))), want)
		}
	}

	dir := t.TempDir()
	must.Do(Init(dir, options()))
	path := filepath.Join(dir, clusterFile)
	before := must.Get(os.ReadFile(path))
	if err := Init(dir, options()); err == nil || !bytes.Equal(must.Get(os.ReadFile(path)), before) {
		t.Errorf("a second init: %v", err)
	}
	must.Do(os.WriteFile(path, bytes.Replace(before, []byte(`"version": 1`), []byte(`"version": 2`), 1), 0o644))
	if _, err := LoadCluster(dir); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("a later format: %v", err)
	}
}

func TestANameThatIsLoopbackOnlyHereMeansEveryInterface(t *testing.T) {
	hosts := map[string][]net.IP{"own": {net.IPv4(127, 0, 1, 1)}, "localhost": {net.IPv6loopback}, "dns": {net.IPv4(192, 0, 2, 7)}}
	for address, want := range map[string]string{"own:7400": ":7400", "localhost:7400": "localhost:7400", "dns:7400": "dns:7400", "127.0.0.1:7400": "127.0.0.1:7400"} {
		a := Aggregator{Cluster: Cluster{Aggregators: []Member{{Address: address}}}}
		if got := a.ListenAddress(func(host string) ([]net.IP, error) { return hosts[host], nil }); got != want {
			t.Errorf("%s listens on %s", address, got)
		}
	}
}

func TestARenewalCanBeShortEnoughForSafari(t *testing.T) {
	const day = 24 * time.Hour
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	operator := must.Get(LoadOperator(dir))
	operator.Validity = 790 * day
	must.Do(operator.WriteAggregator(operator.Aggregators[0]))
	leaf := must.Get(must.Get(LoadAggregator(AggregatorDir(dir, 0))).Credentials.ServerTLS().GetCertificate(&tls.ClientHelloInfo{})).Leaf
	if span := leaf.NotAfter.Sub(leaf.NotBefore); span > 825*day || time.Until(leaf.NotAfter) < 789*day {
		t.Errorf("it spans %v days, until %v; Apple allows 825", span.Hours()/24, leaf.NotAfter)
	}
}

func TestFilesThatAnEditorSavedStillRead(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	want := must.Get(LoadClient(dir, principal.Reader))
	token := filepath.Join(dir, TokenFile(principal.Reader))
	for _, path := range []string{token, filepath.Join(dir, clusterFile), filepath.Join(dir, identity.CAFile)} {
		must.Do(os.WriteFile(path, append([]byte("\ufeff"), must.Get(os.ReadFile(path))...), 0o600))
	}
	if got, err := LoadClient(dir, principal.Reader); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for text, want := range map[string]string{" \r\n": "holds no token", "line\nL1\n": "more than a token"} {
		must.Do(os.WriteFile(token, []byte(text), 0o600))
		if _, err := ReadToken(token); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestACollectorsFolderNamesTheAggregatorThatTakesItsReports(t *testing.T) {
	dir := t.TempDir()
	must.Do(Init(dir, options()))
	epoch := must.Get(must.Get(LoadAggregator(AggregatorDir(dir, 0))).FirstEpoch())
	for i, committee := range epoch.Committees {
		owner := options().Aggregators[placement.Owners(i, []uint64{1, 2, 3, 4, 5, 6})[0]-1]
		for _, id := range committee.Members {
			if c := must.Get(LoadCollector(CollectorDir(dir, epoch.Collectors[id].Name))); c.First != owner {
				t.Errorf("%s starts at %q, and reports to %s", c.Name, c.First, owner)
			}
		}
	}
}
