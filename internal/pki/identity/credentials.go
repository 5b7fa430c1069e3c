package identity

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorvet/quorvet/internal/model/principal"
)

// The files of a node's credentials.
const (
	CertFile = "cert.pem"
	KeyFile  = "key.pem"
	CAFile   = "ca.pem"
)

// Credentials are what a node proves itself with, and whom it trusts.
type Credentials struct {
	// Ended, if set, reports whether a peer's certificate is from before a finished renewal. Set it before the first handshake.
	Ended func(who principal.Identity, issued int64) bool
	// Pinned, if set, returns the pin of a collector. Set it before the first handshake.
	Pinned func(collector string) principal.Pin

	id       principal.Identity
	root     *x509.Certificate
	roots    *x509.CertPool
	distrust Distrust
	dir      string // empty if they are held only in memory

	// told is what its holder has heard to distrust, beyond ca.pem.
	told atomic.Pointer[toldDistrust]

	mu       sync.Mutex
	current  *tls.Certificate
	loadedAs os.FileInfo // the certificate file behind current
	pass     string      // see passLabel
}

type toldDistrust struct {
	Distrust
	source string
}

// New returns credentials that have no files behind them.
func New(pair KeyPair, ca []byte) (*Credentials, error) {
	c, err := trusting(ca)
	if err != nil {
		return nil, err
	}
	cert, err := tls.X509KeyPair(pair.Cert, pair.Key)
	if err != nil {
		return nil, err
	}
	id, ok := subject(cert.Leaf)
	if !ok {
		return nil, errors.New(CertFile + " is not the certificate of a collector or aggregator")
	}
	c.id, c.current, c.pass = id, &cert, passIn(pair.Key)
	return c, nil
}

// trusting returns credentials that can check an aggregator, and have nothing to show yet.
func trusting(ca []byte) (*Credentials, error) {
	root, err := ParseCertificate(ca)
	c := &Credentials{root: root, roots: x509.NewCertPool(), distrust: DistrustIn(ca)}
	if err != nil || !c.roots.AppendCertsFromPEM(ca) {
		return nil, errors.New(CAFile + " holds no certificate")
	}
	return c, nil
}

