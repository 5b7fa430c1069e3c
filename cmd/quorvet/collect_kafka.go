package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"reflect"
	"runtime/debug"
	"strings"

	"github.com/quorvet/quorvet/internal/collector"
	"github.com/quorvet/quorvet/internal/collector/feed"
	"github.com/quorvet/quorvet/internal/collector/kafka"
	"github.com/quorvet/quorvet/internal/pki/folder"
)

type kafkaFlags struct {
	Brokers      []string `name:"kafka" placeholder:"HOST:PORT" help:"Read samples from these Kafka brokers."`
	Topic        string   `name:"kafka-topic" placeholder:"NAME" help:"The topic. Each record's key should be its node's name."`
	Format       string   `name:"kafka-format" placeholder:"FORMAT" help:"How the records are written: influx, otlp, otlp-json or gnmic. Default: influx."`
	Hash         string   `name:"kafka-hash" placeholder:"HASH" help:"The producers' hash of keys: murmur2, fnv1a or crc32. Only the partitions of the collector's nodes are then read. Default: read all."`
	Keys         []string `name:"kafka-keys" placeholder:"PATTERN" help:"With --kafka-hash, every key that a node's records have, such as {node}:::lines. Default: {node}."`
	Partitions   []string `name:"kafka-partitions" placeholder:"N-M" help:"Read only these partitions, whatever their keys."`
	TLS          bool     `name:"kafka-tls" help:"Use TLS to brokers on loopback too. Others get it by default."`
	NoTLS        bool     `name:"kafka-no-tls" help:"Read samples, and sign in, unencrypted beyond loopback too."`
	CA           string   `name:"kafka-ca" placeholder:"FILE" help:"The authorities of the brokers' certificates. Default: this machine's."`
	Cert         string   `name:"kafka-cert" placeholder:"FILE" and:"kafka-pair" help:"A certificate to show to the brokers."`
	Key          string   `name:"kafka-key" placeholder:"FILE" and:"kafka-pair" help:"Its private key."`
	User         string   `name:"kafka-user" placeholder:"NAME" and:"kafka-sasl" help:"Sign in by SASL, as this user."`
	PasswordFile string   `name:"kafka-password-file" placeholder:"FILE" and:"kafka-sasl" help:"A file with that user's password."`
	SASL         string   `name:"kafka-sasl" placeholder:"MECHANISM" help:"scram-sha-512, scram-sha-256 or plain. Default: scram-sha-512."`
}

// consumer returns a function that does nothing if no flag is given.
func (f kafkaFlags) consumer(c *collector.Collector, naming feed.Naming) (run func(context.Context) error, err error) {
	if reflect.ValueOf(f).IsZero() {
		return func(context.Context) error { return nil }, nil
	}
	config, err := f.config(naming)
	if err != nil {
		return nil, err
	}
	return c.Consumer(config)
}

// makeRoom lets garbage pile up for longer. Each of a broker's answers is garbage at once, and collecting after each would double the cost.
func (f kafkaFlags) makeRoom() {
	if len(f.Brokers) > 0 && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(40)
	}
}

func (f kafkaFlags) config(naming feed.Naming) (config kafka.Config, err error) {
	config = kafka.Config{
		Brokers: f.Brokers, Topic: f.Topic, Format: cmp.Or(feed.Format(strings.ToLower(f.Format)), feed.Influx), Naming: naming,
		Choice: kafka.Choice{Hash: f.Hash, Keys: f.Keys, Partitions: f.Partitions},
		User:   f.User, Mechanism: f.SASL, Password: func() (string, error) { return folder.ReadToken(f.PasswordFile) },
	}
	switch asksForTLS := f.TLS || f.CA != "" || f.Cert != ""; {
	case len(f.Brokers) == 0 || f.Topic == "":
		err = errors.New("reading from Kafka needs both --kafka and --kafka-topic")
	case f.SASL != "" && f.User == "":
		err = errors.New("--kafka-sasl needs --kafka-user and --kafka-password-file")
	case f.NoTLS && asksForTLS:
		err = errors.New("--kafka-no-tls cannot go with --kafka-tls, --kafka-ca or --kafka-cert")
	case f.NoTLS:
		config.Encrypt = kafka.Never
	case asksForTLS || strings.EqualFold(f.SASL, "plain"):
		config.Encrypt, config.TLS = kafka.Always, f.tlsConfig
		_, err = f.tlsConfig()
	}
	return config, err
}

func (f kafkaFlags) tlsConfig() (*tls.Config, error) {
	config := new(tls.Config)
	if f.CA != "" {
		text, err := folder.ReadText(f.CA)
		if err != nil {
			return nil, err
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s holds no certificate in PEM", f.CA)
		}
	}
	if f.Cert == "" {
		return config, nil
	}
	pair, err := tls.LoadX509KeyPair(f.Cert, f.Key)
	if err != nil {
		return nil, fmt.Errorf("--kafka-cert and --kafka-key: %w", err)
	}
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	return config, nil
}
