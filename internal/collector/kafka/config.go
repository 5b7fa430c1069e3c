package kafka

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"github.com/twmb/franz-go/pkg/sasl/scram"

	"github.com/quorvet/quorvet/internal/collector/feed"
)

// Config says where the samples are, and how they are written.
type Config struct {
	Brokers []string
	Topic   string
	Format  feed.Format
	Naming  feed.Naming
	Choice  Choice
	Encrypt Encryption
	// TLS, if set, is called for each connection that is encrypted, so new certificates and authorities need no restart.
	TLS func() (*tls.Config, error)
	// User, if set, signs in by SASL. Password is called for each connection, so a new one needs no restart.
	User, Mechanism string
	Password        func() (string, error)
	// Dial, if set, stands in for the network.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

var topicName = regexp.MustCompile(`^[\w.-]+$`)

func (c Config) options() ([]kgo.Opt, error) {
	if !topicName.MatchString(c.Topic) {
		return nil, fmt.Errorf("%.80q is not the name of one topic, which has letters, digits, dots, dashes and underscores", c.Topic)
	}
	seeds := strings.Fields(strings.Join(c.Brokers, " "))
	if len(seeds) == 0 {
		return nil, errors.New("no broker is given")
	}
	options := []kgo.Opt{
		kgo.SeedBrokers(seeds...), kgo.ClientID("quorvet"), kgo.DisableClientMetrics(),
		kgo.MaxDecompressBatchBytes(feed.MaxBody), kgo.RequestRetries(len(seeds)), kgo.Dialer(c.dial),
	}
	if c.User != "" {
		mechanism, err := c.mechanism()
		if _, unreadable := c.Password(); err != nil || unreadable != nil {
			return nil, cmp.Or(err, unreadable)
		}
		options = append(options, kgo.SASL(mechanism))
	}
	return options, cmp.Or(c.Format.Check(), kgo.ValidateOpts(options...))
}

func (c Config) mechanism() (sasl.Mechanism, error) {
	forScram := func(context.Context) (scram.Auth, error) {
		password, err := c.Password()
		return scram.Auth{User: c.User, Pass: password}, err
	}
	switch strings.ToLower(c.Mechanism) {
	case "", "scram-sha-512":
		return scram.Sha512(forScram), nil
	case "scram-sha-256":
		return scram.Sha256(forScram), nil
	case "plain":
		if c.Encrypt != Always {
			return nil, errors.New("the mechanism plain sends the password as it is, so it needs TLS")
		}
		return plain.Plain(func(context.Context) (plain.Auth, error) {
			password, err := c.Password()
			return plain.Auth{User: c.User, Pass: password}, err
		}), nil
	}
	return nil, fmt.Errorf("there is no SASL mechanism %.40q: use scram-sha-512, scram-sha-256 or plain", c.Mechanism)
}