// Load reads a node's credentials from its folder. If the certificate and key
// are later replaced there, the next handshake uses the new ones.
func Load(dir string) (*Credentials, error) {
	var contents [3][]byte
	info, err := os.Stat(filepath.Join(dir, CertFile))
	if err != nil {
		return nil, err
	}
	for i, name := range []string{CertFile, KeyFile, CAFile} {
		if contents[i], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	c, err := New(KeyPair{Cert: contents[0], Key: contents[1]}, contents[2])
	if err != nil {
		return nil, fmt.Errorf("credentials in %s: %w", dir, err)
	}
	c.dir, c.loadedAs = dir, info
	return c, nil
}

// Identity returns whom the credentials belong to.
func (c *Credentials) Identity() principal.Identity { return c.id }

// Founded returns when the cluster's authority was made, by the clock of the machine that made it.
func (c *Credentials) Founded() time.Time { return time.Unix(Issued(c.root), 0) }

// Listed returns what the node's ca.pem distrusts.
func (c *Credentials) Listed() Distrust { return c.distrust }

// AlsoDistrust has a collector refuse more than its ca.pem lists, in place of what it was told before. source says who told it.
func (c *Credentials) AlsoDistrust(d Distrust, source string) { c.told.Store(&toldDistrust{d, source}) }

// Leaf returns the certificate that the next handshake shows.
func (c *Credentials) Leaf() *x509.Certificate { return c.certificate().Leaf }

// Inspect says whose a certificate in PEM is, and when it was issued. It fails unless that is a valid one of this cluster's.
func (c *Credentials) Inspect(text []byte) (who principal.Identity, issued int64, _ error) {
	cert, err := ParseCertificate(text)
	if err != nil {
		return who, 0, err
	}
	who, ofNode := subject(cert)
	if !ofNode {
		return who, 0, errors.New("it is not a collector's or an aggregator's")
	}
	return who, Issued(cert), c.verify(cert, x509.ExtKeyUsageClientAuth)
}

// Watch returns a check of whether a connection's peer has had its certificate ended or run out, then or since.
func (c *Credentials) Watch(state tls.ConnectionState) (check func() error) {
	who, known := Peer(state)
	if !known {
		return func() error { return nil }
	}
	leaf := state.PeerCertificates[0]
	// What is left of the certificate is counted on the monotonic clock, or one wrong time server would end all of the cluster's links.
	issued, pin, began, left := Issued(leaf), PinOf(leaf), time.Now(), time.Until(leaf.NotAfter)
	return func() error {
		if time.Since(began) > left {
			return fmt.Errorf("the certificate of %v has expired", who)
		}
		return c.checkCurrent(who, issued, pin)
	}
}

// checkCurrent refuses a certificate that was replaced. Once a collector has joined, only its pin counts.
func (c *Credentials) checkCurrent(who principal.Identity, issued int64, pin principal.Pin) error {
	var pinned principal.Pin
	if who.Role == principal.Collector && c.Pinned != nil {
		pinned = c.Pinned(who.Name)
	}
	switch {
	case pin != pinned:
		return fmt.Errorf("the key of %v is not the one that it last joined with", who)
	case pin == principal.Pin{} && c.Ended != nil && c.Ended(who, issued):
		return fmt.Errorf("the certificate of %v is from before its renewal", who)
	}
	return nil
}

// Joined reports whether these are of a collector that has joined with a token.
func (c *Credentials) Joined() bool { return claimIn(c.Leaf()) != nil }

// Expires returns when the certificate stops being valid.
func (c *Credentials) Expires() time.Time { return c.certificate().Leaf.NotAfter }

// certificate returns the newest usable certificate. Files that are half
// copied, or belong to another node or cluster, leave the old one in use.
func (c *Credentials) certificate() *tls.Certificate {
	if c.dir == "" {
		return c.current
	}
	info, err := os.Stat(filepath.Join(c.dir, CertFile))
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil || (os.SameFile(info, c.loadedAs) && info.ModTime().Equal(c.loadedAs.ModTime())) {
		return c.current
	}
	if renewed, err := Load(c.dir); err == nil && renewed.id == c.id && c.verifyOwn(renewed.current) == nil {
		c.current, c.loadedAs, c.pass = renewed.current, renewed.loadedAs, renewed.pass
	}
	return c.current
}

func (c *Credentials) verifyOwn(cert *tls.Certificate) error {
	if claimIn(cert.Leaf) == nil {
		return c.verify(cert.Leaf, x509.ExtKeyUsageClientAuth)
	}
	_, err := c.verifyRawChain(cert.Certificate) // Its dates are for the aggregators' clocks to judge.
	return err
}

// verifyClient takes the place of the check in crypto/tls, which knows nothing of collectors that have joined.
func (c *Credentials) verifyClient(state tls.ConnectionState, now time.Time) (err error) {
	switch chain := state.PeerCertificates; {
	case len(chain) == 0 || state.DidResume: // crypto/tls resumes no session whose certificate has expired.
	case now.After(chain[0].NotAfter):
		err = x509.CertificateInvalidError{Cert: chain[0], Reason: x509.Expired}
	case claimIn(chain[0]) == nil:
		err = c.verify(chain[0], x509.ExtKeyUsageClientAuth)
	default:
		_, err = c.verifyJoined(chain)
	}
	if err != nil {
		return err
	}
	return c.Watch(state)()
}

func (c *Credentials) verify(cert *x509.Certificate, usage x509.ExtKeyUsage) error {
	_, err := cert.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{usage}})
	return err
}

// ServerTLS returns an aggregator's configuration. A client need not present a
// certificate, but one that it presents must be this cluster's.
func (c *Credentials) ServerTLS(protos ...string) *tls.Config {
	config := &tls.Config{
		MinVersion:     tls.VersionTLS13,
		NextProtos:     protos,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate(), nil },
		ClientAuth:     tls.RequestClientCert,
		ClientCAs:      c.roots, // Or a browser would ask its user to pick among unrelated certificates.
		Time:           time.Now,
		// A peer must show which aggregator it is, and a ticket would not: see ResumingTLS.
		SessionTicketsDisabled: true,
	}
	config.VerifyConnection = func(state tls.ConnectionState) error { return c.verifyClient(state, config.Time()) }
	return config
}

// ClientTLS returns the configuration for dialling any aggregator of this
// cluster, under any address. proto may be empty.
func (c *Credentials) ClientTLS(proto string) *tls.Config {
	config := &tls.Config{
		MinVersion:           tls.VersionTLS13,
		CurvePreferences:     []tls.CurveID{tls.CurveP256}, // The cheapest in lab/handshake.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate(), nil },
		// verifyAggregator checks the chain and the role instead of the host name.
		InsecureSkipVerify: true,
		VerifyConnection:   c.verifyAggregator,
	}
	if proto != "" {
		config.NextProtos = []string{proto}
		if pass := c.currentPass(); strings.HasPrefix(pass, passPrefix) {
			config.NextProtos = append(config.NextProtos, pass)
		}
	}
	return config
}

func (c *Credentials) verifyAggregator(state tls.ConnectionState) error {
	if id, ok := Peer(state); !ok || id.Role != principal.Aggregator {
		return errors.New("the server is not a Quorvet aggregator")
	}
	if err := c.verify(state.PeerCertificates[0], x509.ExtKeyUsageServerAuth); err != nil {
		return err
	}
	if c.id.Role == principal.Aggregator { // It goes by the cluster's own revocations.
		return c.Watch(state)()
	}
	return c.CheckDistrust(state.PeerCertificates[0])
}
