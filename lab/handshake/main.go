// Command handshake times a mutual TLS 1.3 handshake on each side, for the key
// exchanges, kinds of certificate and shortcuts that Quorvet could use. It counts
// computing only, and prints medians, so other load matters little.
package main

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/quorvet/quorvet/internal/support/must"
)

const rounds = 1000

type design struct {
	name     string
	exchange tls.CurveID
	newKey   func() crypto.Signer
	// unchecked skips the client's chain, as a cache of checked certificates would at best.
	unchecked, resumed bool

	server, client  *tls.Config
	served, dialled []time.Duration
}

func main() {
	p256 := func() crypto.Signer { return must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }
	edwards := func() crypto.Signer {
		return ed25519.NewKeyFromSeed([]byte(rand.Text() + rand.Text())[:ed25519.SeedSize])
	}
	rsa2048 := func() crypto.Signer { return must.Get(rsa.GenerateKey(rand.Reader, 2048)) }
	designs := []*design{
		{name: "X25519 with ML-KEM, ECDSA", exchange: tls.X25519MLKEM768, newKey: p256},
		{name: "X25519, ECDSA", exchange: tls.X25519, newKey: p256},
		{name: "P-256, ECDSA", exchange: tls.CurveP256, newKey: p256},
		{name: "X25519, Ed25519", exchange: tls.X25519, newKey: edwards},
		{name: "X25519, RSA-2048", exchange: tls.X25519, newKey: rsa2048},
		{name: "X25519, ECDSA, client's chain not checked", exchange: tls.X25519, newKey: p256, unchecked: true},
		{name: "X25519 with ML-KEM, resumed", exchange: tls.X25519MLKEM768, newKey: p256, resumed: true},
		{name: "X25519, resumed", exchange: tls.X25519, newKey: p256, resumed: true},
		{name: "P-256, resumed", exchange: tls.CurveP256, newKey: p256, resumed: true},
	}
	for _, d := range designs {
		d.server, d.client = d.configs()
	}
	for range rounds { // In turn, so that a change of load falls on all alike.
		for _, d := range designs {
			served, dialled := shake(d.server, d.client)
			d.served, d.dialled = append(d.served, served), append(d.dialled, dialled)
		}
	}
	fmt.Printf("%-44s %12s %12s\n", "key exchange, certificates", "aggregator", "collector")
	for _, d := range designs {
		fmt.Printf("%-44s %9d µs %9d µs\n", d.name, median(d.served).Microseconds(), median(d.dialled).Microseconds())
	}
}

func (d *design) configs() (server, client *tls.Config) {
	issue := func(name string, issuer *tls.Certificate) tls.Certificate {
		key := d.newKey()
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour),
			IsCA: issuer == nil, BasicConstraintsValid: true,
		}
		if issuer == nil {
			issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
		}
		der := must.Get(x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey))
		return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: must.Get(x509.ParseCertificate(der))}
	}
	authority, roots := issue("authority", nil), x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	server = &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{issue("aggregator", &authority)},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: roots, SessionTicketsDisabled: !d.resumed,
	}
	if d.unchecked {
		server.ClientAuth = tls.RequireAnyClientCert
	}
	return server, &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{issue("collector", &authority)},
		ServerName: "aggregator", RootCAs: roots, CurvePreferences: []tls.CurveID{d.exchange}, ClientSessionCache: tls.NewLRUClientSessionCache(1),
	}
}

// shake returns how long each side computed, up to the first byte of data.
func shake(server, client *tls.Config) (served, dialled time.Duration) {
	up, down := make(chan []byte, 8), make(chan []byte, 8)
	done := make(chan time.Duration)
	go func() {
		pipe, began := &timedPipe{in: up, out: down}, time.Now()
		must.Get(tls.Server(pipe, server).Write([]byte{0}))
		done <- time.Since(began) - pipe.waited
	}()
	pipe, began := &timedPipe{in: down, out: up}, time.Now()
	must.Get(tls.Client(pipe, client).Read(make([]byte, 1)))
	dialled = time.Since(began) - pipe.waited
	return <-done, dialled
}

// A timedPipe is one end of a connection in memory, which adds up the time that it waits.
type timedPipe struct {
	net.Conn
	in, out chan []byte
	unread  []byte
	waited  time.Duration
}

func (p *timedPipe) Read(b []byte) (int, error) {
	if len(p.unread) == 0 {
		began := time.Now()
		p.unread = <-p.in
		p.waited += time.Since(began)
	}
	n := copy(b, p.unread)
	p.unread = p.unread[n:]
	return n, nil
}

func (p *timedPipe) Write(b []byte) (int, error) {
	p.out <- slices.Clone(b)
	return len(b), nil
}

func median(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}
