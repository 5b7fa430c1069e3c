package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/quorvet/quorvet/internal/pki/identity"
)

// Config says where a cluster is, and who is asking.
type Config struct {
	// Addresses are the aggregators' host:port. One is enough; list all to survive failures, and to hear of a removal before the token is sent.
	// If none answers a follower, the client goes on with the replicas that the cluster last named.
	Addresses []string
	// CA is the cluster's ca.pem. An aggregator that it or the cluster lists as removed is refused.
	CA []byte
	// Token is a reader's, a responder's or an operator's bearer token.
	Token string
	// Timeout is how long one replica may stay silent, beyond any wait that
	// was asked for, before it is given up. The default is 10 s.
	Timeout time.Duration
	// Logger hears of the outages that Follow and Events ride out. It may be nil.
	Logger *slog.Logger
	// Dial replaces the TCP dialer. It may be nil.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Names lets clients of one cluster share a cache of its lines' names. It may be nil.
	Names *NameCache
}

// Client is safe for concurrent use.
type Client struct {
	addresses addressBook
	token     string
	timeout   time.Duration
	logger    *slog.Logger
	http      *http.Client
	names     *NameCache
	// preferred indexes the address that answered last.
	preferred atomic.Int32
	// quickest indexes the one that was first with the last set: as a rule, the leader.
	quickest atomic.Int32
	// uncertainNotes has, by noteAttempt, how many notes with its text the incident had before.
	uncertainNotes sync.Map
}

// New checks the configuration. It does not contact the cluster.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("no aggregator address given")
	}
	// A follower would take a request that cannot even be written for an outage, and wait for ever.
	config.Addresses = slices.Clone(config.Addresses)
	for at, address := range config.Addresses {
		address = strings.TrimSpace(address)
		if !isHostPort(address) {
			return nil, fmt.Errorf("aggregator %q is not host:port", address)
		}
		config.Addresses[at] = address
	}
	if config.Token = strings.TrimSpace(config.Token); strings.ContainsFunc(config.Token, unicode.IsControl) {
		return nil, errors.New("the token must be one line of text")
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(config.CA) {
		return nil, errors.New("the CA holds no PEM certificate")
	}
	if config.Timeout == 0 {
		config.Timeout = 10 * time.Second
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Client{
		addresses: addressBook{asked: config.Addresses},
		token:     config.Token,
		timeout:   config.Timeout,
		logger:    config.Logger,
		names:     cmp.Or(config.Names, new(NameCache)),
		http:      &http.Client{Transport: newTransport(config, roots)},
	}
	c.preferred.Store(rand.Int32N(int32(len(config.Addresses)))) // Readers spread over the replicas.
	return c, nil
}

func isHostPort(address string) bool {
	_, port, splitErr := net.SplitHostPort(address)
	parsed, err := url.Parse("https://" + address)
	return splitErr == nil && err == nil && parsed.Port() == port
}

// Addresses lists the aggregators that the client asks.
func (c *Client) Addresses() []string { return slices.Clone(c.addresses.list()) }

// Pin returns a client that asks only the aggregator at address. It shares c's connections.
func (c *Client) Pin(address string) *Client {
	return &Client{addresses: addressBook{asked: []string{address}, pinned: true}, token: c.token, timeout: c.timeout, logger: c.logger, http: c.http, names: c.names}
}

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func newTransport(config Config, roots *x509.CertPool) http.RoundTripper {
	dial, d := config.Dial, &distrustful{logger: config.Logger, listed: identity.DistrustIn(config.CA), roots: roots}
	d.addresses = slices.Clone(config.Addresses)
	d.canvassed, d.endCanvass = context.WithCancel(context.Background())
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	d.Transport = &http.Transport{
		// A dial outlives the request that began it, so it needs bounds of its own.
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, config.Timeout)
			defer cancel()
			return dial(ctx, network, address)
		},
		MaxConnsPerHost: 32,
		TLSClientConfig: &tls.Config{
			MinVersion: tls.VersionTLS13,
			NextProtos: []string{"h2", "http/1.1", identity.ClientHint},
			// The host name is not checked, so that an aggregator may be reached
			// through a tunnel or by another name. verifyAggregator does the rest.
			InsecureSkipVerify: true,
			VerifyConnection:   func(s tls.ConnectionState) error { return cmp.Or(verifyAggregator(s, roots), d.check(s)) },
		},
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: config.Timeout, PingTimeout: config.Timeout, MaxReadFrameSize: 1 << 20},
		DisableCompression:  true,
		MaxIdleConnsPerHost: 8,
		TLSHandshakeTimeout: config.Timeout,
		IdleConnTimeout:     time.Minute,
	}
	return d
}

// verifyAggregator accepts a server certificate of the cluster's authority,
// which issues those to aggregators alone.
func verifyAggregator(s tls.ConnectionState, roots *x509.CertPool) error {
	intermediates := x509.NewCertPool()
	for _, certificate := range s.PeerCertificates[1:] {
		intermediates.AddCert(certificate)
	}
	if _, err := s.PeerCertificates[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates}); err != nil {
		return fmt.Errorf("not an aggregator of this cluster: %w", err)
	}
	return nil
}
