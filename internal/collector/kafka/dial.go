package kafka

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
)

// An Encryption says to which brokers the connections use TLS.
type Encryption int

// It is settled for each broker, since one on this machine may name others that are not.
const (
	BeyondLoopback Encryption = iota
	Always
	Never
)

func (c Config) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	dial := c.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	conn, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address) // It has just been dialled.
	if c.Encrypt == Never || c.Encrypt == BeyondLoopback && (host == "localhost" || net.ParseIP(host).IsLoopback()) {
		return conn, nil
	}
	secured, err := c.handshake(ctx, conn, host)
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("TLS with %s (for brokers without it, give --kafka-no-tls): %w", address, err)
	}
	return secured, nil
}

func (c Config) handshake(ctx context.Context, conn net.Conn, host string) (_ net.Conn, err error) {
	config := new(tls.Config)
	if c.TLS != nil {
		if config, err = c.TLS(); err != nil {
			return nil, err
		}
	}
	config.ServerName, config.MinVersion = host, tls.VersionTLS12
	secured := tls.Client(conn, config)
	return secured, secured.HandshakeContext(ctx)
}
