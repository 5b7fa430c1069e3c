package collector

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"

	"github.com/quorvet/quorvet/internal/pki/identity"
	"github.com/quorvet/quorvet/internal/support/durable"
)

// The feeds' certificate is never one of the cluster's authority. Readers take any server
// with such a certificate for an aggregator, and a collector may be a liar.

// The files, in the data folder, of the certificate that a collector makes for itself.
const (
	feedCertFile = "feed.pem"
	feedKeyFile  = "feed.key"
)

// feedServerName is in that certificate too, for pollers that reach the collector under a name that it does not know.
const feedServerName = "quorvet-collector"

// secureListener marks a listener whose connections are encrypted.
type secureListener struct{ net.Listener }

// secure encrypts a listener's connections, unless they cannot leave this machine and no certificate is given.
func (f Front) secure(listener net.Listener, address string, feeds Feeds) (net.Listener, error) {
	if feeds.Plain || feeds.CertFile == "" && listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return listener, nil
	}
	if feeds.CertFile == "" {
		feeds.CertFile, feeds.KeyFile = f.disk.path(feedCertFile), f.disk.path(feedKeyFile)
		if err := cmp.Or(f.setAsideCertificate(), makeFeedCertificate(feeds, address)); err != nil {
			return nil, fmt.Errorf("make a certificate for the feeds: %w", err)
		}
	}
	own, err := identity.LoadRenewable(feeds.CertFile, feeds.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("the feeds' certificate %s and key %s: %w", feeds.CertFile, feeds.KeyFile, err)
	}
	return secureListener{tls.NewListener(listener, &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return own.Certificate(), nil },
	})}, nil
}

// setAsideCertificate moves the collector's own certificate and key out of the way, if they are damaged.
func (f Front) setAsideCertificate() error {
	cert, certErr := f.disk.read(feedCertFile)
	key, keyErr := f.disk.read(feedKeyFile)
	if _, damage := tls.X509KeyPair(cert, key); damage == nil || cert == nil || keyErr != nil {
		return cmp.Or(certErr, keyErr)
	}
	path := f.disk.path(feedCertFile)
	f.logger.Error("the feeds' certificate or its key is damaged, so both are made anew: copy the new certificate to the pollers", "file", path, "kept_as", path+damagedSuffix)
	_ = os.Rename(f.disk.path(feedKeyFile), f.disk.path(feedKeyFile+damagedSuffix)) // It may be missing.
	return os.Rename(path, path+damagedSuffix)
}

// makeFeedCertificate leaves one that exists, since the pollers trust it.
func makeFeedCertificate(feeds Feeds, address string) error {
	if _, err := os.Stat(feeds.CertFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A name that cannot be found is only left out: feedServerName always works.
	given, _, _ := net.SplitHostPort(address)
	machine, _ := os.Hostname()
	hosts := []string{feedServerName, "localhost", given, machine}
	interfaces, _ := net.InterfaceAddrs()
	for _, at := range interfaces {
		if network, ok := at.(*net.IPNet); ok {
			hosts = append(hosts, network.IP.String())
		}
	}
	pair, err := identity.SelfSigned(feedServerName, slices.DeleteFunc(hosts, func(host string) bool { return host == "" })...)
	if err == nil {
		err = durable.Replace(feeds.KeyFile, 0o600, durable.Bytes(pair.Key))
	}
	if err == nil {
		err = durable.Replace(feeds.CertFile, 0o644, durable.Bytes(pair.Cert))
	}
	return err
}
